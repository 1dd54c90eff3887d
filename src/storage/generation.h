#pragma once

#include "storage/options.h"

namespace slotlog::storage {

// Whether the data directory holds state or a log of the configured generation. Throws InputError
// for the files of another cluster or of a later generation.
[[nodiscard]] bool is_current_generation(const Options& options);

// Moves the log and its checkpoints, if there are any, to a new subdirectory `superseded-N`. That
// is for a log that operator recovery did not convert, which may contradict the current
// generation's.
void move_log_aside(const Options& options);

}  // namespace slotlog::storage
