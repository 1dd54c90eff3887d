#pragma once

#include "storage/format/options.h"
#include "storage/offline/inspection.h"
#include "storage/segments/segment_catalog.h"

namespace slotlog::storage {

// Whether the data directory holds state or a log of the configured generation. Throws InputError
// for the files of another node or cluster, or of a later generation, and for archived files.
// Throws std::system_error if only unreadable files could make the result true.
[[nodiscard]] bool is_current_generation(const Options& options);

// Throws InputError if a segment from `first` to `last` is of another cluster or a later
// generation.
void check_segment_clusters(const Options& options, const SegmentCatalog& catalog, SegmentId first,
                            SegmentId last = {UINT64_MAX});

// Throws if a recovery would take a trimmed prefix for damage. A start writes the file again.
void refuse_missing_log_start(const Options& options);

// True while `recover --import` changes the data directory. Meanwhile the state file and the log
// may be of different generations.
[[nodiscard]] bool has_incomplete_import(const std::filesystem::path& data_directory);
// Throws InputError if that is true.
void refuse_incomplete_import(const Options& options);

// Throws InputError if the replica has not started since a recovery, and that recovery kept another
// log than the one that wrote cluster.toml.
void check_generation_start(const Options& options, const Inspection& inspection);

// Moves the log and its checkpoints, if there are any, to a new subdirectory `superseded-N`.
// `reason` continues "a log that".
void move_log_aside(const Options& options, std::string_view reason);

}  // namespace slotlog::storage
