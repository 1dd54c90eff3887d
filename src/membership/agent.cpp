#include "membership/agent.h"

#include <spdlog/spdlog.h>

#include "config/key_owner.h"
#include "config/link_setup.h"
#include "config/membership.h"
#include "config/membership_store.h"
#include "config/shared_settings.h"
#include "link/os/background_thread.h"

namespace slotlog::membership {
namespace {

using namespace protocol;

// Follows each pass that has sent or read a query. A flood so takes little of a core, and one
// wake-up serves all the messages of a tick.
constexpr Duration kBusyPassDelay = std::chrono::milliseconds(1);

crypto::Digest compute_settings_digest(const config::Settings& settings) {
  config::ClusterConfig config;
  config.settings = settings;
  std::string text;
  for (const auto& [key, value] : config::list_shared_settings(config, {})) {
    text += fmt::format("{}={}\n", key, value);
  }
  return crypto::compute_digest({std::as_bytes(std::span(text))});
}

// The nodes of a cluster tick at the same wall time, and different clusters at different ones.
Duration compute_tick_delay(const config::ClusterConfig& config) {
  const Duration phase = Agent::kQueryInterval * std::to_integer<int>(config.cluster_id[0]) / 256;
  const Duration time = WallTime::clock::now().time_since_epoch() + phase;
  // A tick may be slightly early by the wall clock.
  constexpr Duration kMinDelay = Agent::kQueryInterval / 8;
  return kMinDelay + Agent::kQueryInterval - (time + kMinDelay) % Agent::kQueryInterval;
}

}  // namespace

Agent::Agent(std::shared_ptr<config::LiveConfig> config, const crypto::SecretKey& key,
             std::function<void()> on_retired, Duration start_delay)
    : live_config_(std::move(config)),
      key_(key.get_public_key()),
      settings_digest_(compute_settings_digest(live_config_->get_initial_config().settings)),
      on_retired_(std::move(on_retired)),
      sources_(config::make_credentials(live_config_, config::make_host_identity(key_), key),
               poller_, settings_digest_) {
  follow_config(live_config_->get_config());
  thread_ = link::start_background_thread("membership", [this, start_delay] {
    if (!wait_for_start(start_delay)) return;
    polling_loop_.run_passes([this]() -> link::PassResult {
      try {
        return run_pass();
      } catch (const std::runtime_error& error) {
        spdlog::warn("following the membership failed and will be retried: {}", error.what());
        std::this_thread::sleep_for(kQueryInterval);
        return {.time = MonotonicTime::clock::now(), .work_count = 1};
      }
    });
  });
}

void Agent::set_phase(Phase phase) {
  const std::lock_guard lock(mutex_);
  phase_ = phase;
  phase_change_.notify_one();
}

bool Agent::wait_for_start(Duration start_delay) {
  std::unique_lock lock(mutex_);
  phase_change_.wait_for(lock, start_delay, [this] { return phase_ != Phase::kDelayed; });
  return phase_ != Phase::kStopping;
}

Agent::~Agent() {
  set_phase(Phase::kStopping);
  polling_loop_.request_return();
  thread_.join();
}

void Agent::adopt_link(std::unique_ptr<link::Link> link) {
  new_links_.push_link(std::move(link));
  poller_.wake();
}

void Agent::set_registry(std::shared_ptr<const Registry> registry) {
  const std::lock_guard lock(mutex_);
  registry_.swap(registry);
}

Observation Agent::get_observation() const {
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::lock_guard lock(mutex_);
  Observation observation{config_, own_answer_.reachability};
  for (const auto& [role, id] : config::list_nodes()) {
    const auto found = answers_.find(config_->get_public_keys(role)[id]);
    if (found == answers_.end() ||
        found->second.query_time < now - SilenceTracker::kContactTimeout) {
      continue;
    }
    (role == link::Role::kReplica ? observation.replicas.values : observation.memnodes.values)
        .at(id) = found->second.answer;
  }
  return observation;
}

void Agent::set_report(const MemnodeReport& report) {
  const std::lock_guard lock(mutex_);
  own_answer_.memnode = report;
}

void Agent::set_report(const ReplicaReport& report) {
  const std::lock_guard lock(mutex_);
  own_answer_.replica = report;
}

void Agent::add_change(const CertifiedChange& certified) {
  const std::lock_guard lock(mutex_);
  added_change_ = certified;
  poller_.wake();
}

link::PassResult Agent::run_pass() {
  poller_.poll_network();
  const MonotonicTime now = MonotonicTime::clock::now();
  const bool is_tick = now >= next_tick_time_;
  if (is_tick) {
    tick_time_ = now;
    next_tick_time_ = now + compute_tick_delay(*config_);
    follow_config(live_config_->reload_config());
    close_void_links();
    const Reachability reachability = silence_.update_reachability(*config_, now);
    const std::lock_guard lock(mutex_);
    own_answer_.reachability = reachability;
  }
  const auto handle_answer = [&](const crypto::PublicKey& key, const MembershipAnswer& answer,
                                 MonotonicTime query_time) {
    silence_.add_contact(key, now);
    const std::lock_guard lock(mutex_);
    answers_[key] = {answer, query_time};
    answers_[key].answer.next_change = {};
  };
  std::optional<CertifiedChange> certified =
      sources_.poll_sources(*config_, tick_time_, handle_answer);
  if (!certified) {
    const std::lock_guard lock(mutex_);
    certified = std::exchange(added_change_, std::nullopt);
  }
  if (certified) store_change(*certified);
  const std::size_t query_count = answer_queries(now);
  if (is_tick || query_count > 0) std::this_thread::sleep_for(kBusyPassDelay);
  return {now, query_count + (is_tick || certified ? 1 : 0), next_tick_time_};
}

// A hung disk must not silence this thread, or a spare would take the seat. A change that a crash
// loses meanwhile is fetched again, as after a failed write.
void Agent::store_change(const CertifiedChange& certified) {
  if (certified.change.number <= config_->membership_changes.size()) return;
  std::erase_if(writes_, [](const std::future<void>& write) {
    return write.wait_for(Duration{}) == std::future_status::ready;
  });
  // The configuration may still lack it because its volume hangs.
  if (!writes_.empty() && certified.change.number == written_number_) return;
  written_number_ = certified.change.number;
  writes_.push_back(std::async(std::launch::async, [config = config_, certified] {
    if (config::store_change(*config, certified)) return;
    spdlog::warn("cannot write change {} to {}/membership; the next start fetches it again",
                 certified.change.number, config->directory.string());
  }));
  if (writes_.back().wait_for(kQueryInterval) != std::future_status::ready) {
    config::hold_change(*config_, certified);
  }
  follow_config(live_config_->reload_config());
}

void Agent::follow_config(std::shared_ptr<const config::ClusterConfig> config) {
  if (config == config_) return;
  const std::vector<CertifiedChange>& changes = config->membership_changes;
  for (std::size_t index = config_ ? own_answer_.number : changes.size(); index < changes.size();
       ++index) {
    const MembershipChange& change = changes[index].change;
    spdlog::info("membership change {}: {} {}", change.number, get_kind_name(change.kind),
                 change.id);
  }
  sources_.update_sources(*config);
  const Reachability reachability =
      silence_.update_reachability(*config, MonotonicTime::clock::now());
  if (config::is_key_retired(*config, key_) && !is_retired_.exchange(true) && on_retired_) {
    on_retired_();
  }
  const std::lock_guard lock(mutex_);
  own_answer_.number = changes.size();
  own_answer_.reachability = reachability;
  config_ = std::move(config);
}

// A spare with other shared settings could not join, so it must not count as reached.
void Agent::add_contact(const crypto::PublicKey& key, const MembershipQuery& query,
                        MonotonicTime now) {
  const std::vector<config::Spare>& spares = config_->spares;
  const std::size_t id = std::ranges::find(spares, key, &config::Spare::key) - spares.begin();
  if (id == spares.size() || query.settings_digest == settings_digest_) {
    misconfigured_spares_.erase(id);
    silence_.add_contact(key, now);
  } else if (misconfigured_spares_.insert(id).second) {
    spdlog::warn(
        "spare-{} has other shared settings than this node, so it takes no seat; correct its "
        "cluster.toml and restart it",
        id);
  }
}

// A replaced host keeps its link, from which it learns of its replacement. That identity is its
// key's alone, so the link uses no quota of a successor.
void Agent::close_void_links() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Registry> registry = registry_;
  lock.unlock();
  for (const std::unique_ptr<link::Link>& link : links_) {
    const link::PeerIdentity& peer = link->get_peer();
    if (peer.role == link::Role::kHost) continue;
    const bool is_void = registry ? config::is_key_void(*registry, peer, link->get_peer_key())
                                  : config_->find_public_key(peer) != link->get_peer_key() ||
                                        config::is_key_retired(*config_, link->get_peer_key());
    if (is_void) link->close_link();
  }
}

std::size_t Agent::answer_queries(MonotonicTime now) {
  std::erase_if(links_, std::mem_fn(&link::Link::is_closed));
  while (auto link = new_links_.pop_link()) {
    poller_.add_link(*link);
    links_.push_back(std::move(link));
  }
  std::size_t query_count = 0;
  for (const std::unique_ptr<link::Link>& link : links_) {
    const std::optional<ByteSpan> record =
        link->has_input() ? link->receive(read_buffer_) : std::nullopt;
    if (!record) continue;
    ++query_count;
    const auto message = decode_message<MembershipMessage>(*record);
    const auto* query = message ? std::get_if<MembershipQuery>(&*message) : nullptr;
    if (query == nullptr) {
      link->close_link();
      continue;
    }
    if (link->get_peer().role == link::Role::kHost) add_contact(link->get_peer_key(), *query, now);
    std::unique_lock lock(mutex_);
    MembershipAnswer answer = own_answer_;
    lock.unlock();
    ByteVector change;
    if (query->number < answer.number) {
      append_value(change, config_->membership_changes[query->number]);
    }
    answer.request_id = query->request_id;
    answer.next_change = change;
    link->send(encode_message<MembershipMessage>(answer, send_buffer_));
    link->flush();
  }
  return query_count;
}

}  // namespace slotlog::membership
