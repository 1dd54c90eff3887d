#include "consensus/agreement/pair_commit.h"

#include "base/assertion.h"

namespace slotlog::consensus {
namespace {

constexpr Duration kMinQueryInterval = std::chrono::microseconds(10);

}  // namespace

void PairCommit::reset_view() {
  committable_.reset();
  certificates_ = {};
  awaited_number_ = 0;
}

void PairCommit::handle_certificate(ReplicaId source, const PositionCertificate& certificate) {
  // Stays fixed until it is written, so that a fetch can reach it.
  std::optional<PositionCertificate>& kept = certificates_[source];
  if (certificate.subject.view == context_.get_view() &&
      (!kept || kept->subject.position.batch_number <= ledger_.get_committed().batch_number ||
       ledger_.get_tree().contains(certificate.subject.position))) {
    kept = certificate;
  }
}

void PairCommit::advance_commit() {
  SLOTLOG_ASSERT(!is_full_view(context_.get_view()));
  if (committable_ && ledger_.commit_position(*committable_)) committable_.reset();
  if (const std::optional<Position>& newest = registers_.get_committable()) {
    if (!ledger_.commit_position(*newest) && !committable_) committable_ = newest;
  }
  if (committable_) catch_up_.require_position(*committable_);
  if (context_.phase == Phase::kNonMember && is_report_unconfirmed()) query_memnodes();
}

// A false report counts as missing, so the test is whether a reported batch stays uncommitted.
bool PairCommit::is_report_unconfirmed() {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  const std::uint64_t reported =
      std::max(ledger_.get_highest_report(context_.peers[0]).batch_number,
               ledger_.get_highest_report(context_.peers[1]).batch_number);
  if (committed >= awaited_number_) {
    awaited_number_ = reported;
    wait_time_ = context_.get_time();
  }
  if (reported <= committed) return false;
  if (context_.clock.is_due(wait_time_ + context_.timeout / 16)) {
    assistance_end_time_ = context_.get_time() + 2 * context_.timeout;
  }
  return context_.get_time() < assistance_end_time_;
}

void PairCommit::query_memnodes() {
  const std::uint64_t committed = ledger_.get_committed().batch_number;
  if (committed != queried_number_) query_interval_.reset_delay();
  const Duration floor =
      registers_.has_quorum_for_last_request() ? kMinQueryInterval : context_.timeout / 4;
  const Duration interval = std::max(query_interval_.get_delay(), floor);
  if (committable_ || !context_.clock.fire_timer(last_query_time_, interval)) return;
  queried_number_ = committed;
  query_interval_.set_delay(2 * interval);
  // On the unsigned path too, because a liar need not vote for the start position.
  for (const ReplicaId peer : context_.peers) store_certificate(peer);
  if (context_.view_record.certificate.subject.position.batch_number > committed) {
    registers_.send_write();
  } else if (context_.settings.pair_path == PairPath::kUnsigned) {
    registers_.send_read();
  }
}

void PairCommit::store_certificate(ReplicaId source) {
  std::optional<PositionCertificate>& certificate = certificates_[source];
  if (!certificate) return;
  const Position& position = certificate->subject.position;
  if (position.batch_number <= ledger_.get_committed().batch_number ||
      get_rank(certificate->subject) <= get_rank(context_.view_record.certificate.subject)) {
    return certificate.reset();
  }
  if (verified_certificate_ != *certificate && !context_.verify_from(source, [&] {
        return context_.authenticator.verify_certificate(*certificate);
      })) {
    return certificate.reset();
  }
  verified_certificate_ = *certificate;
  if (!ledger_.get_tree().contains(position)) return catch_up_.require_position(position);
  ledger_.get_tree().pin_path(position);
  context_.save_certificate(*certificate);
}

}  // namespace slotlog::consensus
