#include "link/net/send_window.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

// 256 KiB, and three packets at an MTU of 1500.
constexpr std::uint64_t kInitialWindowSlots = 4096;
constexpr std::uint64_t kMinWindowSlots = 64;
// The congestion window grows by this fraction of the acknowledged slots, and shrinks by this
// multiple of the lost ones. So it stays open below a loss rate of 3%.
constexpr std::uint64_t kGrowthDivisor = 16;
constexpr std::uint64_t kLossFactor = 2;
// In a rack, only a queue makes a round trip this long. A loss then halves the window.
constexpr Duration kCongestedRoundTrip = 2ms;

// A later packet reveals a loss as a probe would, so a probe waits for this many usual intervals.
constexpr int kIntervalsPerProbe = 4;
constexpr int kIntervalWeight = 8;
// An outage lasts at most this fraction longer than the path's.
constexpr int kStallsPerProbe = 4;
constexpr Duration kMaxProbeInterval = 1s;

}  // namespace

SendWindow::SendWindow(std::size_t ring_slot_count, ProbeDelays delays)
    : ring_slot_count_(ring_slot_count), delays_(delays), congestion_window_(kInitialWindowSlots) {}

void SendWindow::start_at(ring::Position position, MonotonicTime now) {
  begin_ = written_end_ = std::min(reported_position_, position);
  sent_end_ = position;
  if (begin_ != position) add_slots(position, now);
}

void SendWindow::add_slots(ring::Position position, MonotonicTime now) {
  if (begin_ == written_end_) note_progress(now);
  const Duration interval = std::min(now - std::exchange(flush_time_, now), delays_.maximum);
  flush_interval_ += (interval - flush_interval_) / kIntervalWeight;
  written_end_ = position;
  if (written_end_ - begin_ <= ring_slot_count_) return;
  begin_ = written_end_ - ring_slot_count_;
  sent_end_ = std::max(sent_end_, begin_);
  has_skipped_ = true;
}

SendWindow::Range SendWindow::handle_acknowledgment(const PacketHeader& header, MonotonicTime now) {
  const MonotonicTime echoed_time = std::min(decode_time(header.echoed_time), now);
  const bool is_reply = (header.flags & PacketHeader::kIsReply) != 0;
  round_trip_ = is_reply ? now - echoed_time : std::min(round_trip_, now - echoed_time);

  reported_position_ = std::max(reported_position_, header.acknowledged_position.value());
  const ring::Position acknowledged = std::min(header.acknowledged_position.value(), sent_end_);
  if (acknowledged >= begin_) has_skipped_ = false;
  if (acknowledged > begin_) {
    const std::uint64_t growth = (acknowledged - begin_ + kGrowthDivisor - 1) / kGrowthDivisor;
    congestion_window_ = std::min(congestion_window_ + growth, kMaxSlots);
    begin_ = acknowledged;
    note_progress(now);
  } else if (is_reply && begin_ == sent_end_) {
    // The path works. An open window that releases nothing has answered a probe before a skip.
    failed_probe_count_ = 0;
    if (header.window_slots != 0) note_progress(now);
  }
  receive_window_ = header.window_slots;
  limit_ = std::max(limit_, header.acknowledged_position + receive_window_);
  // A reordered packet may report a gap that a later one has acknowledged.
  return choose_repair({begin_, std::min(acknowledged + header.missing_slots, sent_end_)},
                       echoed_time, now);
}

SendWindow::Range SendWindow::choose_repair(Range missing, MonotonicTime echoed_time,
                                            MonotonicTime now) {
  // Until the receiver has seen a later packet, the previous repair may still arrive.
  const bool is_repair_lost = missing.begin < repair_end_ && echoed_time > repair_time_;
  if (missing.begin >= missing.end || (missing.begin < repair_end_ && !is_repair_lost)) return {};

  std::uint64_t decrease = kLossFactor * (missing.end - missing.begin);
  if (round_trip_ > kCongestedRoundTrip || decrease >= congestion_window_ / 2) {
    const bool is_new_loss = missing.begin >= recovery_end_ || is_repair_lost;
    decrease = is_new_loss ? congestion_window_ / 2 : 0;
    recovery_end_ = is_new_loss ? sent_end_ : recovery_end_;
  }
  congestion_window_ = std::max(congestion_window_ - decrease, kMinWindowSlots);

  repair_end_ = std::min(missing.end, missing.begin + congestion_window_);
  repair_time_ = send_time_ = now;
  return {missing.begin, repair_end_};
}

bool SendWindow::release_slots(MonotonicTime now) {
  const ring::Position end = std::min({written_end_, limit_, begin_ + congestion_window_});
  if (end <= sent_end_) return false;
  if (begin_ == sent_end_) note_progress(now);
  sent_end_ = end;
  send_time_ = now;
  return true;
}

ring::Position SendWindow::get_transmitted_end() const {
  return round_trip_ > kCongestedRoundTrip || failed_probe_count_ > 1 ? begin_ : sent_end_;
}

bool SendWindow::take_acknowledgment_request() {
  const std::uint64_t slot_count = sent_end_ - std::max(request_position_, begin_);
  if (slot_count <= std::min(congestion_window_, receive_window_) / 4) return false;
  request_position_ = sent_end_;
  return true;
}

void SendWindow::note_progress(MonotonicTime now) {
  progress_time_ = now;
  stall_time_ = MonotonicTime::max();
  failed_probe_count_ = 0;
}

MonotonicTime SendWindow::get_probe_time() const {
  if (begin_ == written_end_) return MonotonicTime::max();
  const Duration min_delay = std::clamp(2 * round_trip_, delays_.minimum, kMaxProbeInterval);
  if (stall_time_ != MonotonicTime::max()) {
    const Duration backoff = (probe_time_ - stall_time_) / kStallsPerProbe;
    return probe_time_ + std::clamp(backoff, min_delay, kMaxProbeInterval);
  }
  // No later packet follows a full window, and a repair should be answered at once.
  const bool is_waiting = sent_end_ != written_end_ || begin_ < repair_end_;
  const Duration delay = is_waiting ? min_delay : kIntervalsPerProbe * flush_interval_;
  return std::min(std::max(send_time_, progress_time_) + std::max(delay, min_delay),
                  progress_time_ + std::max(delays_.maximum, min_delay));
}

void SendWindow::note_probe(MonotonicTime now) {
  stall_time_ = std::min(stall_time_, now);
  probe_time_ = now;
  ++failed_probe_count_;
}

}  // namespace slotlog::link
