slotlog_add_unit_test(market_data slotlog_market_data)
target_sources(market_data_test PRIVATE ../client/fake_replicas.cpp ../client/mock_cluster.cpp)
