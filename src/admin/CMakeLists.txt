slotlog_add_library(admin slotlog_engine_store slotlog_migrate nlohmann_json::nlohmann_json
                    spdlog::spdlog)
