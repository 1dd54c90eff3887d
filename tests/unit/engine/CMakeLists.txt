slotlog_add_unit_test(engine slotlog_audit slotlog_engine)
target_sources(engine_test PRIVATE ../client/fake_replicas.cpp ../client/mock_cluster.cpp)
