#include "gateway/gateway_key.h"

#include <fmt/format.h>

#include "admin/key_change.h"
#include "base/errors.h"
#include "config/key_file.h"
#include "config/layout.h"

namespace slotlog::gateway {

crypto::PublicKey provide_gateway_key(admin::OperatorClient& client) {
  const auto query_key = [&] {
    return client.query_registry({protocol::KeyRole::kGateway, 0}).state.key;
  };
  const config::ClusterConfig& config = client.get_config();
  if (config.find_public_key(kGatewayIdentity)) {
    if (const crypto::PublicKey key = query_key(); key != crypto::PublicKey{}) return key;
  }
  const std::filesystem::path path = config::get_key_path(config, kGatewayIdentity);
  const File lock = File::lock_directory(path.parent_path());
  const crypto::PublicKey logged_key = query_key();
  // An interrupted run may have logged the key that is still in its pending file.
  if (logged_key != crypto::PublicKey{} && !std::filesystem::exists(path.string() + ".new")) {
    return logged_key;
  }
  // A recovery or a failover can lose the entry of a key that has been distributed.
  const admin::KeyChange change(config.directory, kGatewayIdentity,
                                std::filesystem::exists(path)
                                    ? std::optional(config::read_key_file(path).get_public_key())
                                    : std::nullopt);
  if (logged_key == crypto::PublicKey{}) {
    client.commit_command({.action = AdminAction::kSetGatewayKey,
                           .subject = protocol::kFirstGatewayKey,
                           .key = change.get_public_key()});
  }
  const crypto::PublicKey key = query_key();
  if (key != change.get_public_key()) return key;
  change.save_files();
  change.finish_addition();
  return key;
}

std::string decrypt_password_hash(const config::ClusterConfig& config,
                                  const crypto::SealedPasswordHash& sealed_hash) {
  const std::filesystem::path path = config::get_key_path(config, kGatewayIdentity);
  if (auto hash = crypto::open_password_hash(sealed_hash, config::read_key_file(path)))
    return *hash;
  for (const crypto::SecretKey& key : admin::read_former_keys(config, kGatewayIdentity)) {
    if (auto hash = crypto::open_password_hash(sealed_hash, key)) return *hash;
  }
  throw InputError(
      fmt::format("neither {0} nor a file {0}.former-N decrypts the user's password hash; copy the "
                  "former key, or give the user a new password",
                  path.string()));
}

}  // namespace slotlog::gateway
