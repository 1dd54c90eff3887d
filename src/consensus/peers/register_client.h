#pragma once

#include <boost/container/static_vector.hpp>

#include "consensus/state/context.h"

namespace slotlog::consensus {

// This replica's requests to the memory nodes, and the answers that count in the current view.
class RegisterClient {
 public:
  using Answers = boost::container::static_vector<const RegisterAnswer*, kMemnodeCount>;

  explicit RegisterClient(Context& context) : context_(context) {}

  // Discards all answers, and every later answer to an earlier request.
  void reset_view();

  void send_read();
  void send_claim(Epoch counter);
  // Writes only the epoch in the context.
  void send_raise() { send_register({context_.epoch}); }
  // Writes the epoch, seal certificate and position certificate in the context.
  void send_write() {
    send_register({context_.epoch, context_.view_record.seal, context_.view_record.certificate});
  }
  void send_vote(const RankedPosition& subject);
  // Sends the write that an answer showed to be necessary, and the periodic reads for
  // is_answering() and list_recent_answers().
  void repair_registers(bool is_committing);

  // Returns a verified seal certificate above the current view, if the answer holds one.
  std::optional<SealCertificate> handle_answer(MemnodeId node, const RegisterAnswer& answer);
  void handle_answer(MemnodeId node, const MatchAnswer& answer);

  // The node's latest answer, unless the node has lost its state since.
  [[nodiscard]] const RegisterAnswer* find_answer(MemnodeId node) const;
  // As find_answer(), if it shows this replica's epoch and seal certificate.
  [[nodiscard]] const RegisterAnswer* find_sealed_answer(MemnodeId node) const;
  // The results of find_answer(), without those of nodes that have stopped answering.
  [[nodiscard]] Answers list_recent_answers() const;
  [[nodiscard]] bool has_quorum_for_last_request() const { return answer_count_ >= 2; }
  // The node has answered one of the last few requests, with its current node epoch and this
  // replica's epoch, so it would count in a view change.
  [[nodiscard]] bool is_answering(MemnodeId node) const;
  [[nodiscard]] bool has_answering_quorum() const;
  // Whether two nodes have answered so within the failure timeout. If not, it sends a read when one
  // is due. is_answering() notices a failure only after seconds.
  [[nodiscard]] bool confirm_quorum();
  // After this time, two nodes held no seal certificate above the current view.
  [[nodiscard]] MonotonicTime get_seal_check_time() const { return seal_check_time_; }
  // Of the faster of the last two reads or writes.
  [[nodiscard]] Duration get_round_trip() const { return std::ranges::min(round_trips_); }

  // The highest valid position certificate in `answer` that ranks above `floor`.
  const PositionCertificate* find_certificate(const RegisterAnswer& answer, Rank floor);
  // False for a register that this call or an earlier one in this view found invalid.
  bool verify_certificate(ReplicaId owner, const PositionCertificate& certificate);

  // The highest position of the current view that two nodes show certified in this replica's
  // register, or that two nodes show matched, each without a higher seal certificate.
  [[nodiscard]] const std::optional<Position>& get_committable() const { return committable_; }

 private:
  // A position of the current view from an answer without a higher seal certificate.
  struct Evidence {
    std::optional<Position> position;
    Epoch node_epoch{};
  };

  // Collects the answers to the requests from `first_counter` on that show no higher seal.
  struct SealCheck {
    std::uint64_t first_counter = 0;
    MonotonicTime start_time;
    PerMemnode<std::optional<Epoch>> node_epochs;
  };

  template <class Request>
  void send_request(const Request& request);
  void send_register(const Register& value);
  RequestId make_request_id();
  void start_register_request();
  bool accept_answer(MemnodeId node, const RequestId& id, const PerMemnode<Epoch>& node_epochs);
  std::optional<SealCertificate> find_higher_seal(const RegisterAnswer& answer);
  void advance_seal_check(MemnodeId node, const RequestId& id);
  void mark_faulty(ReplicaId owner);
  void add_evidence(PerMemnode<Evidence>& kind, MemnodeId node, const RankedPosition& shown);

  Context& context_;
  std::uint64_t request_counter_ = 0;
  std::uint64_t first_counter_of_view_ = 1;
  // The highest epoch of each node that any answer has shown.
  PerMemnode<Epoch> node_epochs_;
  PerMemnode<std::optional<RegisterAnswer>> answers_;
  PerMemnode<MonotonicTime> answer_times_;
  PerReplica<bool> is_faulty_;
  // MonotonicTime::max() while no request is unanswered.
  PerMemnode<MonotonicTime> answer_deadlines_;

  PerMemnode<Evidence> certified_;
  PerMemnode<Evidence> matched_;
  std::optional<Position> committable_;

  std::optional<SealCheck> seal_check_;
  MonotonicTime seal_check_time_;

  std::uint64_t last_register_counter_ = 0;
  MonotonicTime last_register_time_;
  unsigned answer_count_ = 0;
  std::array<Duration, 2> round_trips_{};
  bool needs_write_ = false;
};

}  // namespace slotlog::consensus
