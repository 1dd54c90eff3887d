#pragma once

#include "consensus/voting.h"

namespace slotlog::consensus {

// Certifies positions of a pair view and writes the certificates to the registers. One round is in
// progress at a time and covers every batch since the last, so signing does not limit throughput.
class SignedPath {
 public:
  SignedPath(Context& context, const Ledger& ledger, const Voting& voting,
             RegisterClient& registers)
      : context_(context), ledger_(ledger), voting_(voting), registers_(registers) {}

  void handle_job(const SignatureJob& job);

  // The rest requires Phase::kActive in a pair view, and messages from the other member.

  void start_view();
  void handle_mark(const CertifyMark& mark);
  void handle_signature(const Certify& certify);
  void handle_certificate(const PositionCertificate& certificate);
  void advance_round();

 private:
  [[nodiscard]] bool is_round_open() const;
  void start_next_job();
  void request_signature(const Position& position);
  void publish_certificate(const PositionCertificate& certificate);
  void repeat_messages();

  Context& context_;
  const Ledger& ledger_;
  const Voting& voting_;
  RegisterClient& registers_;

  std::optional<Position> marked_;
  // Outlives a view, as the job does.
  bool has_job_ = false;
  Certify own_signature_;
  std::optional<Certify> partner_signature_;
  MonotonicTime last_send_time_;
};

}  // namespace slotlog::consensus
