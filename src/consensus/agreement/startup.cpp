#include "consensus/agreement/startup.h"

#include <fmt/format.h>

#include <functional>

namespace slotlog::consensus {
namespace {

template <class Predicate>
RegisterClient::Answers remove_answers(RegisterClient::Answers answers,
                                       const Predicate& predicate) {
  answers.erase(std::remove_if(answers.begin(), answers.end(), predicate), answers.end());
  return answers;
}

}  // namespace

Startup::Startup(Context& context, Ledger& ledger, RegisterClient& registers,
                 const StoredState& stored)
    : context_(context),
      ledger_(ledger),
      registers_(registers),
      damage_(stored.damage),
      buffer_epoch_(stored.buffer_epoch) {
  context_.epoch = context.settings.process_epoch.value_or(Epoch{});
  highest_epoch_ = std::max({stored.disk_epoch, stored.buffer_epoch, context_.epoch});
  if (!damage_.empty()) {
    context_.is_recovering = true;
    return;
  }
  uncommitted_batches_ = stored.uncommitted_batches;
  context_.view_record = stored.view_record;
  context_.vote_record = stored.vote_record;
}

void Startup::add_seal(const SealCertificate& seal) {
  context_.view_record.seal = seal;
  // The answer that held the seal was not kept.
  last_request_time_ = {};
}

bool Startup::advance_startup() {
  const Answers answers = collect_answers();
  if (is_superseded_) return false;
  if (is_raising_) {
    const auto is_raised = [&](const RegisterAnswer* answer) {
      return get_epoch(answer) == context_.epoch && answer->claim.counter == context_.epoch;
    };
    if (std::ranges::count_if(answers, is_raised) >= 2) {
      finish_startup(answers);
      return true;
    }
    // The process with the higher claim gets the time to finish, or both could retry forever.
    const auto is_overtaken = [&](const RegisterAnswer* answer) {
      return answer->claim.counter > context_.epoch;
    };
    if (has_persisted(std::ranges::any_of(answers, is_overtaken))) {
      is_raising_ = false;
      condition_time_.reset();
    }
  } else {
    const Epoch counter = can_claim(answers) ? choose_counter(answers) : Epoch{};
    if (std::exchange(counter_, counter) != counter) last_request_time_ = {};
    if (is_granted(select_quorum(answers), counter)) {
      if (!context_.is_recovering) damage_ = find_damage(answers);
      context_.is_recovering = !damage_.empty();
      begin_epoch(counter);
      is_raising_ = true;
    }
  }
  if (context_.clock.fire_timer(last_request_time_, context_.timeout / 4)) {
    is_raising_ ? registers_.send_raise() : registers_.send_claim(counter_);
  }
  return false;
}

// The delay lets a replacement finish its raise. The ordering thread blocks for one disk write.
void Startup::maintain_epoch() {
  const Answers answers = collect_answers();
  const Answers current = select_current(answers);
  const bool is_refused = std::ranges::any_of(answers, [&](const RegisterAnswer* answer) {
    return get_epoch(answer) != context_.epoch && answer->claim.counter > context_.epoch;
  });
  if (!has_persisted(is_refused) || current.size() < 2 || !context_.store.has_headroom()) return;
  const Epoch counter = choose_counter(answers);
  if (is_granted(current, counter)) {
    begin_epoch(counter);
    context_.environment.report_event(fmt::format(
        "took epoch {}, because a memory node refused the last one", get_value(counter)));
    registers_.send_write();
  } else if (context_.get_time() >= last_request_time_ + context_.timeout) {
    last_request_time_ = context_.get_time();
    registers_.send_claim(counter);
  }
}

// Once this process has had an epoch, no clock is needed: a higher one was claimed after it.
bool Startup::shows_later_process(const RegisterAnswer* answer) const {
  return get_epoch(answer) > highest_epoch_ &&
         (context_.epoch != Epoch{} || answer->has_younger_owner);
}

Startup::Answers Startup::select_current(const Answers& answers) const {
  return remove_answers(answers,
                        [&](const auto* answer) { return get_epoch(answer) > buffer_epoch_; });
}

Startup::Answers Startup::select_earlier(const Answers& answers) const {
  return remove_answers(answers, [&](const auto* answer) { return shows_later_process(answer); });
}

// Any two grants would be safe for a recovering start. An intact one needs two current answers.
Startup::Answers Startup::select_quorum(const Answers& answers) const {
  Answers current = select_current(answers);
  if (!context_.is_recovering && current.size() >= 2) return current;
  const Answers earlier = select_earlier(answers);
  return earlier.size() >= 2 ? earlier : answers;
}

Startup::Answers Startup::collect_answers() {
  Answers answers = registers_.list_recent_answers();
  if (answers.size() - select_earlier(answers).size() >= 2) is_superseded_ = true;
  return answers;
}

bool Startup::has_persisted(bool condition) {
  condition_time_ =
      condition ? condition_time_.value_or(context_.get_time()) : std::optional<MonotonicTime>();
  return condition_time_ && context_.get_time() >= *condition_time_ + context_.settings.max_timeout;
}

// An epoch on one node alone may be that of a liar or of an interrupted start, so the third node
// decides between two different answers. Without that node the replica continues as recovering,
// unless it is intact and would fence a later process.
bool Startup::can_claim(const Answers& answers) {
  const std::size_t earlier_count = select_earlier(answers).size();
  const std::size_t current_count = context_.is_recovering ? 0 : select_current(answers).size();
  const bool has_majority = current_count >= 2 || earlier_count - current_count >= 2;
  const bool has_timed_out = has_persisted(!has_majority && answers.size() >= 2);
  return has_majority || answers.size() == kMemnodeCount ||
         (has_timed_out && (earlier_count == answers.size() || context_.is_recovering));
}

Epoch Startup::choose_counter(const Answers& answers) const {
  std::uint64_t counter = get_value(highest_epoch_) + 1;
  for (const RegisterAnswer* answer : answers) {
    const bool is_own = answer->claim.nonce == context_.settings.start_nonce;
    counter = std::max(counter, get_value(answer->claim.counter) + (is_own ? 0 : 1));
  }
  return Epoch{counter};
}

bool Startup::is_granted(const Answers& answers, Epoch counter) const {
  return std::ranges::count(answers, Claim{counter, context_.settings.start_nonce},
                            &RegisterAnswer::claim) >= 2;
}

std::string Startup::find_damage(const Answers& answers) {
  if (select_current(answers).size() < 2) {
    const auto get_key = std::bind_front(&Startup::get_epoch, this);
    return fmt::format("its state is of epoch {}, and its register is of epoch {}",
                       get_value(buffer_epoch_),
                       get_value(get_epoch(std::ranges::max(answers, {}, get_key))));
  }
  for (const RegisterAnswer* answer : answers) {
    for (const ReplicaId owner : kReplicaIds) {
      const PositionCertificate& certificate = answer->registers[owner].certificate;
      if (is_member(certificate.subject.view, context_.get_id()) &&
          get_rank(certificate.subject) > get_rank(context_.view_record.highest_signed) &&
          registers_.verify_certificate(owner, certificate)) {
        return fmt::format("it has no record of its signature for batch {} in view {}",
                           certificate.subject.position.batch_number,
                           get_value(certificate.subject.view));
      }
    }
  }
  return {};
}

void Startup::begin_epoch(Epoch epoch) {
  context_.store.begin_epoch(epoch, context_.is_recovering);
  context_.epoch = highest_epoch_ = buffer_epoch_ = epoch;
  condition_time_.reset();
  last_request_time_ = {};
}

void Startup::finish_startup(const Answers& answers) {
  condition_time_.reset();
  if (context_.is_recovering) {
    context_.environment.report_event(fmt::format("recovering, because {}", damage_));
    context_.vote_record = {};
    context_.store.save_vote_record(context_.vote_record);
  }
  for (const BatchHandle handle : uncommitted_batches_) {
    if (context_.is_recovering) {
      context_.store.discard_batch(handle);
    } else {
      ledger_.get_tree().restore_node(handle);
    }
  }
  for (const RegisterAnswer* answer : answers) {
    const PositionCertificate& own = answer->registers[context_.get_id()].certificate;
    if (get_rank(own.subject) > get_rank(context_.view_record.certificate.subject) &&
        context_.authenticator.verify_certificate(own)) {
      context_.view_record.certificate = own;
    }
  }
  context_.store.save_view_record(context_.view_record);
}

}  // namespace slotlog::consensus
