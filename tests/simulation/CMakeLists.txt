file(GLOB sources CONFIGURE_DEPENDS model/*.cpp campaign/*.cpp)
add_library(slotlog_simulation STATIC ${sources})
target_include_directories(slotlog_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(
  slotlog_simulation PUBLIC slotlog_adversary_behaviors slotlog_client slotlog_consensus
                            slotlog_memnode PkgConfig::xxhash)
slotlog_set_warnings(slotlog_simulation)

add_executable(slotlog-simulator main.cpp)
target_link_libraries(slotlog-simulator PRIVATE slotlog_simulation slotlog_command_line)
slotlog_set_warnings(slotlog-simulator)
