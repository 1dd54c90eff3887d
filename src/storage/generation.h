#pragma once

#include "storage/options.h"

namespace slotlog::storage {

// Moves a data directory's log and checkpoints to a new subdirectory, which it returns.
std::filesystem::path move_log_aside(const std::filesystem::path& data_directory);

// A log that operator recovery did not convert may contradict the current generation's, so this
// moves it aside. Throws InputError for the files of another cluster or of a later generation.
void fence_other_generations(const Options& options);

}  // namespace slotlog::storage
