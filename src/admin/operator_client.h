#pragma once

#include <functional>

#include "admin/operator_links.h"
#include "admin/status_query.h"

namespace slotlog::admin {

struct OperatorOptions {
  std::filesystem::path cluster_directory;
  std::uint32_t operator_id = 0;
  // For the whole operation.
  Duration timeout = std::chrono::seconds(30);
};

// The error for a partition that is in the log and not in the market's directory.
[[nodiscard]] std::string describe_missing_partition(std::size_t partition);

// Carries out an operator's commands on a running cluster. Each method throws InputError for a
// command that cannot apply, and std::runtime_error at the timeout.
class OperatorClient {
 public:
  explicit OperatorClient(const OperatorOptions& options);

  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] link::PeerIdentity get_identity() const {
    return {link::Role::kOperator, operator_id_};
  }
  // The links also try `key`, which a command is about to make the operator's own.
  void add_next_key(const crypto::SecretKey& key);

  protocol::RegistryAnswer query_registry(const protocol::KeyOwner& owner);
  // The same for an owner that must have a key.
  protocol::RegistryState query_known_owner(const protocol::KeyOwner& owner);
  // The capacity in `answer` is the lower of two, and so may be a liar's. If it is too low, this
  // waits up to `timeout` for the third replica.
  bool has_room_for_firm(const protocol::RegistryAnswer& answer, std::uint32_t firm,
                         Duration timeout) {
    return firm < answer.firm_capacity ||
           links_->has_room_for_firm(firm, std::chrono::steady_clock::now() + timeout);
  }
  protocol::RegistryState query_day_use() { return links_->query_day_use(deadline_); }
  // Logs at most one entry, and returns its index once two disks have it. If the command cannot
  // commit twice and is in the log already, it returns that entry's index or a later one. `message`
  // is that of AdminAction::kSendMessage.
  protocol::LogIndex commit_command(const AdminCommand& command, ByteSpan message = {}) {
    return execute_command(command, message).last_index;
  }
  // The same, but returns the last command and the trading day as of that index.
  protocol::RegistryState execute_command(const AdminCommand& command, ByteSpan message = {});
  // The same without the wait for the disks, for a step that must not delay the next one.
  // With `number`, it throws std::runtime_error if another command takes that number.
  protocol::RegistryState log_command(const AdminCommand& command, ByteSpan message = {},
                                      std::optional<std::uint64_t> number = {});
  // Waits until two disks have every command that this object has logged or seen in an answer.
  void wait_until_durable() { links_->wait_until_durable(deadline_); }
  // The same for a standby's disk, if the replicas expect one. It restarts the timeout, which a
  // wait for a gateway may have used up.
  void wait_for_standby() {
    restart_timeout();
    links_->wait_for_standby(deadline_);
  }
  // As of the latest entry that this object has logged; nothing if none is known to have committed.
  [[nodiscard]] const std::optional<protocol::RegistryState>& get_last_outcome() const {
    return last_outcome_;
  }
  // The committed command with this number.
  AdminCommand query_command(std::uint64_t number) {
    return links_->query_command(number, deadline_).last_command.command;
  }
  protocol::RegistryState query_gateway_user(const protocol::GatewayUserName& name,
                                             protocol::FirmId firm) {
    return links_->query_gateway_user({.name = name, .firm = firm}, deadline_);
  }
  protocol::RegistryState query_next_gateway_user(const protocol::GatewayUserName& previous_name) {
    return links_->query_next_gateway_user(previous_name, deadline_);
  }
  bool is_key_retired(const crypto::PublicKey& key) {
    return links_->is_key_retired(key, deadline_);
  }

  // The market has at least this many partitions, as the queries so far have shown.
  [[nodiscard]] std::uint32_t get_partition_count() const {
    return std::max(links_->get_partition_count(), reported_partition_count_);
  }
  // Throws InputError if the market's directory has fewer, as a copy from before `add-partition`.
  void check_market_directory() const;

  // Adds the signed changes of the membership to `config`, and returns whether there was one.
  bool fetch_changes(config::ClusterConfig& config) const;
  [[nodiscard]] bool has_timed_out() const { return std::chrono::steady_clock::now() >= deadline_; }

  [[nodiscard]] Json query_status() const;
  // Each replica's whole answer.
  [[nodiscard]] Json query_replicas() const;
  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  // For an operation that has made progress.
  void restart_timeout(Duration limit = Duration::max()) {
    deadline_ = std::chrono::steady_clock::now() + std::min(timeout_, limit);
  }
  // Polls the status until `find_problem` returns an empty string, and returns that status.
  Json wait_for_status(const std::function<std::string(const Json&)>& find_problem) const;

 private:
  [[nodiscard]] protocol::SignedCommand sign_command(const AdminCommand& command,
                                                     std::uint64_t number,
                                                     const crypto::SecretKey& key) const;
  [[nodiscard]] std::optional<protocol::LogIndex> find_permanent_entry(
      const AdminCommand& command, const protocol::RegistryState& state) const;
  // `sent` receives each signed command before it is sent.
  protocol::RegistryState send_until_committed(const AdminCommand& command, ByteSpan message,
                                               std::optional<std::uint64_t> number,
                                               std::optional<protocol::SignedCommand>& sent);

  config::ClusterConfig config_;
  std::uint32_t operator_id_;
  Duration timeout_;
  MonotonicTime deadline_;
  crypto::SecretKey key_;
  // Empty except in a rotation of `key_`, which may repeat a void one.
  std::vector<crypto::SecretKey> former_keys_;
  std::optional<OperatorLinks> links_;
  std::optional<protocol::RegistryState> last_outcome_;
  // The highest that two replicas have reported to query_status().
  mutable std::uint32_t reported_partition_count_ = 0;
};

}  // namespace slotlog::admin
