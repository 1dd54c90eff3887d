add_library(example_exchange STATIC exchange.cpp market_feed.cpp order_pool.cpp token_set.cpp)
target_include_directories(example_exchange PUBLIC ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(example_exchange PUBLIC slotlog_engine Boost::headers)
slotlog_set_warnings(example_exchange)

add_executable(matching_engine main.cpp)
target_link_libraries(matching_engine PRIVATE example_exchange CLI11::CLI11 fmt::fmt
                                              nlohmann_json::nlohmann_json)
slotlog_set_warnings(matching_engine)
slotlog_optimize_at_link_time(matching_engine)
