#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/partition_processes.h"

namespace slotlog::cli {

// Appends a failure for each partition that a log has shown and that the directory lacks.
// `outcomes` has all of the directory's partitions, or no `partition_count`.
[[nodiscard]] std::vector<PartitionOutcome> add_missing_partitions(
    std::vector<PartitionOutcome> outcomes);

// Success only if every partition succeeded, and kBadInput only if none has changed anything.
// Otherwise it names the failed partitions on stderr.
ExitCode report_failures(const std::vector<PartitionOutcome>& outcomes);

// The same with the missing partitions, after it has printed the outputs. JSON objects become one,
// with "complete", "partitions", and the members that are equal in all. Other text is printed once
// if it is equal, and otherwise under a heading per partition. `totals` replaces members of the
// JSON object if every partition has a result.
ExitCode report_outcomes(const std::vector<PartitionOutcome>& known_outcomes,
                         const nlohmann::ordered_json* totals = nullptr);

// The same for outputs that are lists of lines. Unless the lists are equal, each line gets its
// partition's number.
ExitCode report_lines(const std::vector<PartitionOutcome>& known_outcomes);

// For a command that prints lines as it runs. Each line gets its partition's number, and `ready` is
// printed once for all.
ExitCode stream_partitions(const std::vector<std::uint32_t>& partitions, bool restarts_processes,
                           PartitionRunOptions options = {});

}  // namespace slotlog::cli
