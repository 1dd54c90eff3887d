slotlog_add_library(storage slotlog_protocol PkgConfig::xxhash)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64")
  # Emits PREFETCHW, which older x86-64 processors execute as a no-op.
  target_compile_options(slotlog_storage PRIVATE -mprfchw)
endif()
