#include "gateway/user_directory.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/market.h"
#include "gateway/gateway_key.h"
#include "gateway/source_networks.h"
#include "gateway/user_access.h"
#include "gateway/user_commands.h"
#include "gateway/user_import.h"
#include "gateway/user_name.h"

namespace slotlog::gateway {

std::optional<Authentication> UserDirectory::authenticate_user(const LoginAttempt& attempt,
                                                               Duration timeout) {
  static const std::string unknown_user_hash = crypto::hash_password(generate_password());
  const Disconnection rejection{Cause::kNotAuthorized, "wrong user name or password"};
  const auto name = try_parse_user_name(attempt.request.username);
  if (!name) return rejection;
  const std::optional<protocol::RegistryState> state =
      run_query({.name = *name}, attempt.arrival_time, timeout);
  if (!state) return std::nullopt;
  const protocol::GatewayUser& user = state->gateway_user;
  if (user == protocol::GatewayUser{} && has_user_file(config_.directory, *name)) {
    throw InputError(fmt::format(
        "the file of user {} is not in the log; `slotlog import-gateway-users` imports it or names "
        "the cause",
        format_user_name(*name)));
  }
  const bool is_match = crypto::verify_password(
      user.is_active ? decrypt_password_hash(config_, user.password_hash) : unknown_user_hash,
      convert_to_upper_case(attempt.request.password));
  if (!user.is_active || !is_match) return rejection;
  // The client is not told that the password was right.
  if (!is_address_allowed(user.networks, attempt.source_address)) {
    spdlog::warn("user {} sent its password from {}, but may log in only from {}",
                 format_user_name(*name), format_address(attempt.source_address),
                 format_networks(user.networks));
    return rejection;
  }
  const SessionSlot slot{get_value(user.firm), user.session_number};
  return Account{.username = format_user_name(*name),
                 .slot = user.access.can_trade() ? std::optional(slot) : std::nullopt,
                 .output = select_user_output(user, config_),
                 .day_number = static_cast<std::uint32_t>(state->day.number),
                 .lookup_index = state->last_index};
}

std::optional<protocol::RegistryState> UserDirectory::run_query(protocol::GatewayUserQuery query,
                                                                MonotonicTime arrival_time,
                                                                Duration timeout) {
  // The file is read for each login, so a new key needs no restart.
  const crypto::SecretKey key =
      config::read_key_file(config::get_key_path(config_, kGatewayIdentity));
  const MonotonicTime deadline = MonotonicTime::clock::now() + timeout;
  const std::lock_guard lock(mutex_);
  if (std::exchange(link_key_, key.get_public_key()) != key.get_public_key() || !links_) {
    links_.emplace(config_, kGatewayIdentity, std::vector{key});
    if (report_) links_->send_report(*report_);
  }
  if (arrival_time >= round_time_) {
    round_time_ = MonotonicTime::clock::now();
    ++round_;
  }
  query.round = round_;
  try {
    return links_->query_gateway_user(query, deadline);
  } catch (const std::runtime_error&) {
    if (!links_->is_refused()) return std::nullopt;
    links_.reset();
    throw;
  }
}

UserDirectory::UserDirectory(config::ClusterConfig config)
    : config_(std::move(config)),
      partition_count_(config::count_partitions(config::get_market_directory(config_))) {}

std::optional<protocol::GatewayDisconnection> UserDirectory::find_disconnection(
    protocol::LogIndex index, Duration timeout) {
  const auto state = run_query({.disconnection_index = index}, MonotonicTime::min(), timeout);
  if (!state) return std::nullopt;
  if (const std::uint32_t added = state->added_partition.number; added >= partition_count_) {
    partition_count_ = added + 1;
    spdlog::error(
        "the market has partition {0}, which this gateway's directory lacked at its start, so it "
        "has no port for that partition's keys. Copy partition-{0} into it, and restart the "
        "gateway",
        added);
  }
  return state->gateway_disconnection;
}

void UserDirectory::send_report(const protocol::GatewayReport& report) {
  const std::lock_guard lock(mutex_);
  report_ = report;
  if (links_) links_->send_report(report);
}

}  // namespace slotlog::gateway
