file(GLOB sources CONFIGURE_DEPENDS model/*.cpp campaign/*.cpp)
add_library(slotlog_simulation STATIC ${sources})
target_include_directories(slotlog_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(
  slotlog_simulation PUBLIC slotlog_adversary_behaviors slotlog_client slotlog_consensus
                            slotlog_memnode slotlog_replica slotlog_storage PkgConfig::xxhash)
slotlog_set_warnings(slotlog_simulation)

add_executable(slotlog-simulator main.cpp)
target_link_libraries(slotlog-simulator PRIVATE slotlog_simulation slotlog_command_line)
slotlog_set_warnings(slotlog-simulator)

# Four ranges, which CTest can run in parallel. Sanitizers are up to twenty times slower.
set(seeds_per_test 1000)
if(SLOTLOG_SANITIZERS)
  set(seeds_per_test 50)
endif()
foreach(range RANGE 3)
  math(EXPR first "${range} * ${seeds_per_test} + 1")
  math(EXPR last "${first} + ${seeds_per_test} - 1")
  add_test(NAME simulation.seeds_${first}_to_${last}
           COMMAND slotlog-simulator --seeds ${first}..${last})
endforeach()
# These found faults in starts: late writes of a killed start, and a partial raise on a lagging node.
add_test(NAME simulation.seed_96169 COMMAND slotlog-simulator --seed 96169)
add_test(NAME simulation.seed_96933 COMMAND slotlog-simulator --seed 96933)
# A replica takes a new epoch during a sync.
add_test(NAME simulation.seed_97136 COMMAND slotlog-simulator --seed 97136)
# A lying leader renews its pair before the two correct replicas have chosen each other.
add_test(NAME simulation.seed_883408 COMMAND slotlog-simulator --seed 883408)
