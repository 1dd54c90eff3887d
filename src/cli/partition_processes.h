#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"

namespace slotlog::cli {

// Marks a process that does one partition's part of a command for the market.
inline constexpr const char* kMemberFlag = "--for-market";
// Such a process prints this and PartitionOutcome::partition_count on stderr.
inline constexpr std::string_view kPartitionCountPrefix = "partition count: ";

struct PartitionOutcome {
  std::uint32_t partition = 0;
  ExitCode exit_code = ExitCode::kFailure;
  // Its stdout, unless PartitionRunOptions::on_line took that.
  std::string output;
  // Why it failed; may be empty if `output` says so.
  std::string error;
  // The market has at least this many partitions, as this one's log has shown.
  std::uint32_t partition_count = 0;
};

struct PartitionRunOptions {
  // Added to the command line.
  std::vector<std::string> arguments;
  // If set, gets each line of stdout as it arrives, without the line feed. False stops all.
  std::function<bool(std::uint32_t partition, const std::string& line)> on_line;
  // Whether a process that ends is started again, until all have ExitCode::kBadInput at once.
  bool restarts_processes = false;
  // Whether a process that fails stops the others.
  bool stops_at_failure = false;
};

// Runs this process's command line once for each of `partitions`, concurrently, with --partition
// and kMemberFlag. Their logs go to stderr with the partition's number. A shutdown signal is passed
// on to them.
std::vector<PartitionOutcome> run_partitions(const std::vector<std::uint32_t>& partitions,
                                             const PartitionRunOptions& options = {});

}  // namespace slotlog::cli
