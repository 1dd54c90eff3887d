#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "bench/payload_factory.h"
#include "bench/session_history.h"
#include "slotlog/subscriber.h"

namespace slotlog::bench {

// Compares one replica's log with the clients' histories. It reads the log before the histories are
// known, in constant space per session, so it can follow a log that is being trimmed.
class LogChecker {
 public:
  explicit LogChecker(std::uint64_t seed) : payloads_(seed) {}

  // Call for consecutive entries, which cover every acknowledged index.
  void add_entry(const Entry& entry);
  // Returns a description of a mismatch. Sessions without a history are ignored.
  [[nodiscard]] std::optional<std::string> find_mismatch(
      std::span<const SessionHistory> histories) const;

 private:
  // Exceeds the orders that a session can have sent beyond its acknowledged ones.
  static constexpr std::size_t kRecentOrderCount = 1024;

  struct DeliveredSession {
    std::uint64_t first_sequence = 0;
    std::uint64_t last_sequence = 0;
    CommitDigest digest;
    // The digest's hash after each recent order, by its sequence modulo kRecentOrderCount.
    std::vector<std::uint64_t> recent_hashes = std::vector<std::uint64_t>(kRecentOrderCount);
    // The first one, after which the session is no longer followed.
    std::optional<std::string> mismatch;
  };

  [[nodiscard]] std::optional<std::string> check_order(const Entry& entry,
                                                       const DeliveredSession& session) const;
  [[nodiscard]] std::optional<std::string> check_session(const SessionHistory& history) const;

  // By protocol::SessionId.
  std::unordered_map<std::uint64_t, DeliveredSession> sessions_;
  PayloadFactory payloads_;
};

}  // namespace slotlog::bench
