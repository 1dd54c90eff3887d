#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "slotlog/errors.h"
#include "slotlog/process_owned.h"
#include "slotlog/types.h"

namespace slotlog {

struct ClientOptions {
  // Holds cluster.toml and the key file of each firm that opens a session.
  std::filesystem::path cluster_directory;
  // The sessions of a lane share their links unless this is set.
  bool uses_connection_per_session = false;
};

struct SessionOptions {
  std::uint32_t firm = 0;
  // 0 to 7. By default, the lowest number that no other client uses, which can rise until the
  // session has opened.
  std::optional<std::uint32_t> number;
  // Fetches what Client::resolve_order() and get_history() need before the session opens.
  bool fetches_history = false;
  // If false and the number has an open session, that one is unaffected, and the new one ends as
  // kSuperseded. Only an explicit `number` ever supersedes.
  bool may_supersede = true;
  // Unless 0, the session opens only in this trading day, and none of its orders commits after that
  // day's close. It then ends as kDayClosed. The first day is 1.
  std::uint32_t trading_day = 0;
};

// open_session() returns the lowest handle, from 0, that the Client does not use.
enum class SessionHandle : std::uint32_t {};

enum class SessionStatus : std::uint8_t {
  kOpening,
  kOpen,
  kClosing,
  kClosed,
  // Another process opened the same firm and session number.
  kSuperseded,
  // Two replicas rejected the firm, its key or the cluster generation, or an operator suspended or
  // revoked the firm.
  kRejected,
  // The day of SessionOptions::trading_day has closed.
  kDayClosed,
};

// Only kAccepted sends the order. After any other status it will never commit.
enum class SubmitStatus : std::uint8_t {
  kAccepted,
  // The session is still opening, its window or its link's ring is full, or it is at its rate
  // limit, credit or congestion window. Poll, then submit the order again.
  kBackPressure,
  // Two replicas count as down: after the grace period (80 ms) if links closed or an outage is
  // reported, and after 1 s of silence or of a view change. A new Client waits up to 5 s for them.
  kUnavailable,
  // The session is closing or has ended.
  kSessionEnded,
  kEmptyOrder,
  kOversizedOrder,
  // An operator has halted trading, and the engines do not answer halted orders. The session stays
  // open, and the resume ends wait().
  kHalted,
};

[[nodiscard]] std::string_view describe_status(SubmitStatus status);

// Each accepted order gets one outcome, in its session's submission order.
struct Outcome {
  SessionHandle session{};
  // False means unknown: the session ended before the order was resolved.
  bool is_committed = false;
  // The orders of a session have sequences 1, 2, 3, ...
  std::uint64_t sequence = 0;
  // The order's log index if it is committed.
  std::uint64_t index = 0;
  std::uint64_t user_data = 0;
};

struct CommittedOrder {
  std::uint64_t generation = 0;
  std::uint64_t sequence = 0;
  std::uint64_t index = 0;

  bool operator==(const CommittedOrder&) const = default;
};

// Identifies an order that an earlier session of the same firm and number accepted.
struct StoredOrder {
  // Client::get_cluster_generation() and SessionIdentity::generation at that time.
  std::uint64_t cluster_generation = 0;
  std::uint64_t generation = 0;
  std::uint64_t sequence = 0;
};

enum class OrderState : std::uint8_t {
  // The history cannot answer, because later sessions have displaced the order's, or because of a
  // recovery that is not exact. Only the log shows whether the order committed.
  kUnknown,
  kCommitted,
  // It is not in the log and never will be, so it can be submitted again.
  kNotCommitted,
};

struct OrderResolution {
  OrderState state = OrderState::kUnknown;
  // The log index, if the order is committed and among the last 256. Otherwise 0.
  std::uint64_t index = 0;

  bool operator==(const OrderResolution&) const = default;
};

struct ReplicaStatistics {
  bool is_live = false;
  std::uint32_t link_count = 0;
  RefusedRecords refused_records;
  // Acknowledgments that contradict the order's digest or its committed index.
  std::uint64_t false_acknowledgment_count = 0;
  // Why the latest attempt to connect failed; empty if it succeeded.
  std::string connect_error;
};

struct ClientStatistics {
  std::uint64_t signed_resend_count = 0;
  // Indexed by replica id.
  std::vector<ReplicaStatistics> replicas;
};

// Submits the orders of one or many sessions. It connects, reconnects and resends inside poll()
// and wait(), so call one of them regularly. Only wake() may be called from a second thread.
class Client {
 public:
  // Throws InputError for a missing or invalid cluster.toml.
  explicit Client(const ClientOptions& options);
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  // Flushes, and drops the connections without closing the sessions. Outstanding orders may still
  // commit.
  ~Client();

  // Starts to open a session and returns at once. Throws InputError for an unknown firm or a
  // missing or wrong key, and NoFreeSessionError if all of the firm's numbers are in use.
  SessionHandle open_session(const SessionOptions& options);
  // Logs a close entry after the outstanding orders. The status then becomes kClosed.
  void close_session(SessionHandle session);
  // Like close_session(), but it does not wait for the end of a halt. If a halt blocks outstanding
  // orders, it opens and closes the session number's next generation. Their outcomes are unknown,
  // and none of them commits after that open.
  void abort_session(SessionHandle session);
  // Frees an ended session's memory and its handle. Throws InputError if it has not ended.
  void release_session(SessionHandle session);

  // Copies `payload`, and never blocks or allocates. The order reaches the replicas at the next
  // flush() at the latest, and at the next poll() or wait() unless that defers it.
  [[nodiscard]] SubmitStatus submit(SessionHandle session, std::span<const std::byte> payload,
                                    std::uint64_t user_data = 0);
  void flush();

  // One non-blocking pass over links and timers. Returns a work count, 0 if nothing happened.
  // On a link with many unanswered orders it may leave the latest ones for a later call, so that
  // they form a larger batch. Call flush() if no such call follows soon.
  std::size_t poll();
  // Polls until there is an outcome, a status or is_available() changes, `timeout` expires or
  // wake() is called. Spins or sleeps according to the cluster's idle mode. Returns the work count.
  // On the network, a positive `timeout` of at most 4 ms may defer orders as poll() does.
  std::size_t wait(std::chrono::nanoseconds timeout);
  // Ends the current or next wait(). Thread-safe.
  void wake();
  // From now on, wait() also ends while `descriptor` is readable. To wait for many sockets, pass an
  // epoll descriptor. Each pass then makes one system call. Throws std::system_error.
  void watch_descriptor(int descriptor);
  // The outcomes of the latest poll() or wait(), valid until the next one.
  [[nodiscard]] std::span<const Outcome> get_outcomes() const;

  // False while submit() would return kUnavailable, and until two replicas have first reported.
  [[nodiscard]] bool is_available() const;
  [[nodiscard]] SessionStatus get_status(SessionHandle session) const;
  // Whether submit() would return kHalted. Outstanding orders then wait for the resume.
  [[nodiscard]] bool is_halted(SessionHandle session) const;
  // Why the session accepts no orders now, as text for a user. Empty if it does.
  [[nodiscard]] std::string explain_refusal(SessionHandle session) const;
  // The generation is 0 until the session has opened.
  [[nodiscard]] SessionIdentity get_identity(SessionHandle session) const;
  // Accepted orders that have no outcome yet.
  [[nodiscard]] std::size_t get_outstanding_count(SessionHandle session) const;
  // The log index of the session's latest disconnect entry; 0 if it has none. The replicas log one
  // when the Client has not been polled, or has been cut off, for the disconnect timeout, and
  // engines may have cancelled the session's resting orders there. The session remains open. A
  // change ends wait().
  [[nodiscard]] std::uint64_t get_disconnect_index(SessionHandle session) const;
  // The latest trading day that two replicas have reported to the session; 0 before their reports.
  [[nodiscard]] std::uint32_t get_trading_day(SessionHandle session) const;
  // Whether an order of an earlier session committed. Throws InputError unless `session` has
  // opened with SessionOptions::fetches_history.
  [[nodiscard]] OrderResolution resolve_order(SessionHandle session,
                                              const StoredOrder& order) const;
  // The last 256 orders that earlier generations of this firm and number committed, oldest first.
  // An order that is not listed may have committed. Throws as resolve_order() does. A recovery
  // reuses session generations, so it throws RecoveryError if there was one after the cluster
  // generation `from_generation`, by default 1, of the caller's stored orders.
  [[nodiscard]] std::span<const CommittedOrder> get_history(
      SessionHandle session, std::optional<std::uint64_t> from_generation = {}) const;

  // The highest index that two replicas have reported on disk. A recovery after a power loss keeps
  // the orders up to it. Replicas report every 20 to 200 ms while a session is connected.
  [[nodiscard]] std::uint64_t get_durable_index() const;
  // Nothing unless `slotlog recover` ran after the cluster generation `from_generation`. It reads
  // cluster.toml again, so it also serves a Client that the replicas have begun to reject. Throws
  // InputError for a generation that the cluster never had.
  [[nodiscard]] std::optional<Recovery> find_recovery(std::uint64_t from_generation) const;

  // The generation in cluster.toml at construction. Operator recovery raises it, after which the
  // replicas reject this Client.
  [[nodiscard]] std::uint64_t get_cluster_generation() const;
  [[nodiscard]] ClientStatistics get_statistics() const;

 private:
  friend class MarketClient;
  friend struct ClientInternals;
  class Implementation;

  explicit Client(std::unique_ptr<Implementation> implementation);

  detail::ProcessOwned<Implementation> implementation_;
};

}  // namespace slotlog
