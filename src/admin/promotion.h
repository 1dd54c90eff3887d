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
  // `placement` has the options that describe the new nodes.
  Promotion(const std::filesystem::path& directory, std::string placement);
  Promotion(Promotion&&) = delete;
  // Calls discard_successors().
  ~Promotion();

  // Whether the directory already has a successor of the copies in `plans`. Throws InputError if
  // that successor has another log or placement, or with `is_planned` left the old site unfenced.
  [[nodiscard]] bool has_successor(std::span<const SuccessorPlan> plans, bool is_planned) const;
  // Throws InputError if a node or an engine of the directory is running.
  void check_nodes_are_stopped() const { static_cast<void>(lock_nodes()); }

  // Creates the successors in the subdirectory, with bundles if the plans have hosts. Throws
  // InputError if they cannot replace the directory's files. The directory's market is unchanged.
  std::vector<SuccessorStart> stage_successors(std::span<const SuccessorPlan> plans);
  // Removes what stage_successors() has created, unless its installation has begun.
  void discard_successors() const;
  // Requires stage_successors(). It cannot be undone.
  void install_successors() const;

 private:
  [[nodiscard]] std::vector<File> lock_nodes() const;
  // These three require a complete successor.
  [[nodiscard]] std::vector<std::filesystem::path> list_replaced_names() const;
  void check_replaced_names() const;
  void move_predecessor_files() const;
  void move_successor_files() const;

  std::filesystem::path directory_;
  // Has the successor until the predecessor's files have moved.
  std::filesystem::path staging_directory_;
  // Has it from then on.
  std::filesystem::path ready_directory_;
  std::string placement_;
  std::optional<File> lock_;
};

}  // namespace slotlog::admin
