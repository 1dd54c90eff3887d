slotlog_add_library(storage slotlog_protocol PkgConfig::xxhash)
