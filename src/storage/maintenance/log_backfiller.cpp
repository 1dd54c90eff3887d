#include "storage/maintenance/log_backfiller.h"

#include <fmt/format.h>

#include "storage/format/state_files.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_reader.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

// A RepairRequest with this first batch number asks for the start of a range that ends with its
// last batch. The response holds that LogTip, or nothing if the sender has trimmed the batch.
// Release 0.3.0 accepts the request too, and answers with nothing.
constexpr std::uint64_t kRangeQuery = 0;
// Holds a segment of the default size.
constexpr std::uint64_t kMaxRangeBytes = 320 * kFrameSize;
constexpr std::uint32_t kMaxUnansweredCount = 4;
constexpr Duration kProgressTimeout = std::chrono::seconds(30);
constexpr Duration kProbeInterval = std::chrono::seconds(5);

// The log before the segment that holds `batch_number`, or before a frame of it if the range would
// exceed kMaxRangeBytes. Nothing if the batch is damaged or not written yet.
std::optional<LogTip> find_range_begin(const SegmentCatalog& catalog, std::uint64_t batch_number) {
  SegmentReader reader;
  reader.open_segment(catalog.get_path(catalog.find_segment({batch_number})));
  const auto block = reader.find_block({batch_number}).block;
  if (!block) return std::nullopt;
  const std::uint64_t end = get_frame_end(block->header.offset);
  const auto header = reader.read_header(end - std::min(end, kMaxRangeBytes));
  return header ? std::optional(header->parent) : std::nullopt;
}

// Nothing if the answer is unknown. The peer then asks again.
std::optional<ByteVector> make_range_answer(const SegmentCatalog& catalog,
                                            std::uint64_t batch_number) {
  ByteVector answer;
  if (catalog.is_trimmed({batch_number})) return answer;
  try {
    const auto begin = find_range_begin(catalog, batch_number);
    if (!begin) return std::nullopt;
    append_value(answer, *begin);
    return answer;
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

}  // namespace

LogBackfiller::LogBackfiller(const Options& options, SegmentCatalog& catalog, LogTrimmer& trimmer,
                             const DiskMonitor& disk)
    : options_(&options),
      catalog_(&catalog),
      trimmer_(&trimmer),
      disk_(&disk),
      local_catalog_(options.data_directory),
      log_start_(catalog.get_log_start()),
      peer_(list_peers(options.owner.replica).front()) {
  local_catalog_.set_log_start({});
  for (const SegmentId id : list_segments(options.data_directory)) local_catalog_.add_segment(id);
}

bool LogBackfiller::is_advancing(MonotonicTime now) const {
  return is_pending_ && is_extending_log() && now < progress_time_ + kProgressTimeout;
}

// An engine that starts after its replica may need entries that the replica has trimmed.
void LogBackfiller::restart_for_new_limit(MonotonicTime now) {
  const LogIndex limit = trimmer_->get_limit();
  const LogTip start = catalog_->get_log_start();
  if (std::exchange(limit_, limit) == limit || get_last_index(start) <= limit) return;
  log_start_ = start;
  if (!is_pending_) resume_backfill(now);
  if (is_extending_log()) return;
  end_attempt();
  lacks_older_batches_ = {};
  range_end_ = start;
}

void LogBackfiller::resume_backfill(MonotonicTime now) {
  lacks_older_batches_ = {};
  progress_time_ = now;
  is_probe_outstanding_ = false;
  is_pending_ = true;
}

void LogBackfiller::suspend_backfill() {
  is_pending_ = false;
  probe_time_ = now_;
  end_attempt();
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

// A peer may return, or get older entries through its own backfill, a restore or an upgrade.
void LogBackfiller::probe_peers(const Send& send) try {
  if (now_ < probe_time_ + kProbeInterval) return;
  probe_time_ = now_;
  select_probed_gap();
  const auto end = find_range_end();
  is_probe_outstanding_ = end.has_value();
  if (!end) return;
  range_end_ = *end;
  const RepairRequest request{kRangeQuery, range_end_.position.batch_number};
  for (const ReplicaId peer : list_peers(options_->owner.replica)) {
    send(peer, encode_message<PeerMessage>(request, message_buffer_));
  }
} catch (const std::system_error&) {
  // The next probe reads the disk again.
}

void LogBackfiller::poll_backfill(MonotonicTime now, const Send& send) {
  now_ = now;
  restart_for_new_limit(now);
  if (!is_pending_) return probe_peers(send);
  // A gap in the archive may be permanent, so a silent peer must not keep it pending.
  if (!is_extending_log() && (!trimmer_->get_archive_gaps().is_unfilled_end(range_end_) ||
                              now >= progress_time_ + kProgressTimeout)) {
    return suspend_backfill();
  }
  if (attempt_start_time_ && !is_local_only() &&
      now > *attempt_start_time_ + attempt_timeout_.get_delay()) {
    attempt_timeout_.double_delay();
    return abandon_attempt("the transfer timed out");
  }
  if (now < retry_time_) return;
  try {
    if (unanswered_count_ == kMaxUnansweredCount) return handle_unanswered_request(send);
    if (rewrite_ && is_local_only()) return copy_local_records(send);
    attempt_start_time_ ? send_request(send) : start_attempt(send);
  } catch (const std::system_error& error) {
    abandon_attempt(error.what());
  }
}

void LogBackfiller::start_attempt(const Send& send) {
  const auto end = find_range_end();
  if (!end) return suspend_backfill();
  range_end_ = *end;
  const auto local_begin = is_local_only()
                               ? find_range_begin(local_catalog_, range_end_.position.batch_number)
                               : std::nullopt;
  if (!local_begin) is_local_fallback_ = false;
  if (is_local_only() && !local_begin) return suspend_backfill();
  if (is_extending_log()) {
    // After the correction in append_records(), a repair must first rewrite the header.
    const SegmentId first = make_segment_id(range_end_);
    if (read_segment_parent(catalog_->get_path(first), first).value_or(range_end_) != range_end_) {
      retry_time_ = now_ + retry_interval_.get_delay();
      return catalog_->mark_damaged(first);
    }
  } else if (trimmer_->exceeds_hold_limit(now_)) {
    // archive_command takes the oldest segment first, so more would keep it from the log's own.
    retry_time_ = now_ + retry_interval_.get_delay();
    progress_time_ = now_;
    return;
  }
  attempt_start_time_ = now_;
  local_begin ? start_rewrite(*local_begin, send) : send_request(send);
}

bool LogBackfiller::is_local_only() const {
  return is_local_fallback_ || std::ranges::count(lacks_older_batches_.values, true) == 2;
}

// kFrameSize bounds the time of one call.
void LogBackfiller::copy_local_records(const Send& send) {
  const std::uint64_t end_byte_count = received_byte_count_ + kFrameSize;
  for (const LogTip end = range_end_;
       rewrite_ && range_end_ == end && received_byte_count_ < end_byte_count;) {
    append_records({}, send);
  }
}

// A peer names no range if that part of its segment is damaged.
void LogBackfiller::handle_unanswered_request(const Send& send) {
  const auto begin =
      rewrite_ ? std::nullopt : find_range_begin(local_catalog_, range_end_.position.batch_number);
  if (!begin) return abandon_attempt("it does not answer");
  start_rewrite(*begin, send);
}

void LogBackfiller::send_request(const Send& send) {
  if (is_local_only()) return;
  ++unanswered_count_;
  retry_time_ = now_ + retry_interval_.get_delay();
  const RepairRequest request{rewrite_ ? rewrite_->get_next_batch_number() : kRangeQuery,
                              range_end_.position.batch_number};
  send(peer_, encode_message<PeerMessage>(request, message_buffer_));
}

bool LogBackfiller::handle_message(ReplicaId source, const PeerMessage& message, const Send& send) {
  if (const auto* request = std::get_if<RepairRequest>(&message);
      request != nullptr && request->first_batch_number == kRangeQuery) {
    if (const auto answer = make_range_answer(*catalog_, request->last_batch_number)) {
      send(source,
           encode_message<PeerMessage>(RepairResponse{kRangeQuery, *answer}, message_buffer_));
    }
    return true;
  }
  const auto* response = std::get_if<RepairResponse>(&message);
  if (response == nullptr || !catalog_->is_trimmed({response->first_batch_number})) return false;
  if (attempt_start_time_ && !is_local_only() && source == peer_) {
    handle_response(*response, send);
  } else if (is_probe_outstanding_ && response->first_batch_number == kRangeQuery &&
             decode_range_begin(response->records)) {
    resume_backfill(now_);
    peer_ = source;
  }
  return true;
}

void LogBackfiller::handle_response(const RepairResponse& response, const Send& send) {
  try {
    if (!rewrite_ && response.first_batch_number == kRangeQuery) {
      handle_range(response.records, send);
    } else if (rewrite_ && response.first_batch_number == rewrite_->get_next_batch_number()) {
      append_records(response.records, send);
    }
  } catch (const std::system_error& error) {
    abandon_attempt(error.what());
  }
}

void LogBackfiller::handle_range(ByteSpan encoded_begin, const Send& send) {
  lacks_older_batches_[peer_] = encoded_begin.empty();
  if (encoded_begin.empty()) {
    end_attempt();
    return start_attempt(send);
  }
  if (const auto begin = decode_range_begin(encoded_begin)) start_rewrite(*begin, send);
}

// A late answer about the previous range names `range_end_`.
std::optional<LogTip> LogBackfiller::decode_range_begin(ByteSpan encoded_begin) const {
  const auto begin = decode_value<LogTip>(encoded_begin);
  if (!begin || begin->position.batch_number >= range_end_.position.batch_number ||
      (begin->position.batch_number == 0 && *begin != LogTip{})) {
    return std::nullopt;
  }
  return begin;
}

void LogBackfiller::start_rewrite(const LogTip& begin, const Send& send) {
  rewrite_.emplace(options_->owner.cluster, *catalog_, RepairRange{begin, range_end_},
                   "backfill.tmp");
  unanswered_count_ = 0;
  send_request(send);
}

void LogBackfiller::append_records(ByteSpan records, const Send& send) {
  if (records.empty()) {
    records = local_cursor_.find_records({.batch_number = rewrite_->get_next_batch_number()});
  }
  received_byte_count_ += records.size();
  if (records.empty()) return abandon_attempt("it lacks the batches that it named");
  if (received_byte_count_ > kMaxRangeBytes) return abandon_attempt("its range is too large");
  // New orders need the remaining space more than old ones do.
  if (!disk_->get_space().has_headroom(options_->segment_bytes + options_->disk_reserve_bytes)) {
    return abandon_attempt("this replica's disk is almost full");
  }
  if (!rewrite_->append_records(records)) {
    // The chain after a start proves all of it but the timestamp, which a faulty peer can falsify.
    const auto start = rewrite_->get_corrected_end();
    if (!start) return abandon_attempt("the batches do not end at the log's start");
    set_range_end(*start);
    // This peer's range is proved, so it keeps its turn. The other could falsify the start again.
    const ReplicaId peer = peer_;
    end_attempt();
    peer_ = peer;
    return;
  }
  unanswered_count_ = 0;
  progress_time_ = now_;
  if (!rewrite_->is_complete()) return send_request(send);
  add_segment();
  attempt_timeout_.set_delay(4 * (now_ - *attempt_start_time_));
  retry_interval_.reset_delay();
  end_attempt();
  start_attempt(send);
}

// Until the start is written, a restart ignores the new file.
void LogBackfiller::add_segment() {
  const auto [begin, end] = rewrite_->get_range();
  // This replica may have archived another segment under the same name.
  clear_original_log(options_->data_directory);
  trimmer_->convert_archive_record();
  trimmer_->invalidate_segments(make_segment_id(begin));
  rewrite_->replace_segments();
  // The catalog does not list the files that an installation left before the start.
  for (const SegmentId id : list_segments(options_->data_directory)) {
    if (make_segment_id(begin) < id && id < make_segment_id(end)) {
      remove_file_durably(catalog_->get_path(id));
    }
  }
  set_range_end(begin);
  options_->report_event(fmt::format("fetched the older indexes {} to {} from replica {}",
                                     get_value(begin.next_index), get_value(get_last_index(end)),
                                     get_value(is_local_only() ? options_->owner.replica : peer_)));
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

void LogBackfiller::end_attempt() {
  attempt_start_time_.reset();
  rewrite_.reset();
  local_cursor_.release_segment();
  received_byte_count_ = unanswered_count_ = 0;
  if (!is_local_fallback_) peer_ = get_third_replica(options_->owner.replica, peer_);
}

void LogBackfiller::abandon_attempt(std::string_view reason) {
  if (is_local_only()) {
    options_->report_event(
        fmt::format("stopped reusing this replica's older segments: {}", reason));
    if (!is_local_fallback_) return suspend_backfill();
    failed_fallback_end_ = range_end_;
    end_attempt();
    is_local_fallback_ = false;
    return;
  }
  if (std::exchange(reported_failures_[peer_], reason) != reason) {
    options_->report_event(fmt::format(
        "fetching older segments from replica {} will be retried: {}", get_value(peer_), reason));
  }
  end_attempt();
  is_local_fallback_ = failed_fallback_end_ != range_end_;
  retry_time_ = now_ + retry_interval_.get_delay();
  retry_interval_.double_delay();
}

}  // namespace slotlog::storage
