#pragma once

#include <sched.h>

#include <cstddef>
#include <thread>

namespace slotlog {

// The cores that this process's affinity mask allows.
inline std::size_t count_available_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cores);
}

}  // namespace slotlog
