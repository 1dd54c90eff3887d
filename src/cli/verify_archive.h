#pragma once

#include <filesystem>
#include <optional>

#include "cli/command.h"
#include "config/cluster_config.h"

namespace slotlog::cli {

struct ArchiveVerificationOptions {
  std::size_t thread_count = 1;
  bool prints_json = false;
  // The archive may start or end within a trading day.
  bool allows_partial_days = false;
};

// `slotlog verify --archive`. With a `config`, it also compares the archive with the replicas whose
// data is in that cluster directory.
ExitCode run_archive_verification(const std::filesystem::path& path,
                                  const std::optional<config::ClusterConfig>& config,
                                  const ArchiveVerificationOptions& options);

}  // namespace slotlog::cli
