slotlog_add_library(bench slotlog_admin slotlog_client slotlog_config slotlog_engine slotlog_gateway
                    nlohmann_json::nlohmann_json spdlog::spdlog)
