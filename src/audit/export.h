#pragma once

#include <functional>

#include "audit/extract_file.h"
#include "base/time.h"

namespace slotlog::audit {

struct ExportOptions {
  std::uint32_t firm = 0;
  // By default, the start and the end of the log.
  std::optional<std::uint64_t> since_ns;
  std::optional<std::uint64_t> until_ns;
  std::filesystem::path output_path;
  std::uint32_t subscriber_id = 0;
  Duration timeout = std::chrono::seconds(10);
  bool omits_output = false;
  // Gives protocol::ExtractQuery::partition_count, once the log is open.
  std::function<std::uint32_t()> count_partitions = [] { return 1U; };
};

// Both write the extract and return its proof. Its range ends no later than the log's last entry.

// Reads the running cluster, two of whose replicas sign the orders, and two engines the output.
ExtractProof export_from_replicas(const config::ClusterConfig& config,
                                  const ExportOptions& options);

// Signs with the replica keys in the cluster directory, and keeps the signature of an equal extract
// that is already in the output file. The result may have only one signature.
ExtractProof export_from_archive(const config::ClusterConfig& config, const ExportOptions& options,
                                 const std::filesystem::path& archive_path);

}  // namespace slotlog::audit
