slotlog_add_unit_test(replica slotlog_admin slotlog_replica nlohmann_json::nlohmann_json)
target_sources(replica_test PRIVATE ../storage/test_replica.cpp)
