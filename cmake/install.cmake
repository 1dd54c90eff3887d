include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# libslotlog.so is the client library with its internal dependencies linked in, so that an outside
# project needs only the public headers.
add_library(slotlog_shared SHARED)
add_library(slotlog::client ALIAS slotlog_shared)
file(CONFIGURE OUTPUT empty.cpp CONTENT "")
target_sources(slotlog_shared PRIVATE ${PROJECT_BINARY_DIR}/empty.cpp)
file(GLOB public_headers CONFIGURE_DEPENDS include/slotlog/*.h)
target_sources(slotlog_shared PUBLIC FILE_SET HEADERS BASE_DIRS include FILES ${public_headers})
target_compile_features(slotlog_shared PUBLIC cxx_std_20)
target_link_libraries(slotlog_shared PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,slotlog_client>)
target_link_options(slotlog_shared PRIVATE
                    LINKER:--version-script=${PROJECT_SOURCE_DIR}/cmake/exported_symbols.map)
set_target_properties(slotlog_shared PROPERTIES OUTPUT_NAME slotlog EXPORT_NAME client
                      VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
slotlog_optimize_at_link_time(slotlog_shared)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/slotlog)
install(TARGETS slotlog)
install(TARGETS slotlog_shared EXPORT slotlog FILE_SET HEADERS)
install(EXPORT slotlog NAMESPACE slotlog:: FILE slotlogConfig.cmake DESTINATION ${package_directory})
write_basic_package_version_file(slotlogConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/slotlogConfigVersion.cmake DESTINATION ${package_directory})
