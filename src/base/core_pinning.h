#pragma once

#include <span>
#include <string_view>
#include <thread>
#include <vector>

namespace slotlog {

// Parses a list such as "2,4-7", and keeps its order. Throws InputError.
[[nodiscard]] std::vector<int> parse_core_list(std::string_view text);

// Moves all present and future threads of this process off `cores`, except those that call
// pin_calling_thread(). The cores may be outside the affinity mask, as isolated ones are. Throws
// InputError if the process cannot use one of them, or if no core remains.
void reserve_cores(std::span<const int> cores);

// Throws std::system_error.
void pin_calling_thread(int core);

// A new thread inherits its creator's affinity and policy, and cannot run while a real-time creator
// spins on their only core. This gives it the process's cores and the default policy, as far as the
// kernel allows. `thread` must not have exited.
void reset_scheduling(std::thread& thread);

}  // namespace slotlog
