# libslotlog.so is the client library with its internal dependencies linked in, so that an outside
# project needs only the public headers.
file(CONFIGURE OUTPUT empty.cpp CONTENT "")
slotlog_add_shared_library(slotlog_shared client ${CMAKE_CURRENT_LIST_DIR}/exported_symbols.map
                           ${PROJECT_BINARY_DIR}/empty.cpp)
target_compile_features(slotlog_shared PUBLIC cxx_std_20)
target_link_libraries(slotlog_shared PRIVATE slotlog_engine)
set_target_properties(slotlog_shared PROPERTIES LINK_LIBRARY_OVERRIDE
                      "WHOLE_ARCHIVE,slotlog_engine,slotlog_client,slotlog_protocol")
set_target_properties(slotlog_shared PROPERTIES OUTPUT_NAME slotlog VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
slotlog_optimize_at_link_time(slotlog_shared)
