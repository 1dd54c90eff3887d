#include "config/node_files.h"

#include <sys/stat.h>

#include "config/config_reader.h"
#include "config/layout.h"

namespace slotlog::config {

NodeFiles::NodeFiles(const ClusterConfig& config, const link::PeerIdentity& node)
    : live_path_(get_live_state_path(config, node)),
      required_paths_{get_config_path(config.directory), get_secret_key_path(config, node)} {
  for (const auto get_path : {get_data_directory, get_socket_path}) {
    initial_ids_[get_path(config, node)] = find_file_id(get_path(config, node));
  }
  if (node.role == link::Role::kMemnode) {
    // It writes the file again after a loss.
    required_paths_.push_back(live_path_);
  } else {
    initial_ids_[live_path_] = find_file_id(live_path_);
  }
}

NodeFiles::Report NodeFiles::check_files() const {
  const std::scoped_lock lock(check_mutex_);
  const auto is_running = [this](Duration timeout) {
    return check_.wait_for(timeout) == std::future_status::timeout;
  };
  if (check_.valid() && is_running(Duration{})) return {.is_stalled = true};
  // If no thread can start, get() runs it.
  check_ =
      std::async(std::launch::async | std::launch::deferred, &NodeFiles::list_lost_paths, this);
  if (is_running(ConfigReader::kTimeout)) return {.is_stalled = true};
  return {check_.get()};
}

std::vector<std::string> NodeFiles::list_lost_paths() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> paths;
  for (const auto& [path, initial_id] : initial_ids_) {
    if (find_file_id(path) != initial_id) paths.push_back(path);
  }
  for (const std::filesystem::path& path : required_paths_) {
    if (!find_file_id(path)) paths.push_back(path);
  }
  return paths;
}

void NodeFiles::accept_live_file() {
  const FileId id = find_file_id(live_path_);
  const std::scoped_lock lock(mutex_);
  if (id) initial_ids_[live_path_] = id;
}

NodeFiles::FileId NodeFiles::find_file_id(const std::filesystem::path& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) return std::nullopt;
  return std::pair(attributes.st_dev, attributes.st_ino);
}

}  // namespace slotlog::config
