#include "consensus/peers/register_client.h"

namespace slotlog::consensus {
namespace {

constexpr Duration kEpochCheckInterval = std::chrono::milliseconds(500);
// Waking a memory node can stall the caller, so a committing replica reads rarely.
constexpr Duration kCommittingCheckInterval = std::chrono::seconds(5);
constexpr Duration kAnswerTimeout = 3 * kEpochCheckInterval;
constexpr Duration kMinSealCheckInterval = std::chrono::milliseconds(50);
constexpr Duration kOutageReadInterval = std::chrono::milliseconds(20);

}  // namespace

void RegisterClient::reset_view() {
  first_counter_of_view_ = request_counter_ + 1;
  answers_ = {};
  is_faulty_ = {};
  certified_ = {};
  matched_ = {};
  committable_.reset();
  seal_check_.reset();
  seal_check_time_ = {};
}

RequestId RegisterClient::make_request_id() {
  if (!seal_check_ && context_.get_time() >= seal_check_time_ + kMinSealCheckInterval) {
    seal_check_ = SealCheck{request_counter_ + 1, context_.get_time()};
  }
  return {context_.settings.start_nonce, ++request_counter_};
}

template <class Request>
void RegisterClient::send_request(const Request& request) {
  const ByteSpan bytes = encode_message<MemnodeRequest>(request, context_.message_buffer);
  for (const MemnodeId node : kMemnodeIds) context_.environment.send_to_memnode(node, bytes);
}

void RegisterClient::start_register_request() {
  last_register_counter_ = request_counter_;
  last_register_time_ = context_.get_time();
  answer_count_ = 0;
  for (MonotonicTime& deadline : answer_deadlines_.values) {
    deadline = std::min(deadline, last_register_time_ + kAnswerTimeout);
  }
}

void RegisterClient::send_read() {
  send_request(RegisterRead{make_request_id()});
  start_register_request();
}

void RegisterClient::send_claim(Epoch counter) {
  const MonotonicTime now = context_.clock.get_real_time();
  const Duration age = std::max(now - context_.settings.process_start_time.value_or(now), {});
  send_request(RegisterClaim{make_request_id(), counter, static_cast<std::uint64_t>(age.count())});
  start_register_request();
}

void RegisterClient::send_register(const Register& value) {
  send_request(RegisterWrite{make_request_id(), value,
                             context_.authenticator.get_keyring().get_required_change_count()});
  start_register_request();
  needs_write_ = false;
}

void RegisterClient::send_vote(const RankedPosition& subject) {
  send_request(MatchVote{make_request_id(), context_.epoch, subject});
}

void RegisterClient::repair_registers(bool is_committing) {
  const bool have_all_answered = std::ranges::min(answer_deadlines_.values) == MonotonicTime::max();
  const Duration check_interval =
      is_committing && have_all_answered ? kCommittingCheckInterval : kEpochCheckInterval;
  if (needs_write_ && context_.clock.is_due(last_register_time_ + context_.timeout / 16)) {
    send_write();
  } else if (context_.phase != Phase::kViewChange &&
             context_.clock.is_due(last_register_time_ + check_interval)) {
    send_read();
  }
}

bool RegisterClient::accept_answer(MemnodeId node, const RequestId& id,
                                   const PerMemnode<Epoch>& node_epochs) {
  const std::uint64_t counter = id.counter;
  if (id.nonce != context_.settings.start_nonce || counter < first_counter_of_view_ ||
      counter > request_counter_) {
    return false;
  }
  for (const MemnodeId other : kMemnodeIds) {
    node_epochs_[other] = std::max(node_epochs_[other], node_epochs[other]);
  }
  return node_epochs[node] == node_epochs_[node];
}

std::optional<SealCertificate> RegisterClient::handle_answer(MemnodeId node,
                                                             const RegisterAnswer& answer) {
  if (!accept_answer(node, answer.id, answer.node_epochs)) return std::nullopt;
  const Register& own = answer.registers[context_.get_id()];
  if (own.epoch == context_.epoch) answer_deadlines_[node] = MonotonicTime::max();
  if (auto seal = find_higher_seal(answer)) return seal;
  advance_seal_check(node, answer.id);
  if (own.epoch < context_.epoch) needs_write_ = true;

  const RegisterAnswer* previous = find_answer(node);
  const std::uint64_t counter = answer.id.counter;
  if (previous != nullptr && previous->id.counter >= counter) return std::nullopt;
  answers_[node] = answer;
  answer_times_[node] = context_.get_time();
  if (counter == last_register_counter_ && ++answer_count_ == 2) {
    round_trips_ = {round_trips_[1], context_.get_time() - last_register_time_};
  }
  // The own register is trusted only once this start has raised its epoch, which verifies it.
  if (own.epoch == context_.epoch) add_evidence(certified_, node, own.certificate.subject);
  add_evidence(matched_, node, answer.matched);
  return std::nullopt;
}

void RegisterClient::handle_answer(MemnodeId node, const MatchAnswer& answer) {
  if (!accept_answer(node, answer.id, answer.node_epochs)) return;
  for (const ReplicaId owner : kReplicaIds) {
    if (answer.seal_views[owner] > context_.get_view() && !is_faulty_[owner]) {
      // The answer to a write holds the certificate itself.
      needs_write_ = true;
      return;
    }
  }
  advance_seal_check(node, answer.id);
  add_evidence(matched_, node, answer.matched);
}

void RegisterClient::advance_seal_check(MemnodeId node, const RequestId& id) {
  if (!seal_check_ || id.counter < seal_check_->first_counter) return;
  SealCheck& check = *seal_check_;
  check.node_epochs[node] = node_epochs_[node];
  const auto has_answered = [&](MemnodeId other) {
    return check.node_epochs[other] == node_epochs_[other];
  };
  if (std::ranges::count_if(kMemnodeIds, has_answered) < 2) return;
  seal_check_time_ = check.start_time;
  seal_check_.reset();
}

std::optional<SealCertificate> RegisterClient::find_higher_seal(const RegisterAnswer& answer) {
  std::optional<SealCertificate> highest;
  for (const ReplicaId owner : kReplicaIds) {
    const SealCertificate& seal = answer.registers[owner].seal;
    if (is_faulty_[owner] || seal.view <= (highest ? highest->view : context_.get_view())) continue;
    if (context_.authenticator.verify_seal(seal)) {
      highest = seal;
    } else {
      mark_faulty(owner);
    }
  }
  return highest;
}

void RegisterClient::mark_faulty(ReplicaId owner) {
  is_faulty_[owner] = true;
  if (owner != context_.get_id()) ++context_.counters[owner].invalid_messages;
}

void RegisterClient::add_evidence(PerMemnode<Evidence>& kind, MemnodeId node,
                                  const RankedPosition& shown) {
  if (shown.view != context_.get_view() || is_full_view(shown.view)) return;
  const auto is_current = [&](MemnodeId id) {
    return kind[id].position && kind[id].node_epoch == node_epochs_[id];
  };
  if (is_current(node) && kind[node].position->batch_number >= shown.position.batch_number) return;
  kind[node] = {shown.position, node_epochs_[node]};
  // One view has one chain, so the higher of two positions extends the lower.
  for (const MemnodeId other : kMemnodeIds) {
    if (other == node || !is_current(other)) continue;
    const Position& lower =
        std::ranges::min(shown.position, *kind[other].position, {}, &Position::batch_number);
    if (!committable_ || committable_->batch_number < lower.batch_number) committable_ = lower;
  }
}

bool RegisterClient::is_answering(MemnodeId node) const {
  return context_.get_time() < answer_deadlines_[node];
}

bool RegisterClient::has_answering_quorum() const {
  const auto has_answered = [this](MemnodeId node) { return is_answering(node); };
  return std::ranges::count_if(kMemnodeIds, has_answered) >= 2;
}

bool RegisterClient::confirm_quorum() {
  const MonotonicTime now = context_.get_time();
  const auto has_answered = [&](MemnodeId node) {
    const RegisterAnswer* answer = find_answer(node);
    return answer != nullptr && answer->registers[context_.get_id()].epoch == context_.epoch &&
           now - answer_times_[node] <= context_.failure_timeout;
  };
  if (std::ranges::count_if(kMemnodeIds, has_answered) >= 2) return true;
  const Duration interval = has_answering_quorum() ? context_.timeout / 4 : kOutageReadInterval;
  if (context_.clock.is_due(last_register_time_ + interval)) send_read();
  return false;
}

const RegisterAnswer* RegisterClient::find_answer(MemnodeId node) const {
  const std::optional<RegisterAnswer>& answer = answers_[node];
  return answer && answer->node_epochs[node] == node_epochs_[node] ? &*answer : nullptr;
}

RegisterClient::Answers RegisterClient::list_recent_answers() const {
  Answers answers;
  for (const MemnodeId node : kMemnodeIds) {
    const RegisterAnswer* answer = find_answer(node);
    if (answer != nullptr && context_.get_time() < answer_times_[node] + kAnswerTimeout) {
      answers.push_back(answer);
    }
  }
  return answers;
}

const RegisterAnswer* RegisterClient::find_sealed_answer(MemnodeId node) const {
  const RegisterAnswer* answer = find_answer(node);
  if (answer == nullptr) return nullptr;
  const Register& own = answer->registers[context_.get_id()];
  return own.epoch == context_.epoch && own.seal.view == context_.get_view() ? answer : nullptr;
}

bool RegisterClient::verify_certificate(ReplicaId owner, const PositionCertificate& certificate) {
  if (!is_faulty_[owner] && !context_.authenticator.verify_certificate(certificate)) {
    mark_faulty(owner);
  }
  return !is_faulty_[owner];
}

const PositionCertificate* RegisterClient::find_certificate(const RegisterAnswer& answer,
                                                            Rank floor) {
  const PositionCertificate* highest = nullptr;
  for (const ReplicaId owner : kReplicaIds) {
    const PositionCertificate& certificate = answer.registers[owner].certificate;
    if (get_rank(certificate.subject) > floor && verify_certificate(owner, certificate)) {
      highest = &certificate;
      floor = get_rank(certificate.subject);
    }
  }
  return highest;
}

}  // namespace slotlog::consensus
