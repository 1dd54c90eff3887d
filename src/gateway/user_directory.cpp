#include "gateway/user_directory.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "gateway/gateway_key.h"
#include "gateway/user_commands.h"
#include "gateway/user_import.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {

std::optional<Authentication> UserDirectory::authenticate_user(const LoginRequest& request,
                                                               MonotonicTime arrival_time,
                                                               MonotonicTime deadline) {
  static const std::string unknown_user_hash = crypto::hash_password(generate_password());
  const auto name = try_parse_user_name(request.username);
  if (!name) return Authentication{};
  // The file is read for each login, so a new key needs no restart.
  const crypto::SecretKey key =
      config::read_key_file(config::get_key_path(config_.directory, kGatewayIdentity));
  if (std::exchange(link_key_, key.get_public_key()) != key.get_public_key() || !links_) {
    links_.emplace(config_, kGatewayIdentity, std::vector{key});
  }
  if (arrival_time >= round_time_) {
    round_time_ = MonotonicTime::clock::now();
    ++round_;
  }
  protocol::RegistryState state;
  try {
    state = links_->query_gateway_user({.round = round_, .name = *name}, deadline);
  } catch (const std::runtime_error&) {
    if (!links_->is_refused()) return std::nullopt;
    close_links();
    throw;
  }
  const protocol::GatewayUser& user = state.gateway_user;
  if (user == protocol::GatewayUser{} && has_user_file(config_.directory, *name)) {
    throw InputError(fmt::format(
        "the file of user {} is not in the log; `slotlog import-gateway-users` imports it or names "
        "the cause",
        format_user_name(*name)));
  }
  const bool is_match = crypto::verify_password(
      user.is_active ? decrypt_password_hash(config_, user.password_hash) : unknown_user_hash,
      convert_to_upper_case(request.password));
  if (!user.is_active || !is_match) return Authentication{};
  return Authentication{SessionSlot{get_value(user.firm), user.session_number},
                        static_cast<std::uint32_t>(state.day.number)};
}

}  // namespace slotlog::gateway
