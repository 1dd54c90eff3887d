#pragma once

#include "storage/format/options.h"

// A copy of a cluster directory has the original's archive_command, so it would write to the
// original's archive. A replica therefore records the host and path at which it first ran with that
// command. The caller of a function that writes must hold the replica's lock.
namespace slotlog::storage {

// Keeps an existing record of the same archive_command. Durable.
void record_archive_writer_location(const Options& options);
// Durable.
void clear_archive_writer_location(const Options& options);

// "host:path" of the recorded data directory, if `options` has the recorded archive_command and
// another host or path.
[[nodiscard]] std::optional<std::string> find_other_archive_writer_location(const Options& options);

}  // namespace slotlog::storage
