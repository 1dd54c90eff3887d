add_executable(interface_benchmark interface_benchmark.cpp order_paths.cpp)
# slotlog::client precedes the static libraries, so that C++ and C use the same build of the client.
target_link_libraries(interface_benchmark PRIVATE slotlog::client slotlog::c slotlog_bench
                                                  slotlog_command_line slotlog_gateway)
slotlog_set_warnings(interface_benchmark)

add_executable(gateway_benchmark gateway_benchmark.cpp)
target_link_libraries(gateway_benchmark PRIVATE slotlog_bench slotlog_command_line slotlog_gateway)
slotlog_set_warnings(gateway_benchmark)

add_executable(echo_engine echo_engine.cpp)
target_link_libraries(echo_engine PRIVATE slotlog_command_line slotlog_engine)
slotlog_set_warnings(echo_engine)
