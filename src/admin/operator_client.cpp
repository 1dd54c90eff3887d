#include "admin/operator_client.h"

#include <fmt/format.h>

#include <thread>

#include "admin/key_change.h"
#include "admin/market_status.h"
#include "base/errors.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "config/market.h"
#include "config/membership_follower.h"

namespace slotlog::admin {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A command usually commits within the first of the doubling intervals.
constexpr Duration kMinCommandInterval = 200us;
constexpr Duration kMaxCommandInterval = 5ms;
constexpr Duration kStatusInterval = 20ms;
constexpr Duration kStatusTimeout = 2s;

// Not compared with cluster.toml, which an interrupted rotation may have changed already.
crypto::SecretKey read_operator_key(const config::ClusterConfig& config,
                                    const link::PeerIdentity& identity) {
  config::check_identity(config, identity);
  return config::read_key_file(config::get_key_path(config, identity));
}

std::uint32_t generate_nonce() {
  std::uint32_t nonce = 0;
  crypto::fill_random(std::as_writable_bytes(std::span(&nonce, 1)));
  return nonce;
}

}  // namespace

std::string describe_missing_partition(std::size_t partition) {
  return fmt::format(
      "this directory lacks partition {0} of the market. Copy partition-{0} from a current bundle "
      "into it, or repeat `slotlog add-partition --partition {0}` where that was interrupted",
      partition);
}

OperatorClient::OperatorClient(const OperatorOptions& options)
    : config_(config::load_cluster_config(options.cluster_directory)),
      operator_id_(options.operator_id),
      timeout_(options.timeout),
      deadline_(Clock::now() + options.timeout),
      key_(read_operator_key(config_, get_identity())),
      links_(std::in_place, config_, get_identity(), std::vector{key_}) {}

void OperatorClient::add_next_key(const crypto::SecretKey& key) {
  if (config_.generation > 1 || is_rotation_incomplete(config_, get_identity())) {
    former_keys_ = read_former_keys(config_, get_identity());
  }
  std::vector keys{key_};
  if (key.get_public_key() != key_.get_public_key()) keys.push_back(key);
  keys.insert(keys.end(), former_keys_.begin(), former_keys_.end());
  links_.emplace(config_, get_identity(), keys);
}

RegistryAnswer OperatorClient::query_registry(const KeyOwner& owner) {
  return links_->query_registry({.owner = owner}, deadline_);
}

RegistryState OperatorClient::query_known_owner(const KeyOwner& owner) {
  const RegistryState state = query_registry(owner).state;
  if (state.key == crypto::PublicKey{}) {
    throw InputError(
        fmt::format("the cluster has no {}", link::format_identity(config::make_identity(owner))));
  }
  return state;
}

SignedCommand OperatorClient::sign_command(const AdminCommand& command, std::uint64_t number,
                                           const crypto::SecretKey& key) const {
  SignedCommand signed_command{number, operator_id_, command};
  if (outdates_engine_records(command.action))
    signed_command.command.subject = kDiscardsEngineRecords;
  const Ed25519Keyring keyring(key, {}, {});
  signed_command.signature =
      Authenticator(config_.get_cluster_id(), keyring).sign_command(signed_command);
  return signed_command;
}

// These commands must not commit twice. Returns the index of the first entry or a later one, or 0
// for a day that an earlier release closed.
std::optional<LogIndex> OperatorClient::find_permanent_entry(const AdminCommand& command,
                                                             const RegistryState& state) const {
  const EarlierEntry& earlier = state.earlier_entry;
  if (command.action == AdminAction::kCloseDay) {
    if (state.day.number <= command.subject) return std::nullopt;
    return state.day.number - 1 == command.subject ? state.day.previous_close_index : earlier.index;
  }
  if (earlier.index != LogIndex{}) {
    if (earlier.digest == command.key) return earlier.index;
    throw InputError(
        fmt::format("--id is that of another message at index {}", get_value(earlier.index)));
  }
  if (has_message_id(command) && state.is_history_full) {
    throw InputError(fmt::format("the log has its maximum of {} message ids; omit --id",
                                 CommandHistory::kMaxMessageCount));
  }
  if (command.action == AdminAction::kRevokeFirm) {
    return state.firm.status == FirmStatus::kRevoked ? std::optional(state.firm.revision)
                                                     : std::nullopt;
  }
  const bool replaces_own_key =
      find_key_owner(command) == KeyOwner{KeyRole::kOperator, operator_id_};
  // After a void addition, the key is that of cluster.toml, and no command names the firm.
  const bool is_firm_added = command.action == AdminAction::kAddFirm && state.firm != FirmRecord{};
  if (!(is_firm_added || replaces_own_key) || state.key != command.key) return std::nullopt;
  return is_firm_added ? state.firm.revision : state.last_index;
}

RegistryState OperatorClient::execute_command(const AdminCommand& command, ByteSpan message) {
  const RegistryState outcome = log_command(command, message);
  wait_until_durable();
  return outcome;
}

RegistryState OperatorClient::log_command(const AdminCommand& command, ByteSpan message,
                                          std::optional<std::uint64_t> number) {
  std::optional<SignedCommand> sent;
  try {
    return send_until_committed(set_nonce(command, generate_nonce()), message, number, sent);
  } catch (const std::runtime_error& error) {
    if (!sent) throw;
    throw std::runtime_error(fmt::format(
        "the outcome of {} is unknown: {}. It may have committed, or still may; check `slotlog "
        "tail` before you run it again",
        get_action_name(command.action), error.what()));
  }
}

// Two equal answers may both be stale, so only an entry with this run's bytes proves a success. The
// command is signed again only when another one is known to have taken its number.
RegistryState OperatorClient::send_until_committed(const AdminCommand& command, ByteSpan message,
                                                   std::optional<std::uint64_t> number,
                                                   std::optional<SignedCommand>& sent) {
  const KeyOwner owner =
      find_key_owner(command).value_or(KeyOwner{KeyRole::kFirm, command.subject});
  for (Duration interval = kMinCommandInterval; Clock::now() + kMaxCommandInterval < deadline_;
       interval = std::min(2 * interval, kMaxCommandInterval)) {
    const RegistryState state =
        links_->query_registry({.owner = owner, .command = command}, deadline_).state;
    if (sent && sent->number <= state.last_command.number) {
      const RegistryState outcome = sent->number == state.last_command.number
                                        ? state
                                        : links_->query_command(sent->number, deadline_);
      if (outcome.last_command == sent) return last_outcome_.emplace(outcome);
      sent.reset();
    }
    if (config_.generation < get_successor_generation(state.last_command.command)) {
      sent.reset();
      throw InputError(fmt::format(
          "`promote --planned` ended this site's log at index {}, so it accepts no {}; use the "
          "cluster.toml of the promoted site",
          get_value(state.last_index), get_action_name(command.action)));
    }
    if (const auto index = find_permanent_entry(command, state))
      return {.last_index = *index, .day = state.day};
    if (const std::string_view conflict = find_firm_conflict(command, state.firm);
        !conflict.empty()) {
      throw InputError(fmt::format("{} does not apply to firm {}: {}",
                                   get_action_name(command.action), command.subject, conflict));
    }
    if (number && *number != state.last_command.number + 1) {
      throw std::runtime_error(fmt::format("{} committed meanwhile",
                                           get_action_name(state.last_command.command.action)));
    }
    if (requires_market_check(command, state.day.state, state.is_routing_unsettled) &&
        get_checked_generation(command) == 0) {
      throw std::runtime_error(fmt::format(
          "keys have begun to move since the partitions were compared for this {}; run it again",
          get_action_name(command.action)));
    }
    if (!sent) {
      const auto former =
          std::ranges::find(former_keys_, state.key, &crypto::SecretKey::get_public_key);
      sent = sign_command(command, state.last_command.number + 1,
                          former == former_keys_.end() ? key_ : *former);
    }
    links_->send_request(CommandRequest{*sent, message});
    std::this_thread::sleep_for(interval);
  }
  throw std::runtime_error("the command has not committed within the timeout");
}

void OperatorClient::check_market_directory() const {
  if (get_partition_count() <= config_.settings.hash_partition_count) return;
  const std::size_t count = config::load_market(config::get_market_directory(config_)).size();
  if (count < get_partition_count()) throw InputError(describe_missing_partition(count));
}

bool OperatorClient::fetch_changes(config::ClusterConfig& config) const {
  return config::fetch_changes(config, get_identity(), key_);
}

Json OperatorClient::query_status() const {
  Json status = query_cluster_status(config_, kStatusTimeout, operator_id_);
  reported_partition_count_ = std::max(reported_partition_count_, count_logged_partitions(status));
  return status;
}

Json OperatorClient::query_replicas() const {
  return query_node_statuses(config_, kStatusTimeout, operator_id_).replicas;
}

Json OperatorClient::wait_for_status(
    const std::function<std::string(const Json&)>& find_problem) const {
  for (;; std::this_thread::sleep_for(kStatusInterval)) {
    Json status = query_status();
    const std::string problem = find_problem(status);
    if (problem.empty()) return status;
    if (Clock::now() >= deadline_) throw std::runtime_error("timeout: " + problem);
  }
}

}  // namespace slotlog::admin
