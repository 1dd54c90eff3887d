#include "protocol/order_history.h"

#include <bit>

#include "protocol/codec.h"

namespace slotlog::protocol {
namespace {

// A window of orders of up to 128 bytes.
constexpr std::size_t kInitialPayloadBytes = kSessionWindowBytes / 2;
static_assert(std::has_single_bit(kSessionWindowBytes));

}  // namespace

void OrderHistory::reserve_memory() {
  records_.resize(kSessionWindow);
  if (payloads_.empty()) payloads_.resize(kInitialPayloadBytes);
}

void OrderHistory::release_payloads() {
  for (std::uint64_t number = get_first_number(); number < order_count_; ++number) {
    static_cast<void>(make_acknowledgment(number));
  }
  payloads_ = ByteVector();
  spare_size_ = 0;
}

// Each offset keeps its byte if the ring is followed by a copy of itself.
void OrderHistory::make_room(std::size_t added_size) {
  reserve_memory();
  if (payloads_.size() < kSessionWindowBytes) {
    const std::size_t used_size = get_byte_count(get_record(order_count_));
    if (used_size + added_size <= payloads_.size()) {
      spare_size_ = payloads_.size() - used_size;
      return;
    }
    payloads_.resize(kSessionWindowBytes);
    copy_bytes(ByteSpan(payloads_).first(kInitialPayloadBytes), &payloads_[kInitialPayloadBytes]);
  }
  spare_size_ = SIZE_MAX;
}

void OrderHistory::append_acknowledgment(const Acknowledgment& acknowledgment,
                                         std::size_t payload_size) {
  records_.resize(kSessionWindow);
  digests_.resize(kSessionWindow);
  spare_size_ = 0;
  digests_[order_count_ % kSessionWindow] = acknowledgment.digest;
  add_record({.session = acknowledgment.session,
              .sequence = acknowledgment.sequence,
              .index = acknowledgment.index,
              .has_digest = true},
             payload_size);
}

Acknowledgment OrderHistory::make_acknowledgment(std::uint64_t number) const {
  const Record& record = get_record(number);
  if (get_byte_count(record) > kSessionWindowBytes) {
    return {record.session, record.sequence, Digest{}, record.index};
  }
  digests_.resize(kSessionWindow);
  Digest& digest = digests_[number % kSessionWindow];
  if (!std::exchange(record.has_digest, true)) {
    const ByteSpan tail = ByteSpan(payloads_).subspan(record.offset & (payloads_.size() - 1));
    const std::size_t first_size = std::min<std::size_t>(record.payload_size, tail.size());
    crypto::DigestBuilder builder = start_order_digest({record.session, record.sequence});
    builder.add_bytes(tail.first(first_size));
    builder.add_bytes(ByteSpan(payloads_).first(record.payload_size - first_size));
    digest = builder.finish_digest();
  }
  return {record.session, record.sequence, digest, record.index};
}

std::optional<Acknowledgment> OrderHistory::find_acknowledgment(SessionId session,
                                                                std::uint64_t sequence) const {
  if (order_count_ == 0) return std::nullopt;
  std::uint64_t number = get_first_number();
  std::uint64_t end = order_count_;
  if (const Record& newest = get_record(end - 1); newest.session == session) {
    const std::uint64_t age = newest.sequence - sequence;
    if (age >= end - number) return std::nullopt;
    end -= age;
    number = end - 1;
  }
  for (; number < end; ++number) {
    const Record& record = get_record(number);
    if (record.session == session && record.sequence == sequence &&
        get_byte_count(record) <= kSessionWindowBytes) {
      return make_acknowledgment(number);
    }
  }
  return std::nullopt;
}

std::size_t OrderHistory::get_encoded_size() const {
  return (order_count_ - get_first_number()) * protocol::get_encoded_size(Acknowledgment{});
}

ByteVector OrderHistory::encode_acknowledgments() const {
  ByteVector bytes(get_encoded_size());
  std::byte* end = bytes.data();
  for (std::uint64_t number = get_first_number(); number < order_count_; ++number) {
    end = write_value(end, make_acknowledgment(number));
  }
  return bytes;
}

void OrderHistory::append_payload_sizes(ByteVector& sizes) const {
  for (std::uint64_t number = get_first_number(); number < order_count_; ++number) {
    append_value(sizes, get_record(number).payload_size);
  }
}

}  // namespace slotlog::protocol
