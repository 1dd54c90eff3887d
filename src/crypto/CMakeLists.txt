slotlog_add_library(crypto slotlog_base OpenSSL::Crypto PkgConfig::argon2 PkgConfig::sodium
  Boost::headers)
