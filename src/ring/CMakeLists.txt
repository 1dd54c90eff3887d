slotlog_add_library(ring slotlog_base PkgConfig::xxhash)
