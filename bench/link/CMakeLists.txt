add_executable(link_benchmark link_benchmark.cpp)
target_include_directories(link_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(link_benchmark PRIVATE slotlog_link benchmark::benchmark_main)
slotlog_set_warnings(link_benchmark)

add_executable(packet_cost ${PROJECT_SOURCE_DIR}/experiments/af_xdp/packet_cost.cpp)
slotlog_set_warnings(packet_cost)
