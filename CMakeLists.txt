cmake_minimum_required(VERSION 3.25)
project(slotlog VERSION 0.5.0 LANGUAGES C CXX
        DESCRIPTION "Byzantine fault tolerant replicated log for exchange orders")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(SLOTLOG_BUILD_TESTS "Build the tests, benchmarks and test tools" ${PROJECT_IS_TOP_LEVEL})

include(cmake/code_generation.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

if(SLOTLOG_BUILD_TESTS)
  enable_testing()
endif()
if(NOT PROJECT_IS_TOP_LEVEL)
  # A project that includes this one builds only the targets that it links.
  set_directory_properties(PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt)
if(SLOTLOG_BUILD_TESTS)
  file(GLOB_RECURSE test_lists CONFIGURE_DEPENDS tests/CMakeLists.txt tools/CMakeLists.txt
       bench/CMakeLists.txt examples/CMakeLists.txt experiments/CMakeLists.txt)
  list(APPEND component_lists ${test_lists})
endif()
foreach(component_list IN LISTS component_lists)
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

include(cmake/client_library.cmake)
if(PROJECT_IS_TOP_LEVEL)
  include(cmake/install.cmake)
  include(cmake/package.cmake)
endif()
