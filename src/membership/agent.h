#pragma once

#include <condition_variable>
#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "config/membership_sources.h"
#include "link/link_queue.h"
#include "link/polling_loop.h"
#include "membership/observation.h"
#include "membership/silence_tracker.h"
#include "protocol/registry.h"

namespace slotlog::membership {

// A node's or a spare's thread for the membership. It asks every node for its report and for later
// changes, stores those, and answers the same queries. It runs for as long as the process, so a
// node that reads its files or waits for its disk counts as reached. Thread-safe.
class Agent {
 public:
  static constexpr Duration kQueryInterval = std::chrono::milliseconds(200);

  // `on_retired` is called on the agent's thread once a change has retired `key`. The agent
  // contacts no node until end_start_delay() or for `start_delay`, so that a node whose starts fail
  // in that time counts as silent.
  Agent(std::shared_ptr<config::LiveConfig> config, const crypto::SecretKey& key,
        std::function<void()> on_retired = {}, Duration start_delay = {});
  ~Agent();

  void end_start_delay() { set_phase(Phase::kRunning); }

  // Whether a listener must give an accepted link to adopt_link(), and no other reader.
  [[nodiscard]] static bool is_own_link(const link::Link& link) {
    return link.get_link_index() == config::kMembershipLinkIndex ||
           link.get_peer().role == link::Role::kHost;
  }
  // The agent closes the link within kQueryInterval of its key's retirement.
  void adopt_link(std::unique_ptr<link::Link> link);
  // A replica's record of the void keys. Without it, only the configuration's keys are valid.
  void set_registry(std::shared_ptr<const protocol::Registry> registry);

  [[nodiscard]] Observation get_observation() const;
  void set_report(const protocol::MemnodeReport& report);
  void set_report(const protocol::ReplicaReport& report);
  // `certified` is verified. The agent's thread stores it.
  void add_change(const protocol::CertifiedChange& certified);
  [[nodiscard]] bool is_retired() const { return is_retired_.load(); }

 private:
  enum class Phase : std::uint8_t { kDelayed, kRunning, kStopping };

  struct ReceivedAnswer {
    protocol::MembershipAnswer answer;
    MonotonicTime query_time;
  };

  void set_phase(Phase phase);
  // Returns false if the agent is stopping.
  bool wait_for_start(Duration start_delay);
  link::PassResult run_pass();
  void store_change(const protocol::CertifiedChange& certified);
  void follow_config(std::shared_ptr<const config::ClusterConfig> config);
  void close_void_links();
  std::size_t answer_queries(MonotonicTime now);
  void add_contact(const crypto::PublicKey& key, const protocol::MembershipQuery& query,
                   MonotonicTime now);

  std::shared_ptr<config::LiveConfig> live_config_;
  crypto::PublicKey key_;
  crypto::Digest settings_digest_;
  // The spares whose latest query had another digest.
  std::set<std::size_t> misconfigured_spares_;
  std::function<void()> on_retired_;
  std::atomic<bool> is_retired_ = false;
  link::Poller poller_;
  link::PollingLoop polling_loop_{poller_, {.mode = link::IdleMode::kSleep}};
  link::LinkQueue new_links_;
  std::vector<std::unique_ptr<link::Link>> links_;
  config::MembershipSources sources_;
  SilenceTracker silence_{key_};
  ring::ReadBuffer read_buffer_{config::kMembershipRings.to_acceptor_bytes};
  ByteVector send_buffer_;
  // Of the changes, up to the one with `written_number_`.
  std::vector<std::future<void>> writes_;
  std::uint64_t written_number_ = 0;
  MonotonicTime tick_time_ = MonotonicTime::min();
  MonotonicTime next_tick_time_ = MonotonicTime::min();

  // Guards the members below. Only the agent's thread changes `config_`.
  mutable std::mutex mutex_;
  std::shared_ptr<const config::ClusterConfig> config_;
  // This node's answer, without its request and change.
  protocol::MembershipAnswer own_answer_;
  std::map<crypto::PublicKey, ReceivedAnswer> answers_;
  std::optional<protocol::CertifiedChange> added_change_;
  std::shared_ptr<const protocol::Registry> registry_;
  Phase phase_ = Phase::kDelayed;
  std::condition_variable phase_change_;

  std::thread thread_;
};

}  // namespace slotlog::membership
