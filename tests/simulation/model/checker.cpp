#include "simulation/model/checker.h"

#include <algorithm>

#include "simulation/model/message_format.h"
#include "simulation/model/violation.h"

namespace slotlog::simulation {

using namespace protocol;

void Checker::record_submission(const Order& order) {
  submitted_.insert(compute_order_digest(order));
}

void Checker::record_publication(ReplicaId replica, const BatchPointer& batch) {
  const BatchHeader& header = batch->header;
  published_batches_[header.position.batch_number].try_emplace(header.position.digest, batch);
  holders_[header.position.digest].insert(replica);
  next_indexes_[header.position.digest] = get_tip(header).next_index;
}

bool Checker::has_published(ReplicaId replica, const Position& position) const {
  const auto found = holders_.find(position.digest);
  return found != holders_.end() && found->second.contains(replica);
}

bool Checker::is_ancestor(const Position& ancestor, const Position& position) const {
  if (ancestor.batch_number >= position.batch_number) return ancestor == position;
  const auto children = published_batches_.find(ancestor.batch_number + 1);
  return children != published_batches_.end() &&
         std::ranges::any_of(children->second, [&](const auto& entry) {
           const StoredBatch& child = *entry.second;
           return is_child_of(child.get_digested_batch(), ancestor) &&
                  is_ancestor(child.header.position, position);
         });
}

LogIndex Checker::get_next_index(const Position& position) const {
  const auto found = next_indexes_.find(position.digest);
  return found == next_indexes_.end() ? LogTip{}.next_index : found->second;
}

void Checker::record_prepared_order(ReplicaId replica, View view, const Acknowledgment& order) {
  if (prepared_orders_[replica].try_emplace({view, order.index}, order).first->second != order) {
    throw Violation("replica {} prepared two orders at index {} of {}", get_value(replica),
                    get_value(order.index), format_view(view));
  }
}

void Checker::check_committed_through(ReplicaId replica, const CommittedThrough& committed) {
  auto& orders = prepared_orders_[replica];
  for (auto order = orders.lower_bound({committed.view});
       order != orders.end() && order->first <= committed; order = orders.erase(order)) {
    check_acknowledgment(replica, order->second);
  }
}

void Checker::check_commit(ReplicaId replica, const BatchPointer& batch) {
  const Position& position = batch->header.position;
  if (position.batch_number > batches_.size()) {
    append_batch(batch);
    return;
  }
  const StoredBatch& expected = *batches_[position.batch_number - 1];
  if (batch->bytes != expected.bytes || batch->digests != expected.digests) {
    throw Violation("P2: replica {} committed {} where a correct replica committed {}",
                    get_value(replica), format_position(position),
                    format_position(expected.header.position));
  }
}

void Checker::append_batch(const BatchPointer& batch) {
  const Position& position = batch->header.position;
  const LogTip parent = batches_.empty() ? LogTip{} : get_tip(batches_.back()->header);
  const BatchRecord record = batch->get_digested_batch().record;
  std::vector<Digest> digests;
  if (!verify_batch_record(record, parent, digests) || digests != batch->digests) {
    throw Violation("P2: committed batch {} is not a valid successor of {}",
                    format_position(position), format_position(parent.position));
  }
  std::set<ReplicaId> holders = holders_[position.digest];
  if (byzantine_replica_) holders.insert(*byzantine_replica_);
  if (holders.size() < 2) {
    throw Violation("P4: batch {} committed on one replica alone", format_position(position));
  }
  events_.check_batch(record.header);
  batches_.push_back(batch);
  visit_list<Order>(record.get_orders(),
                    [&](const Order& order) { append_entry(order, compute_order_digest(order)); });
}

void Checker::append_entry(const Order& order, const Digest& digest) {
  const LogIndex index{entries_.size() + 1};
  if (const auto accepted = accepted_digests_.extract(index);
      accepted && accepted.mapped() != digest) {
    throw Violation("P1: {}/{} committed at index {}, where a client had accepted another order",
                    format_session(order.session), order.sequence, get_value(index));
  }
  check_origin(order, digest);
  if (order.type == EntryType::kAdministration || order.type == EntryType::kTick) {
    check_command_sequence(order);
  } else {
    check_sequence(order);
  }
  if (order.type == EntryType::kAdministration) events_.check_command(order, index);
  if (order.type == EntryType::kTick) events_.check_tick(order, index, byzantine_replica_);
  entries_.push_back({{order.session, order.sequence, digest, index}, order.payload, order.type});
}

// Commands and ticks share one sequence, so neither can be repeated.
void Checker::check_command_sequence(const Order& entry) {
  const std::uint64_t expected_number = ++command_and_tick_count_;
  if (entry.session != kCommandSession || entry.sequence != make_event_sequence(expected_number)) {
    throw Violation("P2: a command or tick is entry {} of session {}, expected entry {}",
                    get_event_number(entry.sequence), format_session(entry.session),
                    expected_number);
  }
}

void Checker::check_origin(const Order& order, const Digest& digest) {
  if (order.type == EntryType::kSessionDisconnect) {
    return events_.check_disconnect(order.session, byzantine_replica_);
  }
  // Any replica may ask for a tick, and a command's signature does not cover its entry number.
  if (order.type == EntryType::kTick || submitted_.contains(digest)) return;
  if (order.type == EntryType::kAdministration &&
      submitted_.contains(compute_order_digest(
          {kCommandSession, make_event_sequence(events_.get_registry().get_command_count() + 1),
           order.type, order.payload}))) {
    return;
  }
  if (order.type == EntryType::kSessionClose) return events_.check_close(order.session);
  throw Violation("P3: order {}/{} committed with bytes that its client never sent",
                  format_session(order.session), order.sequence);
}

// Restates the session rules, so that it does not depend on the SessionTable under test.
void Checker::check_sequence(const Order& order) {
  SlotState& slot = slots_[get_slot(order.session)];
  const std::uint64_t generation = get_generation(order.session);
  const bool is_disconnect = order.type == EntryType::kSessionDisconnect;
  const std::uint64_t sequence = is_disconnect ? get_event_number(order.sequence) : order.sequence;
  const bool is_next = is_open(order.type) ? generation > slot.generation
                                           : slot.is_open && generation == slot.generation &&
                                                 sequence == slot.sequence + 1;
  if (!is_next) {
    throw Violation("P2: order {}/{} is a duplicate or follows a gap (generation {}, sequence {})",
                    format_session(order.session), order.sequence, slot.generation, slot.sequence);
  }
  if (is_disconnect) return;
  slot = {generation, order.sequence, order.type != EntryType::kSessionClose};
  events_.record_entry(order);
}

const Checker::Entry* Checker::find_entry(LogIndex index) const {
  const std::uint64_t offset = get_value(index) - 1;
  return offset < entries_.size() ? &entries_[offset] : nullptr;
}

void Checker::check_acknowledgment(ReplicaId replica, const Acknowledgment& acknowledgment) const {
  const Entry* entry = find_entry(acknowledgment.index);
  if (entry == nullptr || entry->acknowledgment != acknowledgment) {
    throw Violation("P1: replica {} acknowledged {}/{} at index {}, where it is not committed",
                    get_value(replica), format_session(acknowledgment.session),
                    acknowledgment.sequence, get_value(acknowledgment.index));
  }
}

void Checker::check_accepted_commit(const Order& order, LogIndex index) {
  const Entry* entry = find_entry(index);
  const Digest digest = compute_order_digest(order);
  if (digest != (entry != nullptr ? entry->acknowledgment.digest
                                  : accepted_digests_.try_emplace(index, digest).first->second)) {
    throw Violation("P1: a client accepted {}/{} at index {}, which another order has",
                    format_session(order.session), order.sequence, get_value(index));
  }
}

bool Checker::check_vote(ReplicaId replica, const RankedPosition& subject, std::uint64_t attempt) {
  views_.insert(subject.view);
  if (attempt > 0 && attempt != kEveryAttempt) later_attempts_.emplace(subject.view, attempt);
  const Digest& digest = subject.position.digest;
  const auto [recorded, is_new] = votes_[replica].try_emplace({get_rank(subject), attempt}, digest);
  if (recorded->second != digest) {
    throw Violation("replica {} supported two chains at batch {} of {}", get_value(replica),
                    subject.position.batch_number, format_view(subject.view));
  }
  return is_new;
}

void Checker::check_checkpoint(ReplicaId replica, const Checkpoint& checkpoint) {
  const std::uint64_t batch_number = checkpoint.position.batch_number;
  if (checkpoints_.try_emplace(batch_number, checkpoint).first->second != checkpoint) {
    throw Violation("P2: replica {} has a different checkpoint at batch {}", get_value(replica),
                    batch_number);
  }
}

Checker::SlotState Checker::get_slot_state(SessionSlot slot) const {
  const auto found = slots_.find(slot);
  return found == slots_.end() ? SlotState{} : found->second;
}

}  // namespace slotlog::simulation
