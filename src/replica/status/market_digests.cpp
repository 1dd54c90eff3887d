#include "replica/status/market_digests.h"

#include "base/hex.h"
#include "config/key_owner.h"
#include "crypto/digest.h"
#include "protocol/hash_partition.h"

namespace slotlog::replica {
namespace {

using namespace protocol;

// A double, and so Prometheus and any JSON parser, holds 48 bits exactly.
std::uint64_t compute_short_digest(ByteSpan bytes) {
  const crypto::Digest digest = crypto::compute_digest({bytes});
  std::uint64_t value = 0;
  for (const std::byte byte : std::span(digest).first(6)) {
    value = value << 8 | std::to_integer<std::uint64_t>(byte);
  }
  return value;
}

ByteVector encode_firms(const Registry& registry) {
  ByteVector bytes;
  for (auto [firm, record] : registry.get_firms()) {
    record.revision = {};
    if (record == FirmRecord{}) continue;
    append_value(bytes, firm);
    append_value(bytes, record);
  }
  return bytes;
}

ByteVector encode_keys(const config::ClusterConfig& config, const Registry& registry) {
  ByteVector bytes;
  for (const KeyRole role : {KeyRole::kFirm, KeyRole::kSubscriber, KeyRole::kOperator,
                             KeyRole::kGateway, KeyRole::kReader}) {
    const std::size_t count = config.get_public_keys(config::make_identity({role, 0}).role).size();
    for (KeyOwner owner{role, 0}; owner.id < count || registry.find_key(owner) != nullptr;
         ++owner.id) {
      const auto key = config::find_valid_key(config, registry, owner);
      if (!key) continue;
      append_value(bytes, owner);
      append_value(bytes, *key);
    }
  }
  return bytes;
}

ByteVector encode_gateway_users(const Registry& registry) {
  ByteVector bytes;
  for (const auto& [name, user] : registry.get_gateway_users().users) {
    if (!user.is_active) continue;
    append_value(bytes, name);
    append_value(bytes, user);
  }
  return bytes;
}

}  // namespace

std::map<std::string, std::uint64_t> compute_market_digests(const config::ClusterConfig& config,
                                                            const Registry& registry) {
  return {{"firms", compute_short_digest(encode_firms(registry))},
          {"keys", compute_short_digest(encode_keys(config, registry))},
          {"gateway_users", compute_short_digest(encode_gateway_users(registry))}};
}

std::string format_routing_digest(const config::ClusterConfig* config, const Routes& routes) {
  constexpr std::size_t kShownByteCount = 8;
  // A withdrawn move leaves a row with the key's hash partition in only some logs.
  const auto compute_table_digest = [&](const RouteTable& table) {
    const std::uint64_t count = config != nullptr ? config->settings.hash_partition_count : 1;
    ByteVector bytes;
    for (const auto& [key, partition] : table) {
      if (partition != find_hash_partition(get_key_text(key), count))
        append_value(bytes, Route{key, partition});
    }
    return crypto::compute_digest({bytes});
  };
  Routes next_routes = routes;
  next_routes.apply_close();
  const crypto::Digest digest = crypto::compute_digest(
      {compute_table_digest(routes.current), compute_table_digest(next_routes.current)});
  return encode_hex(ByteSpan(digest).first(kShownByteCount));
}

}  // namespace slotlog::replica
