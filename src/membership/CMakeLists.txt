slotlog_add_library(membership slotlog_config spdlog::spdlog)
