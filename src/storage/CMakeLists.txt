slotlog_add_library(storage slotlog_fetch PkgConfig::xxhash)
