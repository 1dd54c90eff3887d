#pragma once

namespace slotlog {

// Starts loading the cache line of `address`. GCC deletes a loop or a function whose only effect is
// __builtin_prefetch, so the empty statement gives it one.
inline void prefetch_for_read(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// Starts acquiring the cache line of `address` for writing. __builtin_prefetch does that only with
// -mprfchw, although every x86-64 processor accepts the instruction.
inline void prefetch_for_write(const void* address) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

}  // namespace slotlog
