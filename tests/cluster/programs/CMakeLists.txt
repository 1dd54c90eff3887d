foreach(program IN ITEMS feed_consumers feed_engine load_engine record_answers record_load
                         record_output recording_engine scripted_engine send_record skip_log)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE slotlog_command_line slotlog_engine)
  slotlog_set_warnings(${program})
endforeach()
add_executable(hold_membership_links hold_membership_links.cpp)
target_link_libraries(hold_membership_links PRIVATE slotlog_config)
slotlog_set_warnings(hold_membership_links)
target_link_libraries(load_engine PRIVATE PkgConfig::xxhash)
target_link_libraries(record_answers PRIVATE PkgConfig::xxhash)
target_link_libraries(record_load PRIVATE slotlog_bench PkgConfig::xxhash)
target_link_libraries(skip_log PRIVATE example_exchange)

# Libraries for LD_PRELOAD, in bin/.
foreach(library IN ITEMS file_faults kill_at_operation offset_clock slow_reads stop_before_recv)
  add_library(${library} MODULE ${library}.cpp)
  set_target_properties(${library} PROPERTIES PREFIX ""
                        LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  slotlog_set_warnings(${library})
endforeach()
