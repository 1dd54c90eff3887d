#include "consensus/catch_up/catch_up.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

// Each query costs the other peer a search of its disk.
constexpr std::size_t kQueriesPerStagingLimit = 16;
// A change of the source discards the batches without evidence, so a slow fetch queries by time.
constexpr Duration kMaxQueryDelay = 500ms;
// Bounds the share of the ordering thread that one peer's requests can take.
constexpr Duration kServeInterval = 100us;

// `order_digests` is the result of verify_record_chain(), which covers all records but the first.
bool continues_chain(ByteSpan records, std::span<const Digest> order_digests,
                     const LogTip& parent) {
  if (records.empty()) return true;
  const auto first = read_batch_record(records);
  return first && !order_digests.empty() &&
         verify_digested_batch({*first, order_digests.first(first->header.order_count)}, parent);
}

}  // namespace

// In a pair view the other member has the data, and a stalling non-member must not hold the fetch.
void CatchUp::reset_view() {
  required_.reset();
  if (context_.phase == Phase::kViewChange && !is_member(context_.get_view(), source_.get_peer())) {
    switch_source(/*has_failed=*/false);
  }
}

void CatchUp::advance_fetch() {
  if (!fetched_.get_staged().empty()) {
    // This may pass staged batches, so it precedes their removal.
    if (!anchors_.empty()) ledger_.commit_position(anchors_.front());
    if (!fetched_.follow_ledger()) source_.cancel_requests();
    apply_evidence();
    const std::uint64_t committed = ledger_.get_committed().batch_number;
    fetched_.store_batches();
    // The fetch itself made this progress, so the next request need not wait.
    if (stalled_number_ == committed) stalled_number_ = ledger_.get_committed().batch_number;
    if (!fetched_.has_unstored_batches() && !source_.has_request()) fetched_.discard_all();
  }
  const std::optional<Position> target = choose_target();
  if (source_.has_timed_out()) finish_request(/*is_answered=*/false);
  if (target && source_.can_send_request()) send_request(*target);
  if (fetched_.has_unproved_batches()) query_evidence();
}

std::optional<Position> CatchUp::choose_target() {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (required_ &&
      (required_->batch_number <= committed || ledger_.get_tree().contains(*required_))) {
    required_.reset();
  }
  const Position& reported =
      std::ranges::min(ledger_.get_highest_report(context_.peers[0]),
                       ledger_.get_highest_report(context_.peers[1]), {}, &Position::batch_number);
  if (!required_ && reported.batch_number <= committed) {
    start_time_.reset();
    evidence_timeout_.reset_delay();
    return std::nullopt;
  }
  // A replica that follows the proposals is only briefly behind the reports.
  if (!start_time_ || committed != stalled_number_) {
    stalled_number_ = committed;
    const bool is_urgent = context_.phase == Phase::kViewChange;
    start_time_ = context_.get_time() + (is_urgent ? Duration{} : context_.timeout / 16);
  }
  if (!context_.clock.is_due(*start_time_)) return std::nullopt;
  return required_ && required_->batch_number >= reported.batch_number ? *required_ : reported;
}

LogTip CatchUp::get_received_tip() {
  return get_scan() ? get_scan()->get_tip() : fetched_.get_staged().get_tip();
}

void CatchUp::send_request(const Position& target) {
  if (source_.is_silent()) {
    if (!source_.has_alternative()) return;
    switch_source(/*has_failed=*/false);
  }
  if (!source_.has_request()) {
    drop_obsolete_scans();
    if (fetched_.get_staged().empty()) fetched_.discard_all();
  }
  if (get_scan()) return source_.send_request(get_next_batch_number(), get_scan()->get_target());
  if (get_next_batch_number() > target.batch_number) return;
  if (fetched_.get_staged().get_byte_count() < context_.settings.max_staged_bytes) {
    source_.send_request(get_next_batch_number(), target);
  } else if (!source_.has_request() && !fetched_.can_store_batch() &&
             context_.clock.is_due(last_response_time_ + 4 * context_.timeout +
                                   evidence_timeout_.get_delay())) {
    handle_full_staging();
  }
}

// No trusted position confirms the staged batches: the source lies, or no second replica signed its
// checkpoints. The other peer is tried before the scan, which fetches everything twice.
void CatchUp::handle_full_staging() {
  evidence_timeout_.double_delay();
  if (required_ || !anchors_.empty()) {
    get_scan().emplace(context_.settings, ledger_.get_tip(), ledger_.get_log_size(),
                       anchors_.empty() ? *required_ : anchors_.front());
  }
  switch_source(/*has_failed=*/true);
}

void CatchUp::drop_obsolete_scans() {
  for (std::optional<ChainScan>& scan : scans_.values) {
    if (scan && scan->is_obsolete(ledger_.get_committed(), ledger_.get_log_size())) {
      scan.reset();
    }
  }
}

void CatchUp::handle_response(ReplicaId source, const FetchResponse& response,
                              std::span<const Digest> order_digests) {
  if (!source_.is_expected(source, response)) return;
  last_response_time_ = context_.get_time();
  ByteSpan remaining = response.records;
  if (const auto first = read_batch_record(remaining)) {
    // A repeated response is harmless; after a lost one the request starts again.
    if (first->header.position.batch_number < get_next_batch_number()) return;
    if (first->header.position.batch_number > get_next_batch_number()) {
      return finish_request(/*is_answered=*/true);
    }
  }
  if (!source_.add_response(response) || !add_records(response, order_digests)) {
    get_scan().reset();
    return switch_source(/*has_failed=*/true);
  }
  if (response.is_last && source_.has_request()) finish_request(/*is_answered=*/true);
}

bool CatchUp::add_records(const FetchResponse& response, std::span<const Digest> order_digests) {
  if (order_digests.empty() && verify_record_chain(response.records, order_digests_)) {
    order_digests = order_digests_;
  }
  if (!continues_chain(response.records, order_digests, get_received_tip())) {
    // An uncommitted branch may have been abandoned since it was fetched.
    const StagedBatches::Batch* parent =
        fetched_.get_staged().find_batch(fetched_.get_tip_number());
    if (!get_scan() && response.is_committed &&
        (parent == nullptr || parent->committer == source_.get_peer())) {
      context_.report_invalid(source_.get_peer());
    }
    return false;
  }
  if (get_scan()) return scan_records(response.records, order_digests);
  stage_records(response, order_digests);
  return true;
}

bool CatchUp::scan_records(ByteSpan records, std::span<const Digest> order_digests) {
  std::optional<ChainScan>& scan = get_scan();
  const bool is_valid = visit_batches(records, order_digests, [&](const DigestedBatch& batch) {
    return scan->append_batch(batch);
  });
  if (!is_valid) return false;
  if (scan->is_complete()) anchors_ = scan->list_committed_positions();
  // An empty response may mean that the peer has abandoned the branch of an outdated target.
  const bool is_abandoned = records.empty() && anchors_.empty() && required_ != scan->get_target();
  if (scan->is_complete() || is_abandoned) {
    scan.reset();
    source_.cancel_requests();
  }
  return true;
}

void CatchUp::stage_records(const FetchResponse& response, std::span<const Digest> order_digests) {
  const StagedBatches& staged = fetched_.get_staged();
  const std::uint64_t parent_number = fetched_.get_tip_number();
  fetched_.append_records(source_.get_peer(), response, order_digests);
  if (unqueried_byte_count_ == 0) query_deadline_ = context_.get_time() + kMaxQueryDelay;
  unqueried_byte_count_ += response.records.size();
  for (std::uint64_t number = fetched_.get_tip_number(); number > parent_number; --number) {
    if (!ledger_.has_report(source_.get_other_peer(), staged.get_position(number))) continue;
    fetched_.add_confirmation(source_.get_other_peer(), staged.get_position(number));
    break;
  }
}

void CatchUp::finish_request(bool is_answered) {
  const bool is_empty = source_.finish_request(is_answered);
  if (!is_empty) restart_queries();
  if (is_empty && is_answered) start_time_ = context_.get_time() + context_.timeout / 16;
  if (is_empty ? source_.has_alternative() : source_.is_other_peer_faster()) {
    switch_source(/*has_failed=*/false);
  }
}

void CatchUp::switch_source(bool has_failed) {
  fetched_.discard_untrusted();
  source_.switch_peer(has_failed);
}

void CatchUp::restart_queries() {
  last_query_time_ = {};
  query_interval_.reset_delay();
}

void CatchUp::query_evidence() {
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
    context_.send_message(source_.get_peer(), CheckpointQuery{fetched_.get_proved_number()});
  }
}

void CatchUp::handle_position(ReplicaId source, const Position& position) {
  fetched_.add_confirmation(source, position);
}

void CatchUp::handle_checkpoint(ReplicaId source, const CheckpointCertificate& certificate) {
  const Position& position = certificate.checkpoint.position;
  if (source == source_.get_peer() && anchors_.empty() && fetched_.has_unproved_batches() &&
      position.batch_number > fetched_.get_proved_number() && context_.verify_from(source, [&] {
        return context_.authenticator.verify_certificate(certificate);
      })) {
    anchors_.push_back(position);
  }
}

void CatchUp::apply_evidence() {
  const ReplicaId other = source_.get_other_peer();
  fetched_.add_confirmation(other, ledger_.get_highest_report(other));
  for (; !anchors_.empty(); anchors_.pop_front()) {
    if (!fetched_.add_committed_position(anchors_.front())) {
      return switch_source(/*has_failed=*/true);
    }
    if (anchors_.front().batch_number > fetched_.get_proved_number()) break;
    restart_queries();
  }
  if (required_ && !fetched_.add_voted_position(*required_)) switch_source(/*has_failed=*/true);
}

void CatchUp::serve_uncommitted(ReplicaId requester, const FetchRequest& request) {
  ByteVector records;
  if (context_.get_time() >= next_serve_times_[requester]) {
    next_serve_times_[requester] = context_.get_time() + kServeInterval;
    std::vector<const BatchTree::Node*> path;
    ledger_.get_tree().collect_path(request.target, path);
    for (const BatchTree::Node* node : path) {
      if (node->tip.position.batch_number < request.first_batch_number) continue;
      const ByteSpan record = context_.store.get_batch(node->handle).record.bytes;
      if (records.size() + record.size() > kMaxBatchRecordSize) break;
      records.insert(records.end(), record.begin(), record.end());
    }
  }
  context_.send_message(requester, FetchResponse{request.request_id, false, true, records});
}

}  // namespace slotlog::consensus
