#pragma once

#include <sys/types.h>

#include <future>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "config/cluster_config.h"

namespace slotlog::config {

// The files that a running node needs to be reached and to restart after a crash. The node does not
// notice their loss otherwise, because it has read them or holds them open.
class NodeFiles {
 public:
  struct Report {
    // They have been removed, replaced or mounted over.
    std::vector<std::string> lost_paths;
    // A volume has not answered, so `lost_paths` is unknown.
    bool is_stalled = false;
  };

  // `node` has opened its storage and its listener.
  NodeFiles(const ClusterConfig& config, const link::PeerIdentity& node);

  // Waits for at most ConfigReader::kTimeout, and not at all while an earlier check hangs.
  // Thread-safe.
  [[nodiscard]] Report check_files() const;
  // The replica has written its live file again. Thread-safe.
  void accept_live_file();

 private:
  // Device and inode; nothing for a missing file.
  using FileId = std::optional<std::pair<dev_t, ino_t>>;

  static FileId find_file_id(const std::filesystem::path& path);
  [[nodiscard]] std::vector<std::string> list_lost_paths() const;

  std::filesystem::path live_path_;
  // These may be replaced.
  std::vector<std::filesystem::path> required_paths_;
  mutable std::mutex mutex_;
  std::map<std::filesystem::path, FileId> initial_ids_;
  mutable std::mutex check_mutex_;
  // Valid while a check is overdue. The last member, because its destructor waits for that check.
  mutable std::future<std::vector<std::string>> check_;
};

}  // namespace slotlog::config
