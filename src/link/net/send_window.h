#pragma once

#include "base/time.h"
#include "link/net/packet_codec.h"
#include "ring/geometry.h"

namespace slotlog::link {

// Decides which slots of an outbound ring leave as datagrams: new ones within the receiver's window
// and the congestion window, and old ones that the receiver reports missing. A timeout repeats
// nothing: it only sends a probe, whose answer names what is missing. It has no I/O and no clock.
class SendWindow {
 public:
  static constexpr std::uint64_t kMaxSlots = 8192;

  // Bound the time from a link's last packet to its probe.
  struct ProbeDelays {
    Duration minimum{};
    Duration maximum{};
  };
  struct Range {
    ring::Position begin = 0;
    ring::Position end = 0;
  };

  SendWindow(std::size_t ring_slot_count, ProbeDelays delays);

  // Precedes add_slots(). Another path has sent the slots before `position`. Those that the
  // receiver has not acknowledged are repeated like lost datagrams, because that path may stall.
  void start_at(ring::Position position, MonotonicTime now);

  // The ring's writer has reached `position`.
  void add_slots(ring::Position position, MonotonicTime now);
  // Returns the slots to repeat, which are usually none.
  [[nodiscard]] Range handle_acknowledgment(const PacketHeader& header, MonotonicTime now);
  // Moves the end of get_unacknowledged() as far as both windows allow. Returns whether it moved.
  [[nodiscard]] bool release_slots(MonotonicTime now);
  // True once per quarter of the window.
  [[nodiscard]] bool take_acknowledgment_request();

  [[nodiscard]] Range get_unacknowledged() const { return {begin_, sent_end_}; }
  [[nodiscard]] ring::Position get_written_end() const { return written_end_; }
  // Whether the writer has overwritten slots that the receiver may still await.
  [[nodiscard]] bool has_skipped() const { return has_skipped_; }
  [[nodiscard]] std::uint64_t get_congestion_window() const { return congestion_window_; }
  // The slots before it wait in no queue, as far as is known. While the path is congested or does
  // not answer, only acknowledged slots count.
  [[nodiscard]] ring::Position get_transmitted_end() const;
  [[nodiscard]] Duration get_round_trip() const { return round_trip_; }

  // MonotonicTime::max() if everything is acknowledged.
  [[nodiscard]] MonotonicTime get_probe_time() const;
  void note_probe(MonotonicTime now);
  // The latest consecutive probes that have led to no progress, unless the receiver's ring is full.
  [[nodiscard]] unsigned get_failed_probe_count() const { return failed_probe_count_; }

 private:
  void note_progress(MonotonicTime now);
  [[nodiscard]] Range choose_repair(Range missing, MonotonicTime echoed_time, MonotonicTime now);

  std::size_t ring_slot_count_;
  ProbeDelays delays_;

  // begin_ <= sent_end_ <= written_end_.
  ring::Position begin_ = 0;
  ring::Position sent_end_ = 0;
  ring::Position written_end_ = 0;
  bool has_skipped_ = false;
  // The receiver's highest acknowledgment, which a faulty one may put beyond `sent_end_`.
  ring::Position reported_position_ = 0;
  // The receiver takes the slots before it.
  ring::Position limit_ = 0;
  std::uint64_t receive_window_ = 0;
  // `sent_end_` at the last request for an acknowledgment.
  ring::Position request_position_ = 0;

  std::uint64_t congestion_window_;
  // `sent_end_` when the congestion window was last halved.
  ring::Position recovery_end_ = 0;
  ring::Position repair_end_ = 0;
  MonotonicTime repair_time_;

  // The latest exact sample, or any shorter time to an echo since.
  Duration round_trip_{};
  // A moving average.
  Duration flush_interval_{};
  MonotonicTime flush_time_;
  MonotonicTime send_time_;
  MonotonicTime progress_time_;
  MonotonicTime probe_time_;
  // The first probe since the last progress.
  MonotonicTime stall_time_ = MonotonicTime::max();
  unsigned failed_probe_count_ = 0;
};

}  // namespace slotlog::link
