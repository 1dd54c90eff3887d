file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(slotlog-adversary ${sources})
# The ring's tests provide the slot images.
target_include_directories(slotlog-adversary PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(slotlog-adversary PRIVATE slotlog_adversary_behaviors slotlog_command_line
                                                slotlog_replica)
slotlog_set_warnings(slotlog-adversary)
