# Argument parsing and process set-up, shared with the test tools.
add_library(slotlog_command_line STATIC command.cpp option_parser.cpp)
target_link_libraries(slotlog_command_line PUBLIC slotlog_base spdlog::spdlog PRIVATE CLI11::CLI11)
target_compile_definitions(slotlog_command_line PRIVATE SLOTLOG_VERSION="${PROJECT_VERSION}")
slotlog_set_warnings(slotlog_command_line)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(command|option_parser)\\.cpp$")
add_executable(slotlog ${sources})
target_link_libraries(slotlog PRIVATE slotlog_command_line nlohmann_json::nlohmann_json)
foreach(component IN ITEMS admin bench client config memnode replica storage)
  target_link_libraries(slotlog PRIVATE $<TARGET_NAME_IF_EXISTS:slotlog_${component}>)
endforeach()
slotlog_set_warnings(slotlog)
