#pragma once

#include <optional>
#include <string>

#include "client/subscription.h"
#include "engine/context.h"

namespace slotlog::engine {

// The entries of the engine's replica, or of its two peers where it lacks them. After an error it
// subscribes again with the cluster.toml that is then present.
class LogFeed {
 public:
  // `context` must outlive the feed.
  explicit LogFeed(Context& context) : context_(&context) {}

  // Continues after the entry `index`.
  void seek_past_index(std::uint64_t index);
  // The result is valid until the next call. Throws SubscriptionError after operator recovery.
  [[nodiscard]] std::span<const Entry> wait_for_entries(
      Duration timeout, const client::Subscription::IdleTask& idle_task = {});
  [[nodiscard]] std::uint64_t get_next_index() const { return next_index_; }
  // Of the present subscription; nothing while it is unknown.
  [[nodiscard]] std::optional<std::uint64_t> get_committed_index() const;
  // The highest index that any subscription has shown to be committed.
  [[nodiscard]] std::uint64_t get_highest_reported_index() const;
  // These two are the latest reports of the engine's replica.
  [[nodiscard]] std::optional<protocol::LogIndex> get_durable_index() const;
  [[nodiscard]] std::optional<protocol::ProgressAnswer> get_progress() const;
  // To the engine's replica. It may be lost.
  void send_request(const protocol::SubscriberRequest& request);

 private:
  // Requires a subscription.
  [[nodiscard]] const client::LogSource& get_local_source() const;
  bool try_subscribe();
  void end_subscription();
  // Once for each time that the engine's replica becomes unreachable.
  void report_connect_failure();
  void handle_error(const std::exception& error, std::string_view awaited_input);

  Context* context_;
  std::uint64_t next_index_ = 1;
  // The replica has trimmed the entries below this, so they are read from two replicas.
  std::uint64_t first_local_index_ = 1;
  // That of the subscriptions that have ended.
  std::uint64_t highest_reported_index_ = 0;
  bool reads_peers_ = false;
  bool is_replica_unreachable_ = false;
  std::unique_ptr<client::Subscription> subscription_;
  ByteVector send_buffer_;
  MonotonicTime retry_time_{};
  std::string reported_error_;
};

}  // namespace slotlog::engine
