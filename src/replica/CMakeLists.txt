slotlog_add_library(replica slotlog_config slotlog_consensus slotlog_link slotlog_storage)
target_link_libraries(slotlog_replica PRIVATE fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog)
