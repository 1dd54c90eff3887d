slotlog_add_library(memnode slotlog_membership slotlog_link slotlog_protocol slotlog_storage
                    PkgConfig::xxhash nlohmann_json::nlohmann_json spdlog::spdlog)
