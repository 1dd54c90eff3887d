#include "memnode/server.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "config/key_file.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "config/membership.h"
#include "config/shared_settings.h"
#include "link/idle_strategy.h"
#include "protocol/service_messages.h"

namespace slotlog::memnode {
namespace {

// Longer than one round of the signed path or one step of a view change, so that a node does not
// sleep between their requests.
constexpr Duration kSpinPerRequest = std::chrono::microseconds(200);
// A view change wakes all nodes at once, and the kernel may put those of one host on one core. They
// then take turns between requests. See journal/link-setup-and-wake-up.md.
constexpr Duration kYieldThreshold = std::chrono::microseconds(2);
constexpr Duration kFileCheckInterval = std::chrono::seconds(1);

using namespace protocol;
using link::Role;

// One replica's share of a pass.
constexpr std::size_t kMaxMessagesPerPass = 64;

link::PeerIdentity make_identity(MemnodeId node) { return {Role::kMemnode, get_value(node)}; }

StoreOptions make_store_options(const config::ClusterConfig& config, MemnodeId node) {
  const link::PeerIdentity identity = make_identity(node);
  return {{config.get_cluster_id(), node},
          config::get_data_directory(config, identity),
          config::get_live_state_path(config, identity),
          config::get_lock_path(config, identity),
          config.settings.durability == config::Durability::kDisk};
}

StartNonce generate_nonce() {
  StartNonce nonce;
  crypto::fill_random(nonce);
  return nonce;
}

// A memory node runs no sender thread.
link::NetworkOptions make_network_options(const config::ClusterConfig& config) {
  return {config::make_network_options(config.settings).use_datagrams};
}

link::RingSizes choose_ring_sizes(const link::LinkRequest& request) {
  return request.link_index == config::kMembershipLinkIndex
             ? config::kMembershipRings
             : link::choose_default_ring_sizes(request);
}

nlohmann::ordered_json format_refused_slots(const ring::RefusalCounts& counts) {
  return {{"torn", counts.torn},
          {"stale", counts.stale},
          {"overrun", counts.overrun},
          {"malformed", counts.malformed},
          {"rate_limited", counts.rate_limited}};
}

}  // namespace

Server::Server(const config::ClusterConfig& config, MemnodeId id)
    : id_(id),
      live_config_(std::make_shared<config::LiveConfig>(config)),
      credentials_(config::make_credentials(live_config_, make_identity(id),
                                            config::load_secret_key(config, make_identity(id)))),
      keyring_(credentials_.secret_key, live_config_),
      authenticator_(config.get_cluster_id(), keyring_),
      store_(make_store_options(config, id)),
      node_(id, generate_nonce(), store_.get_state(), authenticator_, *this),
      polling_loop_(poller_, {.mode = config.settings.idle_mode,
                              .spin_per_busy_pass = kSpinPerRequest,
                              .ignored_work_count = 0,
                              .yield_threshold = kYieldThreshold}),
      listener_(credentials_,
                {.endpoints = config::prepare_listen_endpoints(config, make_identity(id)),
                 .allowed_roles = {Role::kReplica, Role::kMemnode, Role::kOperator, Role::kHost},
                 .on_link_ready = [this] { poller_.wake(); },
                 .choose_ring_sizes = choose_ring_sizes,
                 .network = make_network_options(config)}),
      files_(config, make_identity(id)) {
  if (node_.is_ready()) {
    node_.start_epoch_check();
  } else {
    spdlog::warn("memory node {} has no state, and rejoins once both others answer", get_value(id));
  }
  follow_node_state();
}

void Server::run_until_stopped() {
  polling_loop_.run_passes([this]() -> link::PassResult {
    poller_.poll_network();
    for (const LinkPointer& link : replica_links_.values) {
      if (link) link->prefetch_records();
    }
    const MonotonicTime now = std::chrono::steady_clock::now();
    const std::size_t work_count = run_pass(now);
    follow_node_state();
    return {now, work_count, std::min(node_.get_next_deadline(), next_report_time_)};
  });
  store_.shut_down();
  if (agent_.is_retired()) throw InputError(config::describe_retirement(make_identity(id_)));
}

void Server::request_stop() { polling_loop_.request_return(); }

void Server::follow_node_state() {
  if (std::exchange(was_ready_, node_.is_ready()) != node_.is_ready()) {
    const std::uint64_t epoch = get_value(node_.get_state().node_epochs[id_]);
    if (node_.is_ready()) {
      spdlog::info("memory node {} is ready with node epoch {}", get_value(id_), epoch);
    } else {
      spdlog::warn(
          "memory node {} has the outdated node epoch {}, and rejoins once both others answer",
          get_value(id_), epoch);
    }
  }
  const bool needs_links = node_.needs_node_links();
  if (std::exchange(is_dialing_, needs_links) == needs_links) return;
  for (const MemnodeId node : kMemnodeIds) {
    connectors_[node].reset();
    dialed_node_links_[node].reset();
    if (!needs_links || node == id_) continue;
    const link::PeerIdentity peer = make_identity(node);
    connectors_[node].emplace(
        credentials_, link::ConnectorOptions{
                          .endpoint = config::get_connect_endpoint(
                              live_config_->get_initial_config(), Role::kMemnode, peer),
                          .peer = peer,
                          .on_attempt_finished = [this] { poller_.wake(); },
                          .network = make_network_options(live_config_->get_initial_config())});
  }
}

// The status names the file for as long as this fails.
void Server::restore_live_file() try {
  if (store_.restore_live_file()) {
    spdlog::warn("memory node {} has written its removed live file again", get_value(id_));
  }
} catch (const std::runtime_error& error) {
  spdlog::debug("cannot restore the live file: {}", error.what());
}

std::size_t Server::run_pass(MonotonicTime now) {
  const bool is_report_due = now >= next_report_time_;
  if (is_report_due) {
    next_report_time_ = now + membership::Agent::kQueryInterval;
    enforce_membership();
  }
  std::size_t work_count = adopt_links();
  for (const MemnodeId node : kMemnodeIds) {
    work_count += read_node_link(node, accepted_node_links_[node]);
    work_count += read_node_link(node, dialed_node_links_[node]);
  }
  for (const ReplicaId replica : kReplicaIds) work_count += read_replica_link(replica, now);
  node_.raise_change_count(enforced_config_->membership_changes.size());
  node_.finish_pass(now);
  if (is_report_due) report_membership();
  for (LinkPointer& link : replica_links_.values) {
    if (link) link->flush();
    if (link && link->is_closed()) link.reset();
  }
  if (now >= next_file_check_time_) {
    next_file_check_time_ = now + kFileCheckInterval;
    restore_live_file();
  }
  return work_count + answer_operators();
}

void Server::enforce_membership() {
  enforced_config_ = live_config_->get_config();
  for (auto* links :
       {&replica_links_.values, &accepted_node_links_.values, &dialed_node_links_.values}) {
    for (LinkPointer& link : *links) {
      if (link && !is_link_valid(*link)) link.reset();
    }
  }
}

// Follows the save of the state.
void Server::report_membership() {
  const NodeState& state = node_.get_state();
  MemnodeReport report{state.change_count, node_.is_ready(), state.node_epochs};
  if (const MembershipChange* pending = config::find_pending_change(*enforced_config_)) {
    const SealCertificate& seal = state.registers.values.at(pending->id).seal;
    if (authenticator_.verify_seal(seal)) report.fenced_seal_view = seal.view;
  }
  agent_.set_report(
      state.change_count == enforced_config_->membership_changes.size() ? report : MemnodeReport{});
}

// A node whose directory has lost a change that it has enforced serves no node until it has fetched
// that change again.
bool Server::is_link_valid(const link::Link& link) const {
  return enforced_config_->membership_changes.size() >= node_.get_state().change_count &&
         enforced_config_->find_public_key(link.get_peer()) == link.get_peer_key() &&
         !config::is_key_retired(*enforced_config_, link.get_peer_key());
}

std::size_t Server::adopt_links() {
  for (const MemnodeId node : kMemnodeIds) {
    std::optional<link::Connector>& connector = connectors_[node];
    if (LinkPointer link = connector ? connector->take_link() : nullptr) {
      adopt_link(std::move(link), dialed_node_links_[node]);
      enforce_membership();
    }
  }
  LinkPointer link = listener_.take_link();
  if (!link) return 0;
  const auto [role, id] = link->get_peer();
  if (membership::Agent::is_own_link(*link)) {
    agent_.adopt_link(std::move(link));
    return 1;
  }
  // The handshake may have used a later membership, or an earlier one.
  enforce_membership();
  if (config::is_node(role) && !is_link_valid(*link)) return 1;
  if (role == Role::kReplica) {
    link->set_refusal_counters(refusal_counters_.values.at(id));
    node_.set_link_key(static_cast<ReplicaId>(id), link->get_peer_key());
    adopt_link(std::move(link), replica_links_.values.at(id));
  } else if (role == Role::kMemnode) {
    adopt_link(std::move(link), accepted_node_links_.values.at(id));
  } else {
    link->set_refusal_counters(operator_refusal_counters_[link->get_peer()]);
    adopt_link(std::move(link), operator_links_.emplace_back());
  }
  return 1;
}

void Server::adopt_link(LinkPointer link, LinkPointer& slot) {
  poller_.add_link(*link);
  slot = std::move(link);
}

std::size_t Server::read_replica_link(ReplicaId replica, MonotonicTime now) {
  link::Link* link = replica_links_[replica].get();
  std::size_t message_count = 0;
  while (link != nullptr && link->has_input() && message_count < kMaxMessagesPerPass &&
         node_.can_accept_message(replica)) {
    const std::optional<ByteSpan> message = link->receive(read_buffer_);
    if (!message) break;
    node_.handle_replica_message(replica, *message, now);
    ++message_count;
  }
  return message_count;
}

std::size_t Server::read_node_link(MemnodeId node, const LinkPointer& link) {
  const auto message = link && link->has_input() ? link->receive(read_buffer_) : std::nullopt;
  if (!message) return 0;
  const auto decoded = decode_message<NodeMessage>(*message);
  if (const auto* answer = decoded ? std::get_if<JoinAnswer>(&*decoded) : nullptr) {
    check_replica_keys(node, *answer);
    if (has_unknown_key_[node] ||
        answer->state.change_count > enforced_config_->membership_changes.size()) {
      return 1;
    }
  }
  node_.handle_node_message(node, *message);
  return 1;
}

// A rejoin without a replica's key would discard the valid certificates that it has signed.
void Server::check_replica_keys(MemnodeId node, const JoinAnswer& answer) {
  const auto config = live_config_->reload_config();
  const bool has_unknown_key = std::ranges::any_of(answer.keys.values, [&](const auto& key) {
    return std::ranges::count(config->get_public_keys(Role::kReplica), key) == 0 &&
           std::ranges::count(config->former_replica_keys, key, &config::FormerReplicaKey::key) ==
               0;
  });
  if (!std::exchange(has_unknown_key_[node], has_unknown_key) && has_unknown_key) {
    spdlog::warn(
        "memory node {} has a replica key that cluster.toml lacks; waiting for that change",
        get_value(node));
  }
}

void Server::send_to_replica(ReplicaId replica, ByteSpan message) {
  if (replica_links_[replica]) replica_links_[replica]->send(message);
}

void Server::send_to_node(MemnodeId node, ByteSpan message) {
  auto decoded = decode_message<NodeMessage>(message);
  auto* answer = decoded ? std::get_if<JoinAnswer>(&*decoded) : nullptr;
  const LinkPointer& link = (answer == nullptr ? dialed_node_links_ : accepted_node_links_)[node];
  if (!link) return;
  ByteVector buffer;
  if (answer != nullptr) {
    std::ranges::copy(live_config_->reload_config()->get_public_keys(Role::kReplica),
                      answer->keys.values.begin());
    message = encode_message<NodeMessage>(*answer, buffer);
  }
  link->send(message);
  link->flush();
}

std::size_t Server::answer_operators() {
  std::erase_if(operator_links_, [this](const LinkPointer& link) {
    return link->is_closed() ||
           live_config_->get_config()->find_public_key(link->get_peer()) != link->get_peer_key();
  });
  std::size_t request_count = 0;
  for (const LinkPointer& link : operator_links_) {
    const std::optional<ByteSpan> message = link->receive(read_buffer_);
    if (!message) continue;
    ++request_count;
    const auto decoded = decode_message<OperatorRequest>(*message);
    if (!decoded) link->count_malformed_message();
    const auto* request = decoded ? std::get_if<StatusRequest>(&*decoded) : nullptr;
    if (request == nullptr) continue;
    const std::string json = format_status();
    ByteVector buffer;
    link->send(encode_message<OperatorResponse>(
        StatusResponse{request->request_id, std::as_bytes(std::span(json))}, buffer));
    link->flush();
  }
  return request_count;
}

std::string Server::format_status() const {
  nlohmann::ordered_json json{{"id", get_value(id_)},
                              {"ready", node_.is_ready()},
                              {"node_epoch", get_value(node_.get_state().node_epochs[id_])}};
  if (!node_.is_ready()) json["reason"] = "no state: waiting for both other memory nodes";
  json["settings"] = live_config_->reload_shared_settings();
  json["reached_spares"] = agent_.get_observation().reachability.reached_spares;
  const config::NodeFiles::Report files = files_.check_files();
  json["lost_paths"] = files.lost_paths;
  json["files_stalled"] = files.is_stalled;
  json["awaited_memnodes"] = nlohmann::ordered_json::array();
  for (const MemnodeId node : kMemnodeIds) {
    if (node_.is_waiting_for(node)) json["awaited_memnodes"].push_back(get_value(node));
  }
  for (const ReplicaId replica : kReplicaIds) {
    const std::string source = link::format_identity({Role::kReplica, get_value(replica)});
    const ReplicaCounters& counters = node_.get_counters(replica);
    json["requests"][source] = {{"votes", counters.votes},
                                {"register_requests", counters.register_requests},
                                {"refused", counters.refused_requests},
                                {"malformed", counters.malformed_messages}};
    json["refused_slots"][source] = format_refused_slots(refusal_counters_[replica].get_counts());
  }
  for (const auto& [identity, counters] : operator_refusal_counters_) {
    const ring::RefusalCounts counts = counters.get_counts();
    if (counts == ring::RefusalCounts{}) continue;
    const std::string source = link::format_identity(identity);
    json["requests"][source] = {{"malformed", counts.malformed_messages}};
    json["refused_slots"][source] = format_refused_slots(counts);
  }
  return json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace slotlog::memnode
