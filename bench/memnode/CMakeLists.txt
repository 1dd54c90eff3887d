add_executable(memnode_benchmark memnode_benchmark.cpp)
target_link_libraries(memnode_benchmark PRIVATE slotlog_admin slotlog_memnode
                                                benchmark::benchmark_main)
slotlog_set_warnings(memnode_benchmark)
