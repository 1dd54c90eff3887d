#include "client/log_stream.h"

#include <algorithm>

#include "client/session_identity.h"
#include "protocol/batch_record.h"

namespace slotlog::client {
namespace {

using protocol::EntryType;
using protocol::Freshness;

constexpr std::uint64_t kMaxUncreditedBytes = 512 * 1024;

static_assert(protocol::get_value(EntryKind::kOrder) == get_value(EntryType::kOrder) &&
              protocol::get_value(EntryKind::kSessionOpen) == get_value(EntryType::kSessionOpen) &&
              protocol::get_value(EntryKind::kSessionClose) ==
                  get_value(EntryType::kSessionClose) &&
              protocol::get_value(EntryKind::kSessionDisconnect) ==
                  get_value(EntryType::kSessionDisconnect) &&
              protocol::get_value(EntryKind::kAdministration) ==
                  get_value(EntryType::kAdministration) &&
              protocol::get_value(EntryKind::kTick) == get_value(EntryType::kTick));

EntryKind get_kind(EntryType type, const protocol::BatchHeader& header) {
  if (type == EntryType::kOrder && is_halted(header)) return EntryKind::kHaltedOrder;
  return is_open(type) ? EntryKind::kSessionOpen : static_cast<EntryKind>(type);
}

Entry make_entry(const protocol::Order& order, std::uint64_t index,
                 const protocol::BatchHeader& header) {
  return {.index = index,
          .timestamp_ns = header.timestamp_ns,
          .session = make_identity(order.session),
          .sequence = protocol::get_event_number(order.sequence) -
                      (order.type == EntryType::kSessionDisconnect ? 1 : 0),
          .kind = get_kind(order.type, header),
          .is_legacy = header.block_count == 0,
          .is_before_0_4 = has_order_digests(header),
          .payload = order.type == EntryType::kOrder ? order.payload : ByteSpan(),
          .signed_command = order.type == EntryType::kAdministration ? order.payload : ByteSpan(),
          .engine_record = order.type == EntryType::kTick ? order.payload : ByteSpan()};
}

}  // namespace

bool decode_entries(const protocol::BatchRecord& record, std::uint64_t first_index,
                    std::vector<Entry>& entries) {
  const std::size_t initial_size = entries.size();
  std::uint64_t index = get_value(record.header.first_index);
  const bool is_decoded =
      protocol::visit_list<protocol::Order>(record.get_orders(), [&](const auto& order) {
        if (index >= first_index) {
          entries.push_back(make_entry(order, index, record.header));
        }
        ++index;
      });
  if (is_decoded && index == get_value(get_tip(record.header).next_index)) return true;
  entries.resize(initial_size);
  return false;
}

protocol::Subscribe LogStream::restart_stream() {
  stream_offset_ = 0;
  byte_limit_ = initial_window_bytes_;
  ++stream_id_;
  return get_subscription();
}

LogStream::Result LogStream::handle_data(const protocol::LogData& data,
                                         std::vector<Entry>& entries) {
  if (data.stream_id != stream_id_) return Result::kIgnored;
  if (data.stream_offset != stream_offset_) return Result::kLost;
  stream_offset_ += data.records.size();
  const std::uint64_t index = get_value(data.committed_index);
  committed_index_ = std::max(committed_index_.value_or(0), index);
  durable_index_ = data.durable_index;
  auto& report = data.freshness == Freshness::kRecovering ? recovering_report_ : first_report_;
  if (!report && data.freshness != Freshness::kVotePending) report = index;
  if (!confirmed_index_ && data.freshness == Freshness::kCurrent) confirmed_index_ = index;
  for (ByteSpan records = data.records; !records.empty();) {
    if (!read_batch(records, entries)) return Result::kMalformed;
  }
  return Result::kAccepted;
}

bool LogStream::read_batch(ByteSpan& records, std::vector<Entry>& entries) {
  const std::optional<protocol::BatchRecord> record = protocol::read_batch_record(records);
  if (!record || get_value(record->header.first_index) > next_index_) return false;
  if (!decode_entries(*record, next_index_, entries)) return false;
  const std::uint64_t end_index = get_value(get_tip(record->header).next_index);
  if (end_index > next_index_) batches_.push_back(*record);
  next_index_ = std::max(next_index_, end_index);
  return true;
}

std::optional<protocol::Credit> LogStream::take_credit() {
  const std::uint64_t window_bytes =
      std::min(max_window_bytes_, initial_window_bytes_ + stream_offset_);
  const std::uint64_t min_credit_bytes = std::min(window_bytes / 4, kMaxUncreditedBytes);
  if (window_bytes == 0 || stream_offset_ + window_bytes < byte_limit_ + min_credit_bytes) {
    return std::nullopt;
  }
  byte_limit_ = stream_offset_ + window_bytes;
  return protocol::Credit{stream_id_, byte_limit_};
}

}  // namespace slotlog::client
