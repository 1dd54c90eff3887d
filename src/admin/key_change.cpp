#include "admin/key_change.h"

#include <fmt/format.h>

#include <charconv>
#include <map>

#include "base/errors.h"
#include "base/file_owner.h"
#include "base/shutdown_signal.h"
#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "config/market.h"

namespace slotlog::admin {
namespace {

namespace fs = std::filesystem;

fs::path get_pending_key_path(const config::ClusterConfig& config,
                              const link::PeerIdentity& identity) {
  return config::get_key_path(config, identity) += ".new";
}

fs::path get_addition_marker_path(const config::ClusterConfig& config,
                                  const link::PeerIdentity& identity) {
  return config::get_key_path(config, identity).replace_extension(".adding");
}

fs::path get_rotation_marker_path(const config::ClusterConfig& config,
                                  const link::PeerIdentity& identity) {
  return config::get_key_path(config, identity).replace_extension(".rotating");
}

// Gives the other partitions of the market the public keys of `role` that `config` has.
void share_public_keys(const config::ClusterConfig& config, link::Role role) {
  for (const fs::path& directory : config::list_partition_directories(config.directory)) {
    if (directory == config.directory) continue;
    const File lock = File::lock_directory(directory);
    config::ClusterConfig partition = config::load_cluster_config(directory);
    partition.public_keys.at(protocol::get_value(role)) = config.get_public_keys(role);
    partition.added_firms = config.added_firms;
    config::save_cluster_config(partition);
  }
}

bool has_former_keys(const link::PeerIdentity& identity) {
  return identity.role == link::Role::kOperator || identity.role == link::Role::kGateway;
}

std::string get_former_key_prefix(const config::ClusterConfig& config,
                                  const link::PeerIdentity& identity) {
  return config::get_key_path(config, identity).string() + ".former-";
}

// By their numbers, the latest first.
auto list_former_key_files(const config::ClusterConfig& config,
                           const link::PeerIdentity& identity) {
  const std::string prefix = get_former_key_prefix(config, identity);
  std::map<std::uint64_t, fs::path, std::greater<>> paths;
  for (const auto& entry : fs::directory_iterator(fs::path(prefix).parent_path())) {
    const std::string& text = entry.path().native();
    if (!text.starts_with(prefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(text.data() + prefix.size(), text.data() + text.size(), number);
    if (text == prefix + std::to_string(number)) paths.emplace(number, entry.path());
  }
  return paths;
}

// Atomic and durable. The copy is never more readable than `source`.
void copy_key_file(const fs::path& source, const fs::path& target) {
  const fs::path temporary_path = target.string() + ".tmp";
  fs::remove(temporary_path);
  config::write_key_file(temporary_path, config::read_key_file(source));
  copy_owner_and_mode(source, File(temporary_path, O_RDONLY | O_NOFOLLOW).get_descriptor());
  sync_path(temporary_path);
  fs::rename(temporary_path, target);
  sync_path(target.parent_path());
}

}  // namespace

File lock_key_directory(const fs::path& directory) {
  File lock(directory, O_RDONLY);
  if (!lock.try_lock()) {
    throw InputError(fmt::format("another command is changing the keys in {}", directory.string()));
  }
  return lock;
}

crypto::PublicKey generate_unusable_key() {
  return crypto::SecretKey::generate_key().get_public_key();
}

std::vector<crypto::SecretKey> read_former_keys(const config::ClusterConfig& config,
                                                const link::PeerIdentity& identity) {
  // Each key of an operator costs a handshake with every replica.
  const std::size_t max_key_count = identity.role == link::Role::kOperator ? 4 : SIZE_MAX;
  std::vector<crypto::SecretKey> keys;
  if (!has_former_keys(identity)) return keys;
  for (const auto& [number, path] : list_former_key_files(config, identity)) {
    if (keys.size() == max_key_count) break;
    if (const auto key = config::try_read_key_file(path)) keys.push_back(*key);
  }
  return keys;
}

bool is_addition_interrupted(const config::ClusterConfig& config,
                             const link::PeerIdentity& identity) {
  return fs::exists(get_addition_marker_path(config, identity));
}

bool is_rotation_incomplete(const config::ClusterConfig& config,
                            const link::PeerIdentity& identity) {
  return fs::exists(get_rotation_marker_path(config, identity));
}

void mark_incomplete_rotation(const config::ClusterConfig& config,
                              const link::PeerIdentity& identity) {
  replace_file_durably(get_rotation_marker_path(config, identity),
                       config.get_public_keys(identity.role).at(identity.id));
}

crypto::PublicKey read_incomplete_rotation(const config::ClusterConfig& config,
                                           const link::PeerIdentity& identity) {
  const fs::path path = get_rotation_marker_path(config, identity);
  const ByteVector bytes = read_whole_file(path).value_or(ByteVector());
  // The marker of release 0.4.0 is empty.
  crypto::PublicKey key = config.find_public_key(identity).value();
  if (!bytes.empty() && bytes.size() != key.size()) {
    throw InputError(path.string() + " is damaged; remove it to rotate to a new key");
  }
  std::ranges::copy(bytes, key.begin());
  return key;
}

bool has_pending_key(const config::ClusterConfig& config, const link::PeerIdentity& identity) {
  return fs::exists(get_pending_key_path(config, identity));
}

std::optional<fs::path> find_key_file(const config::ClusterConfig& config,
                                      const link::PeerIdentity& identity) {
  for (const fs::path& path :
       {get_pending_key_path(config, identity), config::get_key_path(config, identity)}) {
    const auto key =
        fs::exists(path) && !fs::is_empty(path) ? config::try_read_key_file(path) : std::nullopt;
    if (key && key->get_public_key() == config.find_public_key(identity)) return path;
  }
  return std::nullopt;
}

void adopt_pending_key(const config::ClusterConfig& config, const link::PeerIdentity& identity,
                       bool is_addition) {
  const fs::path pending_path = get_pending_key_path(config, identity);
  if (!fs::exists(pending_path) || find_key_file(config, identity) != pending_path) return;
  if (is_addition) replace_file_durably(get_addition_marker_path(config, identity), {});
  fs::rename(pending_path, config::get_key_path(config.directory, identity));
  sync_path(pending_path.parent_path());
}

void remove_unused_pending_key(const config::ClusterConfig& config,
                               const link::PeerIdentity& identity) {
  const fs::path path = get_pending_key_path(config, identity);
  if (fs::exists(path) && find_key_file(config, identity) != path) remove_file_durably(path);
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
    : directory_lock_(lock_key_directory(directory)),
      config_(config::load_cluster_config(directory)),
      identity_(identity),
      is_addition_(identity.id == config_.get_public_keys(identity.role).size()) {
  auto& keys = config_.public_keys.at(static_cast<std::size_t>(identity.role));
  if (is_addition_) keys.emplace_back();
  if (is_addition_ && identity.role == link::Role::kFirm) config_.added_firms.insert(identity.id);
  config::check_identity(config_, identity);
  if (!public_key && has_former_keys(identity)) {
    const fs::path path = config::get_key_path(config_.directory, identity);
    keeps_former_key_ = fs::exists(path) && config::try_read_key_file(path);
  }
  keys[identity.id] = public_key ? *public_key : prepare_pending_key().get_public_key();
  if (!config::is_node(identity.role)) config::check_cluster_config(config_);
}

void KeyChange::regenerate_key() {
  remove_file_durably(get_pending_path());
  config_.public_keys.at(static_cast<std::size_t>(identity_.role)).at(identity_.id) =
      prepare_pending_key().get_public_key();
}

fs::path KeyChange::get_pending_path() const { return get_pending_key_path(config_, identity_); }

const crypto::SecretKey& KeyChange::prepare_pending_key() {
  const fs::path path = get_pending_path();
  // An empty file is from a run that ended before it wrote, and so before it used, its key.
  if (fs::exists(path) && fs::is_empty(path)) fs::remove(path);
  return generated_key_.emplace(fs::exists(path) ? config::read_key_file(path)
                                                 : generate_key_file(path));
}

void KeyChange::mark_incomplete_rotation() const {
  admin::mark_incomplete_rotation(config_, identity_);
}

void KeyChange::save_files(bool is_complete) const {
  config::check_cluster_config(config_);
  if (is_addition_) replace_file_durably(get_addition_marker_path(config_, identity_), {});
  // A repetition decides from the file of partition 0, so that one comes last.
  if (config::find_key_owner(identity_)) share_public_keys(config_, identity_.role);
  config::save_cluster_config(config_);
  if (generated_key_) {
    const fs::path path = config::get_key_path(config_.directory, identity_);
    copy_owner_and_mode(path, File(get_pending_path(), O_RDONLY | O_NOFOLLOW).get_descriptor());
    if (keeps_former_key_) {
      const auto paths = list_former_key_files(config_, identity_);
      const std::uint64_t number = paths.empty() ? 1 : paths.begin()->first + 1;
      const std::string prefix = get_former_key_prefix(config_, identity_);
      copy_key_file(path, prefix + std::to_string(number));
    }
    fs::rename(get_pending_path(), path);
    sync_path(path.parent_path());
  } else {
    // An interrupted run may have committed that key. The next rotation must not restore it.
    remove_unused_pending_key(config_, identity_);
  }
  if (is_complete && is_rotation_incomplete(config_, identity_)) {
    remove_file_durably(get_rotation_marker_path(config_, identity_));
  }
}

void KeyChange::finish_addition() const {
  const fs::path marker_path = get_addition_marker_path(config_, identity_);
  if (!fs::exists(marker_path)) return;
  install_shutdown_handler();
  remove_file_durably(marker_path);
}

}  // namespace slotlog::admin
