#pragma once

#include <memory>
#include <memory_resource>
#include <vector>

#include "client/client_context.h"
#include "client/congestion_window.h"
#include "client/link_group.h"
#include "client/linked_session.h"
#include "link/polling_loop.h"
#include "slotlog/client.h"

namespace slotlog {

// Owns the link groups and sessions, and schedules their polling.
class Client::Implementation {
 public:
  explicit Implementation(const ClientOptions& options,
                          std::shared_ptr<link::Poller> shared_poller = nullptr);
  ~Implementation() { flush_links(); }

  SessionHandle open_session(const SessionOptions& options);
  void close_session(SessionHandle handle);
  void release_session(SessionHandle handle);
  SubmitStatus submit_order(SessionHandle handle, ByteSpan payload, std::uint64_t user_data);
  void flush_links();
  std::size_t poll_once();
  // The application has called poll() or wait().
  void record_call(MonotonicTime now) { call_interval_ = now - last_pass_time_; }
  // The pass of a MarketClient, which has just polled the shared poller.
  std::size_t run_shared_pass(MonotonicTime now, bool may_defer_batches) {
    context_.may_defer_batches = may_defer_batches;
    return run_pass(now);
  }
  std::size_t wait_for_event(Duration timeout);
  void request_wake();
  void watch_descriptor(int descriptor) { context_.poller.watch_descriptor(descriptor); }

  // Throws InputError for a handle that open_session() did not return.
  [[nodiscard]] client::LinkedSession& get_linked_session(SessionHandle handle) const;
  [[nodiscard]] const client::ClientContext& get_context() const { return context_; }
  [[nodiscard]] bool is_available() const { return is_available_; }
  [[nodiscard]] bool is_refusing() const { return is_refusing_; }
  // A firm's busy sessions divide its credit.
  [[nodiscard]] bool has_credit(const client::LinkedSession& linked) const {
    const client::GrantedCredit& credit = linked.get_group().get_granted_credit();
    return !credit.has_limit() ||
           credit.permits_order(
               linked.get_session().get_used_credit() * linked.count_busy_sessions_of_firm(),
               context_.resend_policy.get_lowest_latency() + call_interval_);
  }
  [[nodiscard]] bool is_congested(const client::Session& session) const {
    return !context_.uses_shared_memory &&
           !congestion_window_.permits_order(session.get_used_credit());
  }
  [[nodiscard]] ClientStatistics get_statistics() const;

 private:
  std::size_t run_pass(MonotonicTime now);
  // The numbers of the sessions of `firm` that have not ended.
  [[nodiscard]] client::SessionNumberSet list_session_numbers(protocol::FirmId firm) const;
  void start_session(SessionHandle handle, client::LinkGroup& group,
                     const link::Credentials& credentials, client::SessionNumberLock number_lock,
                     const SessionOptions& options);
  // Replaces a session whose automatic number is in use.
  void try_next_number(SessionHandle handle);
  void restart_connection_period();
  client::LinkGroup& choose_group(const link::Credentials& credentials, bool shares_links);
  void schedule_polling(client::LinkGroup& group);

  [[nodiscard]] bool needs_input(MonotonicTime now) const;
  void reserve_outcomes();
  void read_backlogs(Duration pause, MonotonicTime now);
  std::size_t poll_busy_groups(MonotonicTime now);
  std::size_t maintain_due_groups(MonotonicTime now);
  void update_congestion_window(MonotonicTime now);
  void record_closed_links();
  void update_availability(MonotonicTime now);
  [[nodiscard]] bool is_connecting(MonotonicTime now) const;

  client::ClientContext context_;
  link::PollingLoop polling_loop_;
  client::CongestionWindow congestion_window_;
  bool shares_links_;
  bool is_available_ = false;
  bool has_been_available_ = false;
  bool is_refusing_ = false;
  // Until then, the absence of reports means that the links are still connecting.
  MonotonicTime start_up_deadline_ = MonotonicTime::max();
  MonotonicTime last_pass_time_{};
  // From the last pass of one poll or wait to the start of the next, in which outcomes go unread.
  Duration call_interval_{};

  std::vector<std::unique_ptr<client::LinkGroup>> groups_;
  // Keeps the sessions on few pages. The heap would put each between its own large buffers.
  std::pmr::unsynchronized_pool_resource session_memory_;
  // Indexed by handle. Null after release_session().
  std::vector<std::shared_ptr<client::LinkedSession>> sessions_;
  std::vector<client::LinkGroup*> polled_groups_;
  // Sessions with orders that have no timers yet.
  std::vector<client::LinkedSession*> submitting_sessions_;
  std::size_t next_maintained_group_ = 0;
  MonotonicTime next_maintenance_time_{};
};

}  // namespace slotlog
