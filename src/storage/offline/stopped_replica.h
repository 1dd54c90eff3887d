#pragma once

#include <list>

#include "storage/offline/inspection.h"
#include "storage/segments/segment_cursor.h"

namespace slotlog::storage {

// The log of a replica that is not running, for operator recovery. It holds the replica's lock, and
// only detach_suffix() changes files.
class StoppedReplica {
 public:
  // Throws if the replica is running.
  // With `accepts_partial_restoration`, it opens the segments that an interrupted restore_log() has
  // written into an empty directory, as a log that lacks its beginning.
  explicit StoppedReplica(Options options, bool accepts_partial_restoration = false);
  StoppedReplica(StoppedReplica&&) = delete;

  // False if the files are missing, unusable or of a superseded generation.
  [[nodiscard]] bool has_log() const { return inspection_.has_value(); }
  // Whether an interrupted recovery has moved it to the next generation.
  [[nodiscard]] bool is_converted() const { return is_converted_; }
  // Why its own files show that it may have lost something that it voted for; empty if they do not.
  [[nodiscard]] const std::string& get_damage() const { return damage_; }
  [[nodiscard]] protocol::Epoch get_epoch() const { return epoch_; }
  // Empty unless get_damage() is.
  [[nodiscard]] const protocol::ViewRecord& get_view_record() const { return view_record_; }

  [[nodiscard]] protocol::LogTip get_log_start() const;
  // Whether `position` precedes the log, so that find_tip() cannot read it.
  [[nodiscard]] bool has_trimmed(const protocol::Position& position) const {
    return position.batch_number < get_log_start().position.batch_number;
  }
  // Where a start would continue the segments.
  [[nodiscard]] protocol::LogTip get_durable_tip() const;
  // Includes the blocks after damage, in the segments or in a detached directory.
  [[nodiscard]] const protocol::LogTip& get_committed_tip() const { return committed_tip_; }
  // Whether damage lies between the durable tip and the committed tip.
  [[nodiscard]] bool has_gap() const;
  // Whether the segments have valid blocks that a start would detach.
  [[nodiscard]] bool has_suffix() const { return inspection_ && inspection_->suffix.has_blocks; }
  // The highest-ranked position that an intact replica voted for, signed or holds a certificate of.
  [[nodiscard]] protocol::RankedPosition get_claim() const;
  // The part of the claim that may have been acknowledged. In a full view, a vote is not enough.
  [[nodiscard]] protocol::RankedPosition get_binding_claim() const;
  // The committed log, extended to the claim if the replica has the batches.
  [[nodiscard]] const protocol::LogTip& get_claimed_tip() const { return claimed_tip_; }
  [[nodiscard]] std::uint64_t get_checkpoint_batch_number() const;
  [[nodiscard]] std::optional<SegmentEnd> get_segment_end() const;

  // A batch of the claimed log, valid until the next call. Nothing if it is damaged.
  std::optional<protocol::BatchRecord> read_batch(std::uint64_t batch_number);
  // The claimed log after a batch. Nothing if that is trimmed, damaged or beyond the log.
  std::optional<protocol::LogTip> find_tip(std::uint64_t batch_number);
  // Whether the claimed log provably extends `position`.
  bool has_position(const protocol::Position& position);

  // Finds the durable tip again, without the tables above `last_batch_number`. has_log() becomes
  // false if the log needs one of them. Every batch stays readable.
  void ignore_tables_after(std::uint64_t last_batch_number);
  // Detaches the valid blocks after the durable tip, which stay readable.
  void detach_suffix();

 private:
  struct SegmentSource {
    explicit SegmentSource(const std::filesystem::path& directory) : catalog(directory) {}

    SegmentCatalog catalog;
    SegmentCursor cursor{catalog, SegmentCursor::Validation::kChainByCaller};
  };

  [[nodiscard]] Options make_file_options() const;
  void open_segment_sources();
  void load_log();
  void load_records(const Inspection& inspection);
  std::vector<protocol::BatchRecord> collect_batches(const Inspection& inspection);
  void extend_to_claim(const std::vector<protocol::BatchRecord>& uncommitted_batches);

  // Of the generation that is being recovered.
  Options options_;
  File lock_;
  SegmentCatalog catalog_;
  // The data directory and the detached ones, the most recently successful first.
  std::list<SegmentSource> segment_sources_;
  std::optional<Inspection> inspection_;
  bool is_converted_ = false;
  std::string damage_;
  protocol::Epoch epoch_{};
  protocol::ViewRecord view_record_;
  protocol::VoteRecord vote_record_;
  protocol::LogTip committed_tip_;
  protocol::LogTip claimed_tip_;
  // Batches that the segments lack, in log order. They point into `buffered_records_`.
  std::vector<protocol::BatchRecord> tail_batches_;
  std::vector<ByteVector> buffered_records_;
};

}  // namespace slotlog::storage
