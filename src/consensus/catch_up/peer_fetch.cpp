#include "consensus/catch_up/peer_fetch.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

// Each query costs the other peer a search of its disk.
constexpr std::size_t kQueriesPerStagingLimit = 16;
// Batches that reach the target without evidence may be of a branch that the peer has abandoned.
// They are kept through view changes, which withdraw the evidence and may lower the target.
constexpr Duration kMinStagingLifetime = 1s;

// `digests` is the result of verify_record_chain(), which covers all records but the first.
bool continues_chain(ByteSpan records, std::span<const Digest> digests, const LogTip& parent) {
  if (records.empty()) return true;
  const auto first = read_batch_record(records);
  return first && !digests.empty() &&
         verify_digested_batch({*first, digests.first(count_digests(first->header))}, parent);
}

}  // namespace

void PeerFetch::follow_ledger() {
  if (has_staged_batches() && !fetched_.follow_ledger()) source_.abandon_requests();
}

std::size_t PeerFetch::store_batches() {
  if (!has_staged_batches()) return 0;
  // This may pass staged batches, so it precedes their removal.
  if (!anchors_.empty()) ledger_.commit_position(anchors_.front());
  follow_ledger();
  apply_evidence();
  const std::size_t byte_count = fetched_.store_batches();
  if (!fetched_.has_unstored_batches() && !source_.has_request()) fetched_.discard_all();
  return byte_count;
}

void PeerFetch::advance_requests(const std::optional<Position>& target) {
  if (wait_start_time_) progress_.wait_duration += context_.get_time() - *wait_start_time_;
  wait_start_time_.reset();
  if (source_.has_timed_out()) finish_request(/*is_answered=*/false);
  if (target && request_batches(*target)) wait_start_time_ = context_.get_time();
  if (has_staged_batches() && fetched_.has_unproved_batches()) query_evidence();
}

void PeerFetch::finish_round() {
  evidence_timeout_.reset_delay();
  progress_.wait_duration = retry_delay_ = {};
  wait_start_time_.reset();
}

LogTip PeerFetch::get_received_tip() const {
  return scan_ ? scan_->get_tip() : fetched_.get_staged().get_tip();
}

bool PeerFetch::request_batches(const Position& target) {
  if (!source_.has_request()) {
    if (scan_ && scan_->is_obsolete(ledger_.get_committed(), ledger_.get_log_size())) scan_.reset();
    if (!has_staged_batches()) fetched_.discard_all();
  }
  if (source_.is_silent() || !source_.can_send_request() ||
      !context_.clock.is_due(last_response_time_ + retry_delay_)) {
    return true;
  }
  const bool is_staging_full =
      fetched_.get_staged().get_byte_count() >= context_.settings.max_staged_bytes;
  if (scan_) {
    source_.send_request(get_next_batch_number(), scan_->get_target());
  } else if (get_next_batch_number() <= target.batch_number && !is_staging_full) {
    source_.send_request(get_next_batch_number(), target);
  } else if (!source_.has_request() && !fetched_.can_store_batch()) {
    await_evidence(is_staging_full);
  }
  return source_.has_request();
}

// No trusted position confirms the staged batches: the peer lies, or no second replica signed its
// checkpoints.
void PeerFetch::await_evidence(bool is_staging_full) {
  const Duration min_timeout = is_staging_full ? 4 * context_.timeout : kMinStagingLifetime;
  if (!context_.clock.is_due(last_response_time_ + min_timeout + evidence_timeout_.get_delay())) {
    return;
  }
  evidence_timeout_.double_delay();
  if (is_staging_full && (required_ || !anchors_.empty())) {
    scan_.emplace(context_.settings, ledger_.get_tip(), ledger_.get_log_size(),
                  anchors_.empty() ? *required_ : anchors_.front());
  }
  restart_fetch();
}

void PeerFetch::restart_fetch() {
  fetched_.discard_unproved();
  source_.cancel_requests();
  context_.clock.request_pass();
}

void PeerFetch::handle_response(const FetchResponse& response, std::span<const Digest> digests) {
  if (!source_.is_expected(response)) return source_.skip_response(response);
  last_response_time_ = context_.get_time();
  const bool is_needed = !source_.is_abandoned();
  ByteSpan remaining = response.records;
  if (const auto first = read_batch_record(remaining); first && is_needed) {
    // A repeated response is harmless; after a lost one the request starts again.
    if (first->header.position.batch_number < get_next_batch_number()) return;
    if (first->header.position.batch_number > get_next_batch_number()) {
      return finish_request(/*is_answered=*/true);
    }
  }
  if (!source_.add_response(response) || (is_needed && !add_records(response, digests))) {
    scan_.reset();
    return restart_fetch();
  }
  if (response.is_last && source_.has_request()) finish_request(/*is_answered=*/true);
}

bool PeerFetch::add_records(const FetchResponse& response, std::span<const Digest> digests) {
  if (digests.empty() && verify_record_chain(response.records, digests_)) {
    digests = digests_;
  }
  if (!continues_chain(response.records, digests, get_received_tip())) {
    // An uncommitted branch may have been abandoned since it was fetched.
    const StagedBatches::Batch* parent =
        fetched_.get_staged().find_batch(fetched_.get_tip_number());
    if (!scan_ && response.is_committed &&
        (parent == nullptr || parent->committer == source_.get_peer())) {
      context_.report_invalid(source_.get_peer());
    }
    return false;
  }
  progress_.byte_count += response.records.size();
  if (scan_) return scan_records(response.records, digests);
  stage_records(response, digests);
  return true;
}

bool PeerFetch::scan_records(ByteSpan records, std::span<const Digest> digests) {
  const bool is_valid = visit_batches(records, digests, [&](const DigestedBatch& batch) {
    ++progress_.batch_count;
    return scan_->append_batch(batch);
  });
  if (!is_valid) return false;
  if (scan_->is_complete()) anchors_ = scan_->list_committed_positions();
  // An empty response may mean that the peer has abandoned the branch of an outdated target.
  const bool is_abandoned = records.empty() && anchors_.empty() && required_ != scan_->get_target();
  if (scan_->is_complete() || is_abandoned) {
    scan_.reset();
    source_.cancel_requests();
  }
  return true;
}

void PeerFetch::stage_records(const FetchResponse& response, std::span<const Digest> digests) {
  const StagedBatches& staged = fetched_.get_staged();
  const std::uint64_t parent_number = fetched_.get_tip_number();
  fetched_.append_records(source_.get_peer(), response, digests);
  progress_.batch_count += fetched_.get_tip_number() - parent_number;
  if (unqueried_byte_count_ == 0) query_deadline_ = context_.get_time() + kMaxQueryDelay;
  unqueried_byte_count_ += response.records.size();
  for (std::uint64_t number = fetched_.get_tip_number(); number > parent_number; --number) {
    if (!ledger_.has_report(source_.get_other_peer(), staged.get_position(number))) continue;
    fetched_.add_confirmation(source_.get_other_peer(), staged.get_position(number));
    break;
  }
}

void PeerFetch::finish_request(bool is_answered) {
  if (!source_.finish_request(is_answered)) {
    retry_delay_ = {};
    restart_queries();
  } else if (is_answered) {
    retry_delay_ = std::clamp(2 * retry_delay_, context_.timeout / 16, context_.timeout);
  }
}

void PeerFetch::restart_queries() {
  last_query_time_ = {};
  query_interval_.reset_delay();
}

void PeerFetch::query_evidence() {
  const std::size_t interval_bytes = context_.settings.max_staged_bytes / kQueriesPerStagingLimit;
  const bool is_query_due = unqueried_byte_count_ >= interval_bytes ||
                            (unqueried_byte_count_ > 0 && context_.clock.is_due(query_deadline_));
  if (source_.is_streaming() && !is_query_due) return;
  const Duration interval = std::max(context_.timeout, query_interval_.get_delay());
  if (!context_.clock.fire_timer(last_query_time_, interval)) return;
  if (unqueried_byte_count_ == 0) query_interval_.set_delay(2 * interval);
  unqueried_byte_count_ = 0;
  const ReplicaId other = source_.get_other_peer();
  if (ledger_.get_highest_report(other).batch_number > fetched_.get_tip_number()) {
    context_.send_message(other, PositionQuery{fetched_.get_tip_number()});
  }
  if (anchors_.empty()) {
    context_.send_message(source_.get_peer(), CheckpointQuery{get_checkpoint_cursor()});
  }
}

void PeerFetch::handle_checkpoint(const CheckpointCertificate& certificate) {
  const Position& position = certificate.checkpoint.position;
  if (!anchors_.empty() || !fetched_.has_unproved_batches() ||
      position.batch_number <= get_checkpoint_cursor() || !context_.verify_from(get_peer(), [&] {
        return context_.authenticator.verify_certificate(certificate);
      })) {
    return;
  }
  if (context_.authenticator.verify_with_current_keys(certificate)) {
    return anchors_.push_back(position);
  }
  // A later checkpoint proves the same batches through the chain.
  skipped_checkpoint_number_ = position.batch_number;
  context_.send_message(get_peer(), CheckpointQuery{skipped_checkpoint_number_});
}

void PeerFetch::apply_evidence() {
  const ReplicaId other = source_.get_other_peer();
  fetched_.add_confirmation(other, ledger_.get_highest_report(other));
  for (; !anchors_.empty(); anchors_.pop_front()) {
    if (!fetched_.add_committed_position(anchors_.front())) {
      return restart_fetch();
    }
    if (anchors_.front().batch_number > fetched_.get_proved_number()) break;
    restart_queries();
  }
  if (required_ && !fetched_.add_voted_position(*required_)) restart_fetch();
}

}  // namespace slotlog::consensus
