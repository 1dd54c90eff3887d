#pragma once

#include "storage/format/options.h"

// A copy of a cluster directory has the original's archive_command, so it would write to the
// original's archive. A replica therefore records the host and path at which it runs that command.
// The caller of a function that writes must hold the replica's lock.
namespace slotlog::storage {

// Records the current location, unless the data directory is a copy of one that has run the same
// archive_command elsewhere: then it returns that "host:path", and the command must not run.
// Durable.
std::optional<std::string> record_archive_writer_location(const Options& options);
// Makes the current location the only recorded one. Durable.
void reset_archive_writer_location(const Options& options);

// A recorded "host:path" other than the current one, also from before a move, if `options` has the
// recorded archive_command.
[[nodiscard]] std::optional<std::string> find_other_archive_writer_location(const Options& options);

}  // namespace slotlog::storage
