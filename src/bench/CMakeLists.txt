slotlog_add_library(bench slotlog_client slotlog_config nlohmann_json::nlohmann_json spdlog::spdlog)
