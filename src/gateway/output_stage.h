#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "gateway/output_connection.h"

namespace slotlog::gateway {

// The thread that reads the engines' output and writes to the authenticated connections. The public
// functions are for the input thread.
class OutputStage {
 public:
  // `options` must outlive the stage. `on_login_answered` runs on the stage's thread after it has
  // accepted or rejected a login.
  OutputStage(const GatewayOptions& options, std::function<void()> on_login_answered);
  ~OutputStage() { stop_thread(); }

  void start_output(std::shared_ptr<Peer> peer, OutputRequest request);
  // Call it once after each start_output(). Tells `reason` to a client that is still connected.
  void stop_output(std::shared_ptr<Peer> peer, std::string reason);
  // Sends `text` in a Debug packet, unless a later notice replaces it first.
  void send_notice(std::shared_ptr<Peer> peer, std::string text);
  // Throws the exception that has ended the thread, if any.
  void check_thread();
  // Handles the remaining requests first.
  void stop_thread();

 private:
  void post_task(std::function<void()> task);
  void run_tasks();
  void add_connection(const std::shared_ptr<Peer>& peer, const OutputRequest& request);
  void remove_connection(const Peer& peer, std::string_view reason);

  void run_passes();
  void advance_logins(MonotonicTime now);
  void send_packets(MonotonicTime now, std::size_t max_send_count);
  void handle_timers(MonotonicTime now);

  const GatewayOptions* options_;
  std::function<void()> on_login_answered_;
  OutputReader reader_;

  std::mutex mutex_;
  // At most two per connection.
  std::vector<std::function<void()>> tasks_;
  std::atomic<bool> has_tasks_ = false;

  bool is_stalled_ = false;
  bool is_stopping_ = false;
  std::unordered_map<std::uint32_t, SentSequence> sent_sequences_by_firm_;
  std::unordered_map<const Peer*, OutputConnection> connections_;
  std::vector<OutputConnection*> logins_;
  // The connections whose login was accepted.
  std::unordered_map<OutputStreamHandle, OutputConnection*> connections_by_stream_;
  std::vector<OutputConnection*> connections_with_new_output_;
  // Those whose socket did not take all of their output.
  std::vector<OutputConnection*> blocked_connections_;
  MonotonicTime next_retry_time_{};
  std::future<void> thread_;
};

}  // namespace slotlog::gateway
