# Argument parsing, process set-up and standard streams, shared with the test tools.
set(shared_sources command.cpp option_parser.cpp process_setup.cpp standard_error.cpp
                   standard_output.cpp)
add_library(slotlog_command_line STATIC ${shared_sources})
target_link_libraries(slotlog_command_line PUBLIC slotlog_base spdlog::spdlog
                                           PRIVATE slotlog_link CLI11::CLI11)
target_compile_definitions(slotlog_command_line PRIVATE SLOTLOG_VERSION="${PROJECT_VERSION}")
slotlog_set_warnings(slotlog_command_line)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${shared_sources})
add_executable(slotlog ${sources})
target_link_libraries(slotlog PRIVATE slotlog_command_line slotlog_admin slotlog_audit slotlog_bench
                      slotlog_client slotlog_config slotlog_gateway slotlog_market_data slotlog_memnode slotlog_replica slotlog_storage
                      nlohmann_json::nlohmann_json)
slotlog_set_warnings(slotlog)
slotlog_optimize_at_link_time(slotlog)
