#include "unit/client/fake_replicas.h"

#include <gtest/gtest.h>

#include "protocol/message_bundle.h"

namespace slotlog::client {

using namespace protocol;

void FakeReplicas::handle_request(ReplicaId replica, LinkId link, ByteSpan request) {
  ClientMessageBundle::visit_messages(request, [&](ByteSpan encoded) {
    EXPECT_TRUE(
        dispatch_message<ClientRequest>(encoded, [&]<class Message>(const Message& message) {
          if constexpr (std::is_same_v<Message, OrderBatch>) {
            visit_list<Order>(message.orders,
                              [&](const Order& order) { handle_message(replica, link, order); });
          } else {
            handle_message(replica, link, message);
          }
        }));
  });
  while (commit_next_candidate()) {
  }
}

bool FakeReplicas::is_attached(ReplicaId replica, LinkId link, SessionSlot slot) const {
  return links_[replica].contains(slot) && links_[replica].at(slot) == link;
}

void FakeReplicas::handle_message(ReplicaId replica, LinkId link, const Order& order,
                                  bool is_signed) {
  const SessionSlot slot = get_slot(order.session);
  if (!is_attached(replica, link, slot) || (is_halted && order.type == EntryType::kOrder)) return;
  if (const auto found = table_.find_acknowledgment(order.session, order.sequence)) {
    sender_(replica, link, *found);
  }
  if (table_.get_cursor(slot).is_resolved(order.session, order.sequence)) return;
  Candidate& candidate = candidates_[compute_order_digest(order)];
  if (candidate.encoded_order.empty()) append_value(candidate.encoded_order, order);
  candidate.holders.insert(replica);
  candidate.is_signed |= is_signed;
}

void FakeReplicas::handle_message(ReplicaId replica, LinkId link, const SignedOrders& message) {
  visit_list<Order>(message.orders,
                    [&](const Order& order) { handle_message(replica, link, order, true); });
}

void FakeReplicas::handle_message(ReplicaId replica, LinkId link, const Attach& attach) {
  if (attach.is_probe) return;
  const LinkId previous = links_[replica].try_emplace(attach.slot, link).first->second;
  if (previous != link) {
    sender_(replica, previous, AttachResult{attach.slot, AttachStatus::kSuperseded});
  }
  links_[replica][attach.slot] = link;
  sender_(replica, link, AttachResult{attach.slot, AttachStatus::kAttached});
}

void FakeReplicas::handle_message(ReplicaId replica, LinkId link, const Detach& detach) {
  if (is_attached(replica, link, detach.slot)) links_[replica].erase(detach.slot);
}

void FakeReplicas::handle_message(ReplicaId replica, LinkId link, const SessionQuery& query) {
  const SessionCursor& cursor = table_.get_cursor(query.slot);
  const ByteVector history =
      query.includes_history ? table_.encode_history(query.slot) : ByteVector();
  sender_(replica, link,
          SessionState{.session = make_session_id(query.slot, cursor.generation),
                       .next_sequence = cursor.next_sequence,
                       .is_open = cursor.is_open,
                       .history = history,
                       .has_history = query.includes_history,
                       .is_halted = is_halted,
                       .is_abandoned = query.is_probe && !links_[replica].contains(query.slot)});
}

bool FakeReplicas::commit_next_candidate() {
  for (const auto& [digest, candidate] : candidates_) {
    if (!candidate.is_signed && candidate.holders.size() < required_copy_count) continue;
    const Order order = decode_value<Order>(candidate.encoded_order).value();
    const SessionSlot slot = get_slot(order.session);
    if (!table_.get_cursor(slot).is_next(order.session, order.sequence)) continue;
    ByteSpan record = records_.emplace_back(
        make_batch_record(table_.get_tip(), records_.size() + 1, {&order, 1}));
    log_.push_back({order.session, order.sequence, digest, table_.get_tip().next_index});
    table_.apply_batch(read_batch_record(record).value());
    ClientResponse response = log_.back();
    if (prepared_view && order.type == EntryType::kOrder) {
      response = PreparedAcknowledgment{log_.back(), {*prepared_view}};
    }
    for (const ReplicaId replica : kReplicaIds) {
      if (links_[replica].contains(slot)) sender_(replica, links_[replica][slot], response);
    }
    candidates_.erase(Digest(digest));
    return true;
  }
  return false;
}

}  // namespace slotlog::client
