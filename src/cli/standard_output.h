#pragma once

#include <fmt/format.h>

namespace slotlog::cli {

// Writes and clears `text`, waiting while stdout is full. Returns false if its reader has gone.
// Throws std::system_error for any other failure.
[[nodiscard]] bool write_standard_output(fmt::memory_buffer& text);

}  // namespace slotlog::cli
