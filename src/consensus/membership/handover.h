#pragma once

#include "consensus/peers/register_client.h"
#include "consensus/peers/view_requests.h"

namespace slotlog::consensus {

// Moves from a full view to one with another leader, by an ordinary view change. That leader
// chooses the view's number and the others follow it. The old view commits until all have signed.
class Handover {
 public:
  Handover(Context& context, ViewRequests& requests, RegisterClient& registers)
      : context_(context), requests_(requests), registers_(registers) {}

  // Does nothing outside a working full view, so a replica that replays the command ignores it.
  void begin_handover(ReplicaId leader);
  // Requires that this replica is not leaving its view.
  void advance_handover() {
    if (attempt_) request_view();
  }

 private:
  struct Attempt {
    ReplicaId leader{};
    View old_view{};
    MonotonicTime expiry_time;
  };

  void request_view();

  Context& context_;
  ViewRequests& requests_;
  RegisterClient& registers_;
  std::optional<Attempt> attempt_;
};

}  // namespace slotlog::consensus
