#pragma once

#include <cstddef>

namespace slotlog {

// Grows the process's heap by `size` pre-faulted bytes, on huge pages where the kernel has them,
// and makes every thread allocate from it and never return it. Later allocations then cause no page
// fault and few TLB misses. For a program's start-up, before it has threads; not for a library.
void reserve_heap(std::size_t size);

}  // namespace slotlog
