#pragma once

#include <fmt/format.h>

#include <string_view>

// A reader that has closed the pipe is not an error. Any other failure throws std::system_error.
namespace slotlog::cli {

// Waits while stdout is full. Returns false if the reader has closed it.
[[nodiscard]] bool write_standard_output(std::string_view text);
// Also clears `text`.
[[nodiscard]] bool write_standard_output(fmt::memory_buffer& text);

// For a service, which outlives its reader and a full disk. It drops `text` after any failure.
void write_service_output(std::string_view text);

// Detects the closed pipe without a write.
[[nodiscard]] bool is_standard_output_closed();

// Writes what fmt::print and std::cout have buffered.
void flush_standard_output();

}  // namespace slotlog::cli
