#pragma once

#include "client/log_follower.h"

namespace slotlog::client {

// For a reader of all replicas that needs `next_index` from two of them.

// Its first index is the oldest that two replicas claim to have.
class QuorumTrimError : public IndexNotRetainedError {
 public:
  QuorumTrimError(const std::string& message, std::uint64_t first_index,
                  std::uint64_t highest_first_index)
      : IndexNotRetainedError(message, first_index), highest_first_index_(highest_first_index) {}

  [[nodiscard]] std::uint64_t get_highest_first_index() const { return highest_first_index_; }

 private:
  std::uint64_t highest_first_index_;
};

// For a reader of the oldest retained entry. The start of a log that is being trimmed may move
// between two subscriptions.
inline constexpr int kMaxStartAttempts = 16;

// Selects where such a reader subscribes next. While the correct replicas' starts differ, a liar
// can raise the reported start by one entry per attempt. The highest start of each such attempt is
// a correct replica's, so after several the reader continues at the lowest of those.
class StartSelector {
 public:
  [[nodiscard]] std::uint64_t select_start_index(const IndexNotRetainedError& error);

 private:
  std::uint64_t upper_bound_ = 0;
  // The successive attempts that have stayed below `upper_bound_`.
  int attempt_count_ = 0;
};

// Throws SubscriptionError if two replicas cannot deliver it. If they report different starts, it
// first waits briefly for the third.
void check_quorum_failures(std::span<const LogSource> sources, std::uint64_t next_index);
// For a reader that has delivered nothing. Throws IndexNotRetainedError if one replica has trimmed
// it and another is unreachable, with the first index that the reachable ones share.
void check_quorum_start(std::span<const LogSource> sources, std::uint64_t next_index);
[[nodiscard]] std::array<std::optional<std::uint64_t>, protocol::kReplicaCount>
list_committed_indexes(std::span<const LogSource> sources);

// Delivers an entry once two replicas have sent it. A replica that is ahead is not read until its
// entries have been compared, so memory is bounded and nothing is copied.
class QuorumFollower final : public LogFollower {
 public:
  // `sources` has one element per replica, each at `from_index`.
  QuorumFollower(std::vector<LogSource> sources, std::uint64_t from_index)
      : sources_(std::move(sources)), from_index_(from_index), next_index_(from_index) {}

  std::span<const Entry> poll_entries(MonotonicTime now) override;
  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const override;
  [[nodiscard]] std::uint64_t get_next_index() const override { return next_index_; }
  [[nodiscard]] std::optional<std::uint64_t> get_committed_index() const override {
    return committed_index_;
  }
  [[nodiscard]] bool is_connected() const override;
  [[nodiscard]] std::span<const LogSource> get_sources() const override { return sources_; }
  [[nodiscard]] std::array<std::uint64_t, 3> get_false_entry_counts() const override {
    return false_entry_counts_;
  }

 private:
  void read_source(std::size_t replica, MonotonicTime now);
  [[nodiscard]] const Entry* find_agreed_entry() const;
  void accept_entry(const Entry& entry);
  void update_committed_index();

  std::vector<LogSource> sources_;
  // Per replica, its entries from next_index_ on that have been read.
  std::array<std::span<const Entry>, protocol::kReplicaCount> unmatched_;
  std::array<std::uint64_t, protocol::kReplicaCount> false_entry_counts_{};
  std::uint64_t from_index_;
  std::uint64_t next_index_;
  std::optional<std::uint64_t> committed_index_;
  std::vector<Entry> entries_;
};

}  // namespace slotlog::client
