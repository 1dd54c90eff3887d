#pragma once

#include <string>
#include <vector>

#include "bench/payload_factory.h"
#include "bench/session_history.h"
#include "slotlog/subscriber.h"

namespace slotlog::bench {

// Compares one replica's log with the clients' histories. Entries of other sessions are ignored.
class LogChecker {
 public:
  // At most one history per firm.
  LogChecker(std::span<const SessionHistory> histories, std::uint64_t seed);

  // The range of acknowledged indexes. It is empty (1 to 0) if nothing was acknowledged.
  [[nodiscard]] std::uint64_t get_first_index() const { return first_index_; }
  [[nodiscard]] std::uint64_t get_last_index() const { return last_index_; }

  // Call for each entry of that range, in order. Returns a description of a mismatch.
  [[nodiscard]] std::optional<std::string> check_entry(const Entry& entry);
  // Call after the last entry. Returns a description of a mismatch.
  [[nodiscard]] std::optional<std::string> check_digests() const;

 private:
  struct SessionCheck {
    SessionHistory history;
    std::uint64_t delivered_count = 0;
    CommitDigest delivered;
  };

  std::vector<SessionCheck> sessions_;  // Indexed by firm.
  PayloadFactory payloads_;
  std::uint64_t first_index_ = 1;
  std::uint64_t last_index_ = 0;
};

}  // namespace slotlog::bench
