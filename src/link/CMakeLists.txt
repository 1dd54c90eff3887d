slotlog_add_library(link slotlog_base slotlog_crypto slotlog_ring OpenSSL::SSL Boost::headers)
