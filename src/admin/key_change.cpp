#include "admin/key_change.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/file_owner.h"
#include "base/shutdown_signal.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/layout.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

File lock_directory(const fs::path& directory) {
  File lock(directory, O_RDONLY);
  if (!lock.try_lock()) {
    throw InputError(fmt::format("another command is changing the keys in {}", directory.string()));
  }
  return lock;
}

fs::path get_pending_key_path(const config::ClusterConfig& config,
                              const link::PeerIdentity& identity) {
  return config::get_key_path(config.directory, identity) += ".new";
}

fs::path get_addition_marker_path(const config::ClusterConfig& config,
                                  const link::PeerIdentity& identity) {
  return config::get_key_path(config.directory, identity).replace_extension(".adding");
}

}  // namespace

bool is_addition_interrupted(const config::ClusterConfig& config,
                             const link::PeerIdentity& identity) {
  return fs::exists(get_addition_marker_path(config, identity));
}

std::optional<fs::path> find_key_file(const config::ClusterConfig& config,
                                      const link::PeerIdentity& identity) {
  for (const fs::path& path :
       {get_pending_key_path(config, identity), config::get_key_path(config.directory, identity)}) {
    if (fs::exists(path) && !fs::is_empty(path) &&
        config::read_key_file(path).get_public_key() == config.find_public_key(identity)) {
      return path;
    }
  }
  return std::nullopt;
}

crypto::SecretKey generate_key_file(const fs::path& path) {
  if (fs::exists(path)) {
    throw InputError(path.string() + " exists, and a key file is never overwritten");
  }
  const fs::path directory = fs::absolute(path).parent_path();
  create_directories_durably(directory);
  crypto::SecretKey key = crypto::SecretKey::generate_key();
  config::write_key_file(path, key);
  sync_path(path);
  sync_path(directory);
  return key;
}

KeyChange::KeyChange(const fs::path& directory, const link::PeerIdentity& identity,
                     const std::optional<crypto::PublicKey>& public_key)
    : directory_lock_(lock_directory(directory)),
      config_(config::load_cluster_config(directory)),
      identity_(identity),
      is_addition_(identity.id == config_.get_public_keys(identity.role).size()) {
  auto& keys = config_.public_keys.at(static_cast<std::size_t>(identity.role));
  if (is_addition_) keys.emplace_back();
  config::check_identity(config_, identity);
  keys[identity.id] = public_key ? *public_key : prepare_pending_key().get_public_key();
  config::check_cluster_config(config_);
}

fs::path KeyChange::get_pending_path() const { return get_pending_key_path(config_, identity_); }

const crypto::SecretKey& KeyChange::prepare_pending_key() {
  const fs::path path = get_pending_path();
  // An empty file is from a run that ended before it wrote, and so before it used, its key.
  if (fs::exists(path) && fs::is_empty(path)) fs::remove(path);
  return generated_key_.emplace(fs::exists(path) ? config::read_key_file(path)
                                                 : generate_key_file(path));
}

void KeyChange::save_files() const {
  config::check_cluster_config(config_);
  const fs::path marker_path = get_addition_marker_path(config_, identity_);
  if (is_addition_) replace_file_durably(marker_path, {});
  config::save_cluster_config(config_);
  if (generated_key_) {
    const fs::path path = config::get_key_path(config_.directory, identity_);
    copy_owner_and_mode(path, File(get_pending_path(), O_RDONLY | O_NOFOLLOW).get_descriptor());
    fs::rename(get_pending_path(), path);
    sync_path(path.parent_path());
  }
  if (!fs::exists(marker_path)) return;
  install_shutdown_handler();
  remove_file_durably(marker_path);
}

}  // namespace slotlog::admin
