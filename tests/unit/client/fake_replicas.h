#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/session_table.h"

namespace slotlog::client {

// The client-facing behavior of three correct replicas that share one log. An entry commits once
// `required_copy_count` replicas hold it, or one holds it signed.
class FakeReplicas {
 public:
  // Names one link.
  using LinkId = std::size_t;
  using Sender = std::function<void(protocol::ReplicaId, LinkId, const protocol::ClientResponse&)>;

  FakeReplicas(std::uint32_t firm_count, Sender sender)
      : table_(firm_count), sender_(std::move(sender)) {}

  void handle_request(protocol::ReplicaId replica, LinkId link, ByteSpan request);

  [[nodiscard]] const std::vector<protocol::Acknowledgment>& get_log() const { return log_; }
  [[nodiscard]] std::size_t count_attached_slots(protocol::ReplicaId replica) const {
    return links_[replica].size();
  }

  std::size_t required_copy_count = 3;
  // The replicas report a halt, and refuse orders.
  bool is_halted = false;
  // If set, orders get prepared acknowledgments of this view, and no CommittedThrough.
  std::optional<protocol::View> prepared_view;

 private:
  struct Candidate {
    ByteVector encoded_order;
    std::set<protocol::ReplicaId> holders;
    bool is_signed = false;
  };

  void handle_message(protocol::ReplicaId replica, LinkId link, const protocol::Order& order,
                      bool is_signed = false);
  void handle_message(protocol::ReplicaId replica, LinkId link,
                      const protocol::SignedOrders& message);
  void handle_message(protocol::ReplicaId replica, LinkId link, const protocol::Attach& attach);
  void handle_message(protocol::ReplicaId replica, LinkId link, const protocol::Detach& detach);
  void handle_message(protocol::ReplicaId replica, LinkId link,
                      const protocol::SessionQuery& query);
  [[nodiscard]] bool is_attached(protocol::ReplicaId replica, LinkId link,
                                 protocol::SessionSlot slot) const;
  bool commit_next_candidate();

  protocol::SessionTable table_;
  Sender sender_;
  protocol::PerReplica<std::map<protocol::SessionSlot, LinkId>> links_;
  std::map<protocol::Digest, Candidate> candidates_;
  std::vector<protocol::Acknowledgment> log_;
  std::vector<ByteVector> records_;
};

}  // namespace slotlog::client
