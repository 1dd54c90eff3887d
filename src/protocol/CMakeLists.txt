slotlog_add_library(protocol slotlog_crypto Boost::headers)
