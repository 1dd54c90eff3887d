#pragma once

#include "fetch/replica_objects.h"
#include "protocol/view.h"

namespace slotlog::storage {

// Asks each replica, this one included, where its range of the log starts that ends at a given tip.
// The answers are unverified.
class RangeQuery {
 public:
  // `fetcher` must outlive this object.
  RangeQuery(fetch::Fetcher& fetcher, const protocol::LogTip& end);

  // Asks again each replica that has answered or timed out without naming a range.
  void repeat_requests();

  [[nodiscard]] const protocol::LogTip& get_end() const { return end_; }
  // Nothing unless `replica` has named a tip that can start the range.
  [[nodiscard]] std::optional<protocol::LogTip> find_begin(protocol::ReplicaId replica) const;
  [[nodiscard]] bool is_pending(protocol::ReplicaId replica) const;
  // Whether `replica` claims to have trimmed the range's last batch.
  [[nodiscard]] bool is_trimmed(protocol::ReplicaId replica) const;

 private:
  class Answer;

  fetch::Fetcher* fetcher_;
  protocol::LogTip end_;
  protocol::PerReplica<std::shared_ptr<Answer>> answers_;
};

}  // namespace slotlog::storage
