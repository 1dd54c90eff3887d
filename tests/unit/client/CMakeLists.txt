# slotlog_audit brings slotlog_client. Naming that too would link its archive twice, which fails with
# SLOTLOG_LTO: the archive's index lists symbols that only GCC's intermediate form defines.
slotlog_add_unit_test(client slotlog_audit)
