add_executable(slotlog-faulty-client batch_behaviors.cpp behaviors.cpp faulty_firm.cpp main.cpp)
target_link_libraries(slotlog-faulty-client PRIVATE slotlog_client slotlog_command_line)
slotlog_set_warnings(slotlog-faulty-client)
