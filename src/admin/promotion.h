#pragma once

#include "admin/successor_cluster.h"
#include "base/file_io.h"

namespace slotlog::admin {

// Replaces the market in a directory by its successor. That is created in a subdirectory, and its
// files then take the names of the predecessor's, which move to before-generation-G. The directory
// has no cluster.toml meanwhile, so no node starts on the files of both.
class Promotion {
 public:
  // Completes a replacement that was interrupted. Throws if another promotion is running.
  explicit Promotion(const std::filesystem::path& directory);

  // Whether the directory already has a successor of the copy of partition 0 at `copy_path`.
  [[nodiscard]] bool has_successor(const std::filesystem::path& copy_path) const;
  // Throws InputError if a node or an engine of the directory is running.
  void check_nodes_are_stopped() const { static_cast<void>(lock_nodes()); }
  // Also writes the bundles if the plans have hosts.
  std::vector<SuccessorStart> install_successors(std::span<const SuccessorPlan> plans);

 private:
  [[nodiscard]] std::vector<File> lock_nodes() const;
  // Requires a complete successor.
  void move_predecessor_files() const;
  void move_successor_files() const;

  std::filesystem::path directory_;
  // Has the successor until the predecessor's files have moved.
  std::filesystem::path staging_directory_;
  // Has it from then on.
  std::filesystem::path ready_directory_;
  std::optional<File> lock_;
};

}  // namespace slotlog::admin
