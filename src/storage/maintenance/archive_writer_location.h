#pragma once

#include "storage/format/options.h"

// A copy of a cluster directory has the original's archive_command, so it would write to the
// original's archive. A replica therefore records the hosts and paths at which it has run with that
// command. After a start at a second location, it is unknown which one is the original. The caller
// of a function that writes must hold the replica's lock.
namespace slotlog::storage {

// Adds the current location to the record of the same archive_command. Durable.
void record_archive_writer_location(const Options& options);
// Makes the current location the only recorded one. Durable.
void reset_archive_writer_location(const Options& options);

// A recorded "host:path" other than the current one, if `options` has the recorded
// archive_command.
[[nodiscard]] std::optional<std::string> find_other_archive_writer_location(const Options& options);

}  // namespace slotlog::storage
