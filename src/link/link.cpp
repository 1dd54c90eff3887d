#include "link/link.h"

#include <algorithm>
#include <utility>

#include "link/poller.h"
#include "link/record_seal.h"

namespace slotlog::link {

ring::Geometry make_link_geometry(std::size_t ring_bytes) {
  const std::size_t limit = ring::get_max_record_size(ring::make_geometry(ring_bytes));
  return ring::make_geometry(ring_bytes,
                             static_cast<std::uint32_t>(std::min(limit, kMaxRecordBytes)));
}

Link::Link(Connection::Handle connection, const LinkParameters& parameters,
           ring::StoreMode store_mode)
    : connection_(std::move(connection)),
      reader_(connection_->get_inbound_region(), make_link_geometry(parameters.inbound_ring_bytes),
              own_counters_, &delivered_range_),
      writer_(connection_->get_outbound_region(),
              make_link_geometry(parameters.outbound_ring_bytes), store_mode),
      store_mode_(store_mode),
      parameters_(parameters) {}

Link::~Link() { leave_poller(); }

void Link::leave_poller() {
  if (poller_ != nullptr) poller_->forget_link(*this);
}

void Link::set_refusal_counters(ring::RefusalCounters& counters) {
  counters_ = &counters;
  reader_ =
      ring::RingReader(connection_->get_inbound_region(),
                       make_geometry(parameters_.inbound_ring_bytes), counters, &delivered_range_);
}

ring::RingWriter& Link::get_ring_writer() {
  needs_flush_ = true;
  return writer_;
}

ring::Geometry Link::get_send_geometry() const {
  return make_geometry(parameters_.outbound_ring_bytes);
}

MutableByteSpan Link::get_send_ring_memory() const {
  return connection_->get_outbound_region().first(parameters_.outbound_ring_bytes);
}

void Link::set_write_interest(bool has_write_interest) {
  if (std::exchange(has_write_interest_, has_write_interest) == has_write_interest) return;
  if (poller_ != nullptr) poller_->update_interest(*this);
}

void Link::set_deferred_output(bool has_deferred_output) {
  if (std::exchange(has_deferred_output_, has_deferred_output) == has_deferred_output) return;
  if (poller_ != nullptr) poller_->update_deferred_output(*this);
}

void Link::set_record_seal(std::unique_ptr<RecordSeal> seal) {
  seal_ = std::move(seal);
  is_sealed_ = true;
  set_refusal_counters(*counters_);
  writer_ = ring::RingWriter(connection_->get_outbound_region(), get_send_geometry(), store_mode_);
}

ring::Geometry Link::make_geometry(std::size_t ring_bytes) const {
  ring::Geometry geometry = make_link_geometry(ring_bytes);
  geometry.trailer_size = static_cast<std::uint32_t>(get_seal_bytes());
  return geometry;
}

bool Link::send_sealed(ByteSpan record) {
  const std::optional<ByteSpan> sealed_record = seal_->seal_record(writer_.get_position(), record);
  return sealed_record && writer_.write_record(*sealed_record);
}

std::optional<ByteSpan> Link::receive_sealed(ring::ReadBuffer& buffer) {
  thread_local ring::ReadBuffer sealed_buffer(kMaxRecordBytes + kSealBytes);
  const std::optional<ByteSpan> sealed_record = read_record(sealed_buffer);
  if (!sealed_record) return std::nullopt;
  const std::size_t slot_count = ring::get_line_count(sealed_record->size());
  const std::optional<ByteSpan> record =
      seal_->open_record(reader_.get_position() - slot_count,
                         {sealed_buffer.get_payload() + ring::kHeaderSize, sealed_record->size()});
  if (record && record->size() <= buffer.get_max_record_size()) {
    copy_bytes(*record, buffer.get_payload());
    return ByteSpan(buffer.get_payload(), record->size());
  }
  counters_->count_refusal(ring::Refusal::kMalformed);
  counters_->count_lost_slots(slot_count);
  if (poller_ != nullptr && has_input()) poller_->skip_next_sleep();
  return std::nullopt;
}

void Link::set_timer(MonotonicTime deadline) {
  timer_deadline_ = deadline;
  if (poller_ != nullptr) poller_->note_deadline(*this);
}

void Link::charge_waste(Duration waste) {
  if (poller_ == nullptr) return;
  const MonotonicTime now = MonotonicTime::clock::now();
  const MonotonicTime resume_time = poller_->waste_limiter_.charge_waste(get_peer(), waste, now);
  if (resume_time == now) return;
  input_resume_time_ = resume_time;
  poller_->note_deadline(*this);
  if (std::exchange(is_input_paused_, true)) return;
  poller_->update_interest(*this);
  count_refusal(ring::Refusal::kRateLimited);
}

void Link::end_input_pause() {
  is_input_paused_ = false;
  input_resume_time_ = MonotonicTime::max();
  if (poller_ != nullptr) poller_->update_interest(*this);
  set_timer(MonotonicTime::min());
}

// The reader passed a gap, is searching for the next record, or raced with the writer.
std::optional<ByteSpan> Link::retry_receive(ring::ReadBuffer& buffer) {
  const ring::ReadResult result = read_ring(buffer);
  if (result.status == ring::ReadStatus::kRecord) return result.record;
  // The caller will report an idle pass, but this link needs another one.
  if (poller_ != nullptr && has_input()) poller_->skip_next_sleep();
  return std::nullopt;
}

}  // namespace slotlog::link
