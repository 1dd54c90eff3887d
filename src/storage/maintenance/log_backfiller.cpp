#include "storage/maintenance/log_backfiller.h"

#include <fmt/format.h>

#include "storage/format/state_files.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_objects.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

constexpr Duration kProgressTimeout = std::chrono::seconds(30);
constexpr Duration kProbeInterval = std::chrono::seconds(5);
// How long an attempt waits for a better range than the first one named.
constexpr Duration kQueryTimeout = std::chrono::milliseconds(200);
constexpr std::string_view kNoSpaceReason = "this replica's disk is almost full";

}  // namespace

bool LogBackfiller::is_advancing(MonotonicTime now) const {
  return is_pending_ && is_extending_log() && now < progress_time_ + kProgressTimeout;
}

// An engine that starts after its replica may need entries that the replica has trimmed.
void LogBackfiller::restart_for_new_limit() {
  const LogIndex limit = trimmer_->get_limit();
  const LogTip start = catalog_->get_log_start();
  if (std::exchange(limit_, limit) == limit || get_last_index(start) <= limit) return;
  log_start_ = start;
  if (is_pending_ && is_extending_log()) return;
  if (!is_pending_) resume_backfill();
  range_end_ = start;
  end_attempt({});
}

void LogBackfiller::resume_backfill() {
  progress_time_ = now_;
  is_pending_ = true;
}

void LogBackfiller::suspend_backfill() {
  is_pending_ = false;
  only_source_ = kNoSource;
  end_attempt(kProbeInterval);
}

std::optional<LogTip> LogBackfiller::find_range_end() {
  const bool extends_log =
      catalog_->get_log_start() == log_start_ && trimmer_->needs_older_segments(now_);
  if (extends_log) return log_start_;
  const std::vector<LogTip> ends = trimmer_->list_missing_range_ends(now_);
  if (ends.empty()) return std::nullopt;
  return std::ranges::count(ends, range_end_) != 0 ? range_end_ : ends.front();
}

// Peers are likeliest to have the highest gap, so it gets every second probe. It may be permanent.
void LogBackfiller::select_probed_gap() {
  const std::vector<LogTip> ends = trimmer_->list_missing_range_ends(now_);
  if (ends.empty()) return;
  const bool is_highest = ++probe_count_ % 2 == 1 || ends.size() == 1;
  range_end_ = ends[is_highest ? 0 : 1 + probe_count_ / 2 % (ends.size() - 1)];
}

void LogBackfiller::poll_backfill(MonotonicTime now) {
  now_ = now;
  run_step();
  may_lower_start_ =
      is_pending_ && is_extending_log() && (trimmed_end_ != range_end_ || is_advancing(now));
}

void LogBackfiller::run_step() try {
  restart_for_new_limit();
  // A gap in the archive may be permanent, so a silent peer must not keep it pending.
  if (is_pending_ && !is_extending_log() &&
      (!trimmer_->get_archive_gaps().is_unfilled_end(range_end_) ||
       now_ >= progress_time_ + kProgressTimeout)) {
    return suspend_backfill();
  }
  if (download_) {
    check_download();
  } else if (query_) {
    check_query();
  }
  if (!download_ && now_ >= retry_time_) start_query();
} catch (const std::system_error& error) {
  abandon_attempt(error.what());
}

// Probes continue, because a peer may return, or get older entries through its own backfill, a
// restore or an upgrade.
void LogBackfiller::start_query() {
  if (!is_pending_) select_probed_gap();
  const auto end = find_range_end();
  if (!end) return suspend_backfill();
  range_end_ = *end;
  retry_time_ = now_ + (is_pending_ ? kProbeInterval / 5 : kProbeInterval);
  if (query_ && query_->get_end() == range_end_) return query_->repeat_requests();
  query_.emplace(*fetcher_, range_end_);
  query_time_ = now_;
}

std::vector<ReplicaId> LogBackfiller::list_proposers() const {
  std::vector<ReplicaId> proposers;
  std::ranges::copy_if(kReplicaIds, std::back_inserter(proposers), [this](ReplicaId id) {
    return query_->find_begin(id) &&
           (id != options_->owner.replica || failed_own_end_ != range_end_);
  });
  return proposers;
}

void LogBackfiller::check_query() {
  const auto is_awaited = [this](ReplicaId id) { return query_->is_pending(id) && !is_late_[id]; };
  if (now_ < query_time_ + kQueryTimeout && std::ranges::any_of(kReplicaIds, is_awaited)) return;
  const std::vector<ReplicaId> proposers = list_proposers();
  const ReplicaId own_id = options_->owner.replica;
  only_source_ =
      proposers.size() == 1 && proposers.front() != own_id ? proposers.front() : kNoSource;
  const auto is_trimmed = [this](ReplicaId id) { return query_->is_trimmed(id); };
  if (std::ranges::any_of(list_peers(own_id), is_trimmed)) trimmed_end_ = range_end_;
  if (proposers.empty()) {
    if (is_pending_ && !query_->is_pending(own_id) &&
        std::ranges::all_of(list_peers(own_id), is_trimmed)) {
      suspend_backfill();
    }
    return;
  }
  if (!is_pending_) resume_backfill();
  for (const ReplicaId id : kReplicaIds) is_late_[id] = query_->is_pending(id);
  proposer_ = std::ranges::min(proposers, {}, [this](ReplicaId id) {
    return std::pair(failure_counts_[id], query_->find_begin(id).value().position.batch_number);
  });
  start_download();
}

void LogBackfiller::start_download() {
  if (is_extending_log()) {
    // After the correction in check_download(), a repair must first rewrite the header.
    const SegmentId first = make_segment_id(range_end_);
    if (read_segment_parent(catalog_->get_path(first), first).value_or(range_end_) != range_end_) {
      catalog_->mark_damaged(first);
      return end_attempt(retry_interval_.get_delay());
    }
  } else if (trimmer_->exceeds_hold_limit(now_)) {
    // archive_command takes the oldest segment first, so more would keep it from the log's own.
    progress_time_ = now_;
    return end_attempt(retry_interval_.get_delay());
  }
  if (!has_headroom()) return abandon_attempt(kNoSpaceReason);
  const RepairRange range{query_->find_begin(proposer_).value(), range_end_};
  download_ = std::make_shared<RangeDownload>(
      RangeDownload::Parameters{options_->owner.cluster, range, "backfill.tmp", kMaxRangeBytes},
      *catalog_, now_);
  fetcher_->add_download(download_);
}

// New orders need the remaining space more than old ones do.
bool LogBackfiller::has_headroom() const {
  return disk_->get_space().has_headroom(options_->segment_bytes + options_->disk_reserve_bytes);
}

void LogBackfiller::check_download() {
  const std::uint64_t byte_count = download_->get_byte_count();
  if (std::exchange(received_byte_count_, byte_count) < byte_count) progress_time_ = now_;
  const fetch::Outcome outcome = download_->get_outcome();
  if (outcome == fetch::Outcome::kPending) {
    if (!has_headroom()) return abandon_attempt(kNoSpaceReason);
    if (!download_->is_overdue(now_, download_timeout_.get_delay())) return;
    // The proposer may be faulty, and the only one that claims to have the start of its range.
    query_->repeat_requests();
    if (list_proposers().size() == 1) return;
    download_timeout_.double_delay();
    ++failure_counts_[proposer_];
    return abandon_attempt("the transfer timed out");
  }
  if (outcome != fetch::Outcome::kVerified) {
    if (outcome != fetch::Outcome::kLocalError) {
      ++failure_counts_[proposer_];
      if (proposer_ == options_->owner.replica) failed_own_end_ = range_end_;
    }
    return abandon_attempt(download_->describe_failure());
  }
  // The chain after a begin proves all of it but the timestamp, which a faulty peer can falsify.
  if (const auto end = download_->get_rewrite().get_corrected_end()) {
    ++failure_counts_[previous_proposer_];
    set_range_end(*end);
  } else {
    add_segment();
    previous_proposer_ = proposer_;
    // A faulty replica could otherwise keep its turn with a true range of one batch each.
    if (is_range_short()) ++failure_counts_[proposer_];
  }
  progress_time_ = now_;
  download_timeout_.reset_delay();
  retry_interval_.reset_delay();
  end_attempt({});
}

bool LogBackfiller::is_range_short() const {
  constexpr std::uint64_t kMinRatio = 4;
  const auto count_batches = [this](ReplicaId id) {
    return query_->get_end().position.batch_number -
           query_->find_begin(id).value_or(query_->get_end()).position.batch_number;
  };
  return download_->get_byte_count() < options_->segment_bytes / kMinRatio &&
         std::ranges::any_of(kReplicaIds, [&](ReplicaId id) {
           return count_batches(id) > kMinRatio * count_batches(proposer_);
         });
}

// Until the start is written, a restart ignores the new file.
void LogBackfiller::add_segment() {
  const RepairRange range = download_->get_range();
  // This replica may have archived another segment under the same name.
  clear_original_log(options_->data_directory);
  const auto write_segment = [&](std::span<const SegmentId> covered_ids) {
    download_->get_rewrite().replace_segments();
    // The catalog does not list the files that an installation left before the start.
    for (const SegmentId id : covered_ids) remove_file_durably(catalog_->get_path(id));
    set_range_end(range.begin);
  };
  trimmer_->replace_segments(make_segment_id(range.begin), make_segment_id(range.end), now_,
                             write_segment);
  options_->report_event(fmt::format("fetched the older indexes {} to {}",
                                     get_value(range.begin.next_index),
                                     get_value(get_last_index(range.end))));
}

void LogBackfiller::set_range_end(const LogTip& end) {
  if (!is_extending_log()) {
    range_end_ = end;
    return trimmer_->get_archive_gaps().set_end(end);
  }
  write_log_start(options_->data_directory, end);
  catalog_->set_log_start(end);
  log_start_ = range_end_ = end;
}

void LogBackfiller::end_attempt(Duration retry_delay) {
  query_.reset();
  download_.reset();
  received_byte_count_ = 0;
  retry_time_ = now_ + retry_delay;
}

void LogBackfiller::abandon_attempt(std::string_view reason) {
  if (std::exchange(reported_failure_, reason) != reason) {
    options_->report_event(fmt::format("fetching older segments will be retried: {}", reason));
  }
  end_attempt(is_pending_ ? retry_interval_.get_delay() : kProbeInterval);
  retry_interval_.double_delay();
}

}  // namespace slotlog::storage
