#pragma once

#include <random>

#include "protocol/session_table.h"
#include "unit/protocol/test_orders.h"

namespace slotlog::storage {

inline constexpr std::uint32_t kTestFirmCount = 2;

// A deterministic log of one session, generated as far as it is read. Not thread-safe while it
// grows. Logs with different `fork_batch_number` differ from the lower one on.
class TestLog {
 public:
  explicit TestLog(std::size_t max_order_count = 4, std::size_t max_payload_size = 200,
                   std::uint64_t fork_batch_number = UINT64_MAX)
      : max_order_count_(max_order_count),
        max_payload_size_(max_payload_size),
        fork_batch_number_(fork_batch_number) {}

  // Batches that are generated from now on have blocks of up to `order_count` orders.
  void set_max_block_order_count(std::size_t order_count) { max_block_order_count_ = order_count; }

  protocol::DigestedBatch get_batch(std::uint64_t batch_number) {
    while (batches_.size() < batch_number) generate_batch();
    const Batch& batch = batches_[batch_number - 1];
    return {{batch.header, batch.bytes}, batch.digests};
  }

  protocol::LogTip get_tip(std::uint64_t batch_count) {
    return batch_count == 0 ? protocol::LogTip{}
                            : protocol::get_tip(get_batch(batch_count).record.header);
  }

  protocol::SessionTable make_table(std::uint64_t batch_count) {
    protocol::SessionTable table(kTestFirmCount);
    for (std::uint64_t number = 1; number <= batch_count; ++number) {
      table.apply_batch(get_batch(number).record);
    }
    return table;
  }

 private:
  struct Batch {
    protocol::BatchHeader header;
    ByteVector bytes;
    std::vector<protocol::Digest> digests;
  };

  void generate_batch() {
    using namespace protocol;
    const SessionId session = make_session_id(SessionSlot{1}, 1);
    const std::uint64_t batch_number = batches_.size() + 1;
    std::vector<Order> orders(1 + random_() % max_order_count_);
    Batch batch;
    for (Order& order : orders) {
      const ByteSpan payload = get_test_payload(1 + random_() % max_payload_size_, random_() % 256);
      order = sequence_ == 0 ? make_open(session)
                             : Order{session, sequence_, EntryType::kOrder, payload};
      ++sequence_;
    }
    const std::uint64_t timestamp_ns = batch_number + (batch_number >= fork_batch_number_ ? 1 : 0);
    std::vector<BlockOrderCount> block_order_counts;
    for (std::size_t remaining = orders.size(); remaining > 0 && max_block_order_count_ > 0;
         remaining -= block_order_counts.back()) {
      block_order_counts.push_back(static_cast<BlockOrderCount>(
          1 + random_() % std::min(remaining, max_block_order_count_)));
    }
    batch.bytes = make_batch_record(tip_, timestamp_ns, orders, block_order_counts);
    static_cast<void>(compute_batch_digests(batch.bytes, batch.digests));
    ByteSpan input = batch.bytes;
    static_cast<void>(read_value(input, batch.header));
    tip_ = protocol::get_tip(batch.header);
    batches_.push_back(std::move(batch));
  }

  std::size_t max_order_count_;
  std::size_t max_payload_size_;
  std::uint64_t fork_batch_number_;
  std::size_t max_block_order_count_ = 0;
  std::mt19937 random_{1};
  std::uint64_t sequence_ = 0;
  protocol::LogTip tip_;
  std::vector<Batch> batches_;
};

}  // namespace slotlog::storage
