#pragma once

#include "storage/format/options.h"

namespace slotlog::storage {

// Makes the segments that were copied into a stopped replica part of its log, as far as its chain
// proves them. Durably gives those their ordinary names, appends ".redundant", ".void" or
// ".damaged" to the others, and stores the log's start if that file is missing. Throws InputError,
// before any change, for a segment of another cluster or a later generation, and for a restored
// one that contradicts the log of its own generation.
void adopt_archived_segments(const Options& options);

}  // namespace slotlog::storage
