#include "consensus/catch_up.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxStoredBytesPerPass = 256 * 1024;
// Covers a read from the source's disk.
constexpr Duration kMinResponseTimeout = 20ms;
// Bounds the share of the ordering thread that one peer's requests can take.
constexpr Duration kServeInterval = 100us;

}  // namespace

CatchUp::CatchUp(Context& context, Ledger& ledger, const FailureDetector& detector)
    : context_(context), ledger_(ledger), detector_(detector), source_(context, detector) {
  std::memcpy(&request_id_, context.settings.start_nonce.data(), sizeof(request_id_));
}

// In a pair view the other member has the data, and a stalling non-member must not hold the fetch.
void CatchUp::reset_view() {
  required_.reset();
  if (context_.phase == Phase::kViewChange && !is_member(context_.get_view(), source_.get_peer())) {
    switch_source(/*has_failed=*/false);
  }
}

bool CatchUp::has_unconfirmed_batches() const {
  return !staged_.empty() && staged_.get_tip().position.batch_number > trusted_number_;
}

// A required position lets batches be stored, but only a commit frees their space in the store.
bool CatchUp::has_unproved_batches() const {
  return !staged_.empty() && staged_.get_tip().position.batch_number > proved_number_;
}

void CatchUp::advance_fetch() {
  if (!staged_.empty()) {
    // This may pass staged batches, so it precedes their removal.
    if (checkpoint_) ledger_.commit_position(*checkpoint_);
    drop_obsolete_batches();
    apply_evidence();
    store_batches();
  }
  const std::optional<Position> target = choose_target();
  if (request_) {
    if (detector_.is_silent(source_.get_peer()) ||
        context_.clock.is_due(request_->start_time + 2 * context_.timeout + kMinResponseTimeout)) {
      finish_request(/*is_answered=*/false);
    }
  } else if (target) {
    send_request(*target);
  }
  if (has_unproved_batches() && context_.clock.fire_timer(last_query_time_, context_.timeout)) {
    query_evidence();
  }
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

void CatchUp::send_request(const Position& target) {
  if (detector_.is_silent(source_.get_peer())) {
    if (!source_.has_alternative()) return;
    switch_source(/*has_failed=*/false);
  }
  if (staged_.empty()) {
    staged_.reset_base(ledger_.get_tree().get_root());
    proved_number_ = trusted_number_ = 0;
  }
  const std::uint64_t first = staged_.get_tip().position.batch_number + 1;
  if (first > target.batch_number) return;
  const std::size_t byte_limit = has_unconfirmed_batches() ? context_.settings.max_staged_bytes
                                                           : 2 * source_.get_request_budget();
  if (staged_.get_byte_count() >= byte_limit) {
    // A correct source has a checkpoint certificate within this many bytes.
    if (trusted_number_ <= staged_.get_base().position.batch_number &&
        context_.clock.is_due(last_response_time_ + 4 * context_.timeout + kMinResponseTimeout)) {
      switch_source(/*has_failed=*/true);
    }
    return;
  }
  request_ = Request{context_.get_time()};
  context_.send_message(source_.get_peer(),
                        FetchRequest{++request_id_, first, target,
                                     static_cast<std::uint32_t>(source_.get_request_budget())});
}

void CatchUp::handle_response(ReplicaId source, const FetchResponse& response,
                              std::span<const Digest> order_digests) {
  if (!request_ || source != source_.get_peer() || response.request_id != request_id_) return;
  last_response_time_ = context_.get_time();
  ByteSpan remaining = response.records;
  if (const auto first = read_batch_record(remaining)) {
    const std::uint64_t tip_number = staged_.get_tip().position.batch_number;
    // A repeated response is harmless; after a lost one the request starts again.
    if (first->header.position.batch_number <= tip_number) return;
    if (first->header.position.batch_number > tip_number + 1)
      return finish_request(/*is_answered=*/true);
  }
  const std::uint64_t first_number = staged_.get_tip().position.batch_number + 1;
  const bool follows_committed =
      staged_.empty() || staged_.find_batch(first_number - 1)->is_committed;
  request_->byte_count += response.records.size();
  if (request_->byte_count > kMaxFetchBytes + kMaxBatchRecordSize ||
      !staged_.append_records(response.records, order_digests, response.is_committed)) {
    // An uncommitted branch may have been abandoned since it was fetched.
    if (follows_committed && response.is_committed) context_.report_invalid(source);
    return switch_source(/*has_failed=*/true);
  }
  for (std::uint64_t number = staged_.get_tip().position.batch_number; number >= first_number;
       --number) {
    const Position& position = staged_.find_batch(number)->batch.record.header.position;
    if (!ledger_.has_report(source_.get_other_peer(), position)) continue;
    handle_position(source_.get_other_peer(), position);
    break;
  }
  if (response.is_last) finish_request(/*is_answered=*/true);
}

void CatchUp::finish_request(bool is_answered) {
  const Request request = *std::exchange(request_, std::nullopt);
  source_.add_request(request.byte_count, context_.get_time() - request.start_time);
  last_query_time_ = {};
  if (request.byte_count == 0 && is_answered) {
    start_time_ = context_.get_time() + context_.timeout / 16;
  }
  if (request.byte_count == 0 ? source_.has_alternative() : source_.is_other_peer_faster()) {
    switch_source(/*has_failed=*/false);
  }
}

void CatchUp::switch_source(bool has_failed) {
  staged_.discard_above(trusted_number_);
  request_.reset();
  source_.switch_peer(has_failed);
}

void CatchUp::query_evidence() {
  const ReplicaId other = source_.get_other_peer();
  const std::uint64_t tip_number = staged_.get_tip().position.batch_number;
  if (ledger_.get_highest_report(other).batch_number > tip_number) {
    context_.send_message(other, PositionQuery{tip_number});
  }
  if (!checkpoint_) {
    const std::uint64_t floor = std::max(proved_number_, ledger_.get_committed().batch_number);
    context_.send_message(source_.get_peer(), CheckpointQuery{floor});
  }
}

bool CatchUp::confirm_position(const Position& position) {
  const StagedBatches::Batch* staged = staged_.find_batch(position.batch_number);
  if (staged == nullptr) return false;
  if (staged->batch.record.header.position == position) return true;
  if (position.batch_number > trusted_number_) switch_source(/*has_failed=*/true);
  return false;
}

void CatchUp::handle_position(ReplicaId source, const Position& position) {
  if (source == source_.get_peer() || position.batch_number <= proved_number_) return;
  const StagedBatches::Batch* staged = staged_.find_batch(position.batch_number);
  if (staged == nullptr || !staged->is_committed) return;
  // A mismatch does not tell which peer lies; a certificate or a required position will.
  if (staged->batch.record.header.position == position) {
    proved_number_ = position.batch_number;
    trusted_number_ = std::max(trusted_number_, proved_number_);
  }
}

void CatchUp::handle_checkpoint(ReplicaId source, const CheckpointCertificate& certificate) {
  const Position& position = certificate.checkpoint.position;
  if (source == source_.get_peer() && !checkpoint_ && has_unproved_batches() &&
      position.batch_number > std::max(proved_number_, ledger_.get_committed().batch_number) &&
      context_.verify_from(
          source, [&] { return context_.authenticator.verify_certificate(certificate); })) {
    checkpoint_ = position;
  }
}

void CatchUp::apply_evidence() {
  handle_position(source_.get_other_peer(), ledger_.get_highest_report(source_.get_other_peer()));
  if (checkpoint_ && confirm_position(*checkpoint_)) {
    proved_number_ = std::max(proved_number_, checkpoint_->batch_number);
    trusted_number_ = std::max(trusted_number_, proved_number_);
  }
  if (checkpoint_ &&
      checkpoint_->batch_number <= std::max(proved_number_, ledger_.get_committed().batch_number)) {
    checkpoint_.reset();
    last_query_time_ = {};
  }
  if (required_ && confirm_position(*required_)) {
    trusted_number_ = std::max(trusted_number_, required_->batch_number);
  }
}

// Drops what other paths have committed, and everything if the chain left the tree.
void CatchUp::drop_obsolete_batches() {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  while (!staged_.empty() && staged_.get_base().position.batch_number < committed) {
    staged_.pop_front();
  }
  if (ledger_.get_tree().contains(staged_.get_base().position)) return;
  staged_.reset_base(ledger_.get_tree().get_root());
  proved_number_ = trusted_number_ = 0;
  request_.reset();
}

void CatchUp::store_batches() {
  const Position& base = staged_.get_base().position;
  if (base.batch_number <= proved_number_) ledger_.commit_position(base);
  for (std::size_t byte_count = 0; !staged_.empty();) {
    const DigestedBatch& batch = staged_.get_front().batch;
    const Position position = batch.record.header.position;
    if (position.batch_number > trusted_number_) return;
    if (byte_count >= kMaxStoredBytesPerPass) return context_.clock.request_pass();
    if (!ledger_.append_batch(staged_.get_base().position, batch)) {
      // Every stored batch conflicts with a proved successor of the committed position.
      const bool keeps_pinned = position.batch_number > proved_number_;
      ledger_.get_tree().discard_branches(staged_.get_base().position, keeps_pinned);
      return context_.clock.request_pass_at(context_.get_time() + context_.timeout / 8);
    }
    byte_count += batch.record.bytes.size();
    staged_.pop_front();
    if (position.batch_number <= proved_number_) {
      ledger_.commit_position(position);
      // The fetch itself made this progress, so the next request need not wait.
      stalled_number_ = position.batch_number;
    }
  }
  context_.clock.request_pass();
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
