#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "slotlog/administration.h"
#include "slotlog/errors.h"
#include "slotlog/process_owned.h"
#include "slotlog/types.h"

namespace slotlog {

struct SubscriberOptions {
  // Holds cluster.toml and the subscriber's key file.
  std::filesystem::path cluster_directory;
  // The only replica to read, 0 to 2, which the subscriber then trusts. By default it reads all
  // three, and delivers only entries that two of them sent. "The replica" then means two replicas
  // in the comments below.
  std::optional<std::uint32_t> replica;
  // The log's first index is 1.
  std::uint64_t from_index = 1;
  // Selects the key subscriber-N. Several subscribers may share one.
  std::uint32_t subscriber_id = 0;
  // Ignores `replica`.
  bool requires_two_replicas = false;
  // The get_cluster_generation() under which the caller read the entries before `from_index`; by
  // default 1. If `slotlog recover` has since replaced any, the constructor throws RecoveryError.
  std::optional<std::uint64_t> from_generation;
  // Ignores `replica`, and delivers an entry only once two replicas' disks have it. A
  // power loss on all replicas then makes no delivered entry void.
  bool is_durable = false;
};

enum class EntryKind : std::uint8_t {
  kOrder,
  // Also ends the previous generation of the session's firm and number.
  kSessionOpen,
  // By the client, or by the replicas after a suspension, revocation or key rotation of its firm.
  kSessionClose,
  // The client has been silent for the disconnect timeout. The session stays open: if the client
  // was only slow, its orders follow. A session has at most one of these between two entries.
  kSessionDisconnect,
  // An operator's command. It belongs to no session.
  kAdministration,
  // Advances the log's time, because an engine's timer was due or it logged a record. It belongs to
  // no session.
  kTick,
  // An order that committed during a halt. It occurs only if the engines have declared that they
  // answer such orders.
  kHaltedOrder,
};

struct Entry {
  std::uint64_t index = 0;
  // Agreed nanoseconds since the Unix epoch. Never decreases along the log.
  std::uint64_t timestamp_ns = 0;
  SessionIdentity session;
  // 0 for the session's open, then 1, 2, 3, ... A disconnect repeats the sequence of the session's
  // previous entry. Commands and ticks share a sequence of their own, from 1.
  std::uint64_t sequence = 0;
  EntryKind kind = EntryKind::kOrder;
  // A release before 0.3.0 committed it, so an engine answered it by that release's rules. An
  // Engine clears this for the entries that it has since replayed under 0.3.0.
  bool is_legacy = false;
  // A release before 0.4.0 ordered it.
  bool is_before_0_4 = false;
  // Empty unless `kind` is kOrder or kHaltedOrder.
  std::span<const std::byte> payload;
  // Empty unless `kind` is kAdministration: the command with its operator's signature.
  std::span<const std::byte> signed_command;
  // Empty unless `kind` is kTick: what an engine has stated about its program or its state.
  std::span<const std::byte> engine_record;
};

// Nothing unless `entry.kind` is kAdministration.
[[nodiscard]] std::optional<AdminCommand> decode_command(const Entry& entry);
// Empty unless `entry` is an AdminAction::kSendMessage. Points into `entry.signed_command`.
[[nodiscard]] std::span<const std::byte> get_operator_message(const Entry& entry);

// Reads the committed log in order with no gaps: stored entries first, then live ones.
// It reconnects by itself, and never slows a commit. One thread uses it at a time.
class Subscriber {
 public:
  // Throws InputError for an invalid option, cluster.toml or key.
  explicit Subscriber(const SubscriberOptions& options);
  Subscriber(Subscriber&&) noexcept;
  Subscriber& operator=(Subscriber&&) noexcept;
  ~Subscriber();

  // Returns the next entries, possibly none, without blocking. They and their payloads are valid
  // until the next poll() or wait(). Throws SubscriptionError.
  [[nodiscard]] std::span<const Entry> poll();
  // Polls until there are entries, get_committed_index() changes or `timeout` expires.
  [[nodiscard]] std::span<const Entry> wait(std::chrono::nanoseconds timeout);

  // The index of the next entry that poll() returns.
  [[nodiscard]] std::uint64_t get_next_index() const;
  // The highest committed index that the replica has reported; nothing before its first report.
  [[nodiscard]] std::optional<std::uint64_t> get_committed_index() const;
  [[nodiscard]] bool is_connected() const;
  // Why the latest attempt to connect failed; empty if it succeeded.
  [[nodiscard]] std::string get_connect_error() const;
  [[nodiscard]] std::uint64_t get_cluster_generation() const;
  [[nodiscard]] RefusedRecords get_refused_records() const;
  // Per replica, the entries that differed from what the other two sent. A copy that arrives after
  // its entry was delivered is not compared. Zeros if it reads only one replica.
  [[nodiscard]] std::array<std::uint64_t, 3> get_false_entry_counts() const;

 private:
  class Implementation;
  detail::ProcessOwned<Implementation> implementation_;
};

}  // namespace slotlog
