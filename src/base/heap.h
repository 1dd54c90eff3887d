#pragma once

#include <cstddef>

namespace slotlog {

// Gives the process's heap `size` free, pre-faulted bytes, on huge pages where the kernel has them,
// and makes every thread allocate blocks of any size from it and never return them. Later
// allocations then cause no page fault and few TLB misses. The first call precedes a program's
// threads. Not for a library.
void reserve_heap(std::size_t size);

}  // namespace slotlog
