slotlog_add_library(admin slotlog_config slotlog_memnode slotlog_storage nlohmann_json::nlohmann_json
                    spdlog::spdlog)
