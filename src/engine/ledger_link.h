#pragma once

#include "client/replica_channel.h"
#include "engine/context.h"
#include "protocol/service_messages.h"

namespace slotlog::engine {

// Reads the ledger of the engine's replica, and has records logged. It has a link of its own, so it
// works while the applying thread restores a snapshot or lacks its next entry.
class LedgerLink {
 public:
  // The references must outlive this object.
  LedgerLink(Context& context, link::Poller& poller);

  void poll_link(MonotonicTime now, ring::ReadBuffer& read_buffer);
  // Nothing before the first answer.
  [[nodiscard]] const std::optional<protocol::EngineLedgerAnswer>& get_answer() const {
    return answer_;
  }
  [[nodiscard]] bool is_current() const {
    return answer_ && answer_->freshness == protocol::Freshness::kCurrent;
  }
  // Sends `record` and returns true if a current ledger lacks it. The caller repeats the call.
  bool submit_record(const protocol::EngineRecord& record);

 private:
  void send_request(const protocol::SubscriberRequest& request);

  Context* context_;
  client::ReplicaChannel channel_;
  std::optional<protocol::EngineLedgerAnswer> answer_;
  MonotonicTime query_time_{};
  // A replica that does not answer gets no further requests for a while.
  bool awaits_answer_ = false;
  bool has_submitted_ = false;
  ByteVector send_buffer_;
};

}  // namespace slotlog::engine
