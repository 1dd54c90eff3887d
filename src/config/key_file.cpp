#include "config/key_file.h"

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "base/errors.h"
#include "base/file_io.h"
#include "base/hex.h"
#include "base/text_encoding.h"
#include "config/layout.h"
#include "config/membership.h"
#include "config/path_error.h"

namespace slotlog::config {
namespace {

// A key file is this word, a space and the Ed25519 seed in hexadecimal.
constexpr std::string_view kKeyFormat = "slotlog-secret-key-v1";

}  // namespace

void write_key_file(const std::filesystem::path& path, const crypto::SecretKey& key) {
  const std::string text = fmt::format("{} {}\n", kKeyFormat, encode_hex(key.get_seed()));
  File(path, O_WRONLY | O_CREAT | O_EXCL, 0600).write_at(0, std::as_bytes(std::span(text)));
}

std::optional<crypto::SecretKey> try_read_key_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string format_name;
  std::string seed_text;
  file >> format_name >> seed_text;
  if (!file.is_open() || file.bad()) {
    const int error_number = errno;
    const std::string operation = "cannot read the secret key " + path.string();
    if (!is_path_error(error_number))
      throw std::system_error(error_number, std::generic_category(), operation);
    throw InputError(fmt::format("{}: {}", operation, std::strerror(error_number)));
  }
  crypto::KeySeed seed;
  if (skip_byte_order_mark(format_name, path.string()) != kKeyFormat ||
      !decode_hex(seed_text, seed))
    return std::nullopt;
  return crypto::SecretKey(seed);
}

crypto::SecretKey read_key_file(const std::filesystem::path& path) {
  if (auto key = try_read_key_file(path)) return *key;
  throw InputError(fmt::format("{} is not a key file: expected \"{}\" and {} hexadecimal digits",
                               path.string(), kKeyFormat, 2 * sizeof(crypto::KeySeed)));
}

crypto::SecretKey derive_node_key(const crypto::SecretKey& spare_key, link::Role role) {
  return spare_key.derive_key(protocol::get_value(role));
}

std::string describe_retirement(const link::PeerIdentity& node) {
  return fmt::format(
      "this host has been replaced as {}, and the cluster refuses its key. To use the host again, "
      "wipe it and run `slotlog add-spare`",
      link::format_identity(node));
}

crypto::SecretKey load_secret_key(const ClusterConfig& config, const link::PeerIdentity& identity) {
  check_identity(config, identity);
  const link::PeerIdentity holder = config.get_key_holder(identity);
  const std::filesystem::path path = get_secret_key_path(config, identity);
  const auto spare = is_node(holder.role) ? config.find_spare(holder) : std::nullopt;
  if (spare && !std::filesystem::exists(path)) {
    throw InputError(fmt::format("{} holds the seat of {}, and {} does not exist",
                                 format_spare_name(*spare), link::format_identity(identity),
                                 path.string()));
  }
  crypto::SecretKey key = read_key_file(path);
  if (spare) key = derive_node_key(key, holder.role);
  if (is_node(identity.role) && is_key_retired(config, key.get_public_key())) {
    throw InputError(describe_retirement(identity));
  }
  if (key.get_public_key() != config.find_public_key(identity)) {
    throw InputError(fmt::format("wrong key: {} does not match the public key of {} in {}",
                                 path.string(), link::format_identity(identity),
                                 get_config_path(config.directory).string()));
  }
  return key;
}

protocol::Ed25519Keyring make_keyring(const ClusterConfig& config,
                                      const crypto::SecretKey& own_key) {
  const auto& keys = config.get_public_keys(link::Role::kReplica);
  return {
      own_key, {{keys.at(0), keys.at(1), keys.at(2)}}, config.get_public_keys(link::Role::kFirm)};
}

}  // namespace slotlog::config
