#pragma once

#include "storage/format/options.h"

// A write-ahead buffer of format 1 or 2 differs from the current one only in its first page.
namespace slotlog::migrate {

// Whether `options.buffer_path` is such a buffer. Throws InputError if it is another node's.
[[nodiscard]] bool check_old_buffer(const storage::Options& options);

// Replaces the first page by one write, which is atomic under `kill -9` and, on a disk, under a
// power loss. A damaged buffer stays damaged. Requires check_old_buffer().
void convert_old_buffer(const storage::Options& options);

}  // namespace slotlog::migrate
