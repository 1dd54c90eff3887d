#pragma once

#include "storage/format/options.h"

namespace slotlog::storage {

// Throws InputError, before any change, for a segment of another cluster, of a later generation or
// of another history. Stores the log's start if that file is missing or damaged.
void check_segments(const Options& options);

}  // namespace slotlog::storage
