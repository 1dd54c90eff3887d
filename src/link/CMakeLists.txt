slotlog_add_library(link slotlog_base slotlog_crypto slotlog_ring OpenSSL::SSL Boost::headers
                    PkgConfig::ibverbs PkgConfig::xdp)

# Optional, because it exists only for x86-64.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(slotlog_link PRIVATE ${IPSEC_MB_LIBRARY})
  set_source_files_properties(net/aes_gcm_ipsec_mb.cpp PROPERTIES COMPILE_DEFINITIONS
                                                                  SLOTLOG_HAS_IPSEC_MB)
endif()
