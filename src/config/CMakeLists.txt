slotlog_add_library(config $<TARGET_NAME_IF_EXISTS:slotlog_link> slotlog_protocol)
target_link_libraries(slotlog_config PRIVATE tomlplusplus::tomlplusplus)
