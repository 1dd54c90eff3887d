#include "consensus/orders/held_batches.h"

#include <bit>

namespace slotlog::consensus {
namespace {

using namespace protocol;

// A batch takes a block of 256, 512, ... bytes. The last size holds the largest batch.
constexpr std::size_t kMinPoolBlockSize = 256;
constexpr std::size_t kMaxPoolBlockSize = (sizeof(HeldBatch) + kMaxOrderBatchSize + 63) / 64 * 64;
// Each pool starts with this much per firm, so that an ordinary backlog causes no page fault.
constexpr std::size_t kInitialPoolBytes = 8 * 1024;
constexpr std::size_t kMaxInitialFirmCount = 1024;

constexpr std::size_t get_pool_index(std::size_t block_size) {
  return std::bit_width((block_size - 1) / kMinPoolBlockSize);
}

}  // namespace

HeldBatches::HeldBatches(const PendingOrders& pending, std::uint32_t firm_count,
                         std::uint32_t lane_count)
    : pending_(pending), slots_(firm_count), occupied_slots_(slots_.get_slot_count()) {
  const std::size_t initial_bytes =
      std::min<std::size_t>(firm_count, kMaxInitialFirmCount) / lane_count * kInitialPoolBytes;
  for (std::size_t index = 0; index <= get_pool_index(kMaxPoolBlockSize); ++index) {
    pools_.emplace_back(std::min(kMinPoolBlockSize << index, kMaxPoolBlockSize), initial_bytes);
  }
}

BlockPool& HeldBatches::get_pool(std::size_t byte_count) {
  return pools_[get_pool_index(sizeof(HeldBatch) + byte_count)];
}

bool HeldBatches::count_order(const Order& order, std::uint32_t link_index,
                              const SessionCursor& committed) {
  const SessionSlot slot = get_slot(order.session);
  Slot& state = slots_[slot];
  const std::size_t window_factor = pending_.get_window_factor(order_count_);
  std::size_t payload_bytes = state.payload_bytes + order.payload.size();
  if (pending_.get_version_count() != 0) {
    const VersionTable& versions = pending_.get_versions(slot);
    const auto is_single = [](const PendingOrder& version) { return !version.is_batch; };
    if (versions.find_version(order.session, order.sequence, is_single) != nullptr) return false;
    payload_bytes += versions.unsigned_bytes;
  }
  const bool is_first = state.order_count == 0;
  if (!committed.is_open || get_generation(order.session) != committed.generation ||
      order.sequence - committed.next_sequence >= window_factor * PendingOrders::kWindow ||
      payload_bytes > window_factor * PendingOrders::kMaxUnsignedBytes ||
      !(is_first | ((order.sequence >= state.end_sequence) & (link_index == state.link_index))))
      [[unlikely]] {
    return false;
  }
  state.first_sequence = is_first ? order.sequence : state.first_sequence;
  state.end_sequence = order.sequence + 1;
  state.link_index = link_index;
  state.payload_bytes += static_cast<std::uint32_t>(order.payload.size());
  ++state.order_count;
  ++order_count_;
  occupied_slots_.add_slot(slot);
  return true;
}

[[gnu::flatten]] HeldBatch* HeldBatches::hold_batch(const ReceivedBatch& batch,
                                                    const SessionTable& committed) {
  const ByteSpan orders = batch.record.orders;
  const std::uint32_t link_index = batch.source.link_index;
  if (link_index >= links_.size()) links_.resize(link_index + 1);
  std::size_t counted_size = 0;
  if (!visit_orders(orders, [&](const Order& order) {
        if (!count_order(order, link_index, committed.get_cursor(get_slot(order.session)))) {
          return false;
        }
        counted_size += get_encoded_size(order);
        return true;
      })) [[unlikely]] {
    visit_list<Order>(orders.first(counted_size),
                      [this](const Order& order) { forget_order(order); });
    return nullptr;
  }
  auto* held = new (get_pool(orders.size()).allocate_block())
      HeldBatch{.source = batch.source,
                .number = batch.record.number,
                .byte_count = static_cast<std::uint32_t>(orders.size())};
  copy_bytes(orders, held + 1);
  Link& link = list_link(link_index);
  (link.first == nullptr ? link.first : link.last->next) = held;
  link.last = held;
  return held;
}

HeldBatches::Link& HeldBatches::list_link(std::uint32_t link_index) {
  Link& link = links_[link_index];
  if (!std::exchange(link.is_listed, true)) listed_links_.push_back(link_index);
  return link;
}

std::span<const std::uint32_t> HeldBatches::list_links() {
  std::erase_if(listed_links_, [this](std::uint32_t index) {
    links_[index].is_listed = links_[index].first != nullptr;
    return !links_[index].is_listed;
  });
  return listed_links_;
}

HeldBatch& HeldBatches::pop_queued(std::uint32_t link_index) {
  Link& link = links_[link_index];
  HeldBatch& batch = *std::exchange(link.first, link.first->next);
  if (link.echo_cursor == &batch) link.echo_cursor = batch.next;
  link.stall_time.reset();
  return batch;
}

void HeldBatches::return_voted() {
  HeldBatch& batch = *voted_.back();
  voted_.pop_back();
  if (batch.is_unpacked) return free_batch(batch);
  Link& link = list_link(batch.source.link_index);
  if (link.first == nullptr) link.last = &batch;
  batch.next = std::exchange(link.first, &batch);
}

void HeldBatches::forget_orders(const HeldBatch& batch) {
  visit_list<Order>(batch.get_orders(), [this](const Order& order) { forget_order(order); });
}

std::optional<SessionSlot> HeldBatches::find_occupied_slot(std::size_t first_index) const {
  return occupied_slots_.find_slot_in_union(first_index, pending_.get_occupied_slots());
}

bool HeldBatches::is_held(SessionId session, std::uint64_t sequence) const {
  const auto is_held = [](const PendingOrder& version) { return version.is_held; };
  return may_hold(get_slot(session), sequence) ||
         pending_.get_versions(get_slot(session)).find_version(session, sequence, is_held) !=
             nullptr;
}

}  // namespace slotlog::consensus
