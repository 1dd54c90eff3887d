slotlog_add_library(replica slotlog_membership slotlog_consensus slotlog_engine_store slotlog_link slotlog_storage)
target_link_libraries(slotlog_replica PRIVATE fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::xxhash)
