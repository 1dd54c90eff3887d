#include "consensus/signed_path.h"

namespace slotlog::consensus {

void SignedPath::start_view() {
  marked_.reset();
  partner_signature_.reset();
  own_signature_ = {};
  publish_certificate(context_.view_record.certificate);
}

bool SignedPath::is_round_open() const {
  return get_rank(own_signature_.subject) > get_rank(context_.view_record.certificate.subject);
}

void SignedPath::handle_mark(const CertifyMark& mark) {
  if (!context_.is_leader() && mark.subject.view == context_.get_view()) {
    marked_ = mark.subject.position;
  }
}

void SignedPath::handle_signature(const Certify& certify) {
  if (get_rank(certify.subject) > get_rank(context_.view_record.certificate.subject)) {
    partner_signature_ = certify;
  }
}

void SignedPath::handle_certificate(const PositionCertificate& certificate) {
  if (is_round_open() && certificate.subject == own_signature_.subject &&
      context_.verify_from(context_.get_partner(), [&] {
        return context_.authenticator.verify_certificate(certificate);
      })) {
    publish_certificate(certificate);
  }
}

void SignedPath::advance_round() {
  if (!has_job_) start_next_job();
  repeat_messages();
}

void SignedPath::start_next_job() {
  const ReplicaId partner = context_.get_partner();
  const std::uint64_t signed_number = context_.view_record.highest_signed.position.batch_number;
  if (is_round_open() && partner_signature_ &&
      partner_signature_->subject == own_signature_.subject && context_.may_verify(partner)) {
    has_job_ = true;
    context_.environment.request_signature_job({.subject = own_signature_.subject,
                                                .is_verification = true,
                                                .signer = partner,
                                                .signature = partner_signature_->signature});
    partner_signature_.reset();
  } else if (context_.is_leader()) {
    if (is_round_open() || voting_.get_voted().batch_number <= signed_number) return;
    context_.send_message(partner, CertifyMark{{context_.get_view(), voting_.get_voted()}});
    request_signature(voting_.get_voted());
  } else if (marked_ && marked_->batch_number > signed_number && voting_.has_voted_for(*marked_)) {
    request_signature(*marked_);
  }
}

void SignedPath::request_signature(const Position& position) {
  const RankedPosition subject{context_.get_view(), position};
  context_.record_signing(subject);
  has_job_ = true;
  context_.environment.request_signature_job({.subject = subject});
}

void SignedPath::handle_job(const SignatureJob& job) {
  has_job_ = false;
  if (context_.phase != Phase::kActive || job.subject.view != context_.get_view()) return;
  if (!job.is_verification) {
    own_signature_ = {job.subject, job.signature};
    context_.send_message(context_.get_partner(), own_signature_);
    last_send_time_ = context_.get_time();
  } else if (!job.is_valid) {
    context_.report_invalid(job.signer);
  } else if (is_round_open() && job.subject == own_signature_.subject) {
    PositionCertificate certificate{job.subject};
    certificate.signatures[context_.get_id()] = own_signature_.signature;
    certificate.signatures[job.signer] = job.signature;
    publish_certificate(certificate);
  }
}

void SignedPath::publish_certificate(const PositionCertificate& certificate) {
  context_.save_certificate(certificate);
  registers_.send_write();
  context_.send_message(get_non_member(context_.get_view()), certificate);
  last_send_time_ = context_.get_time();
}

void SignedPath::repeat_messages() {
  const bool is_uncommitted = context_.view_record.certificate.subject.position.batch_number >
                              ledger_.get_committed().batch_number;
  if (!is_round_open() && !is_uncommitted) return;
  if (!context_.clock.fire_timer(last_send_time_, context_.timeout / 3)) return;
  if (is_uncommitted) registers_.send_write();
  if (!is_round_open()) return;
  if (context_.is_leader()) {
    context_.send_message(context_.get_partner(), CertifyMark{own_signature_.subject});
  }
  context_.send_message(context_.get_partner(), own_signature_);
}

}  // namespace slotlog::consensus
