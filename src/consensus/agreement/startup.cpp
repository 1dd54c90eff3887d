#include "consensus/agreement/startup.h"

#include <fmt/format.h>

#include <cstring>

namespace slotlog::consensus {
namespace {

// Within this time, a running replacement writes its epoch to a node that lacks it.
constexpr Duration kDisagreementTimeout = std::chrono::seconds(1);

// An intact replica and its replacement draw from different halves of the range.
Epoch choose_epoch(Epoch range_base, const Context& context) {
  constexpr std::uint64_t kHalfSize = kEpochRangeSize / 2;
  std::uint64_t random_bits = 0;
  std::memcpy(&random_bits, context.settings.start_nonce.data(), sizeof(random_bits));
  const std::uint64_t half_base = get_value(range_base) + (context.is_recovering ? kHalfSize : 0);
  return Epoch{half_base + 1 + random_bits % (kHalfSize - 1)};
}

}  // namespace

Startup::Startup(Context& context, Ledger& ledger, RegisterClient& registers,
                 const StoredState& stored)
    : context_(context),
      ledger_(ledger),
      registers_(registers),
      damage_(stored.damage),
      disk_epoch_(stored.disk_epoch),
      buffer_epoch_(stored.buffer_epoch),
      known_epoch_(context.settings.process_epoch) {
  if (!damage_.empty()) {
    context_.is_recovering = true;
    return;
  }
  uncommitted_batches_ = stored.uncommitted_batches;
  stored_seal_ = stored.view_record.seal;
  context_.view_record = stored.view_record;
  context_.vote_record = stored.vote_record;
}

void Startup::add_seal(const SealCertificate& seal) {
  context_.view_record.seal = seal;
  // The answer that held the seal was not kept.
  last_request_time_ = {};
}

Startup::Answers Startup::collect_answers() const {
  Answers answers;
  for (const MemnodeId node : kMemnodeIds) {
    if (const RegisterAnswer* answer = registers_.find_answer(node)) answers.push_back(answer);
  }
  return answers;
}

bool Startup::advance_startup() {
  const Answers answers = collect_answers();
  Epoch read_epoch{};
  for (const RegisterAnswer* answer : answers) {
    read_epoch = std::max(read_epoch, answer->registers[context_.get_id()].epoch);
  }
  if (!known_epoch_ && answers.size() >= 2) known_epoch_ = compute_known_epoch(answers);
  if (step_ == Step::kChecking) {
    handle_unknown_epoch(answers, read_epoch);
  } else if (!is_superseded() && known_epoch_ && read_epoch > known_epoch_) {
    begin_epoch_check(read_epoch);
  }
  if (is_superseded()) return false;
  if (step_ == Step::kRaising && is_epoch_raised(answers)) {
    if (context_.epoch == get_range_base(context_.epoch)) {
      // Two nodes hold the base, so a later start with other files takes a higher range.
      begin_epoch(answers, read_epoch, choose_epoch(context_.epoch, context_));
    } else if (damage_.empty() && !find_damage(answers, read_epoch).empty()) {
      // Stores the recovering mark.
      begin_epoch(answers, read_epoch, context_.epoch);
    } else {
      finish_startup(answers);
      return true;
    }
  } else if (step_ == Step::kReading && answers.size() >= 2) {
    complete_previous_raise(answers, read_epoch);
  }
  if (step_ != Step::kChecking) handle_conflicts(collect_answers());
  if (is_superseded()) return false;
  if (context_.clock.fire_timer(last_request_time_, context_.timeout / 4)) send_request();
  return false;
}

bool Startup::is_epoch_raised(const Answers& answers) const {
  return std::ranges::count_if(answers, [&](const RegisterAnswer* answer) {
           const Register& own = answer->registers[context_.get_id()];
           return own.epoch >= context_.epoch &&
                  (own.seal.view >= stored_seal_.view || !damage_.empty());
         }) >= 2;
}

Epoch Startup::get_stored_epoch() const {
  const Epoch next_base = get_next_range_base(buffer_epoch_);
  return get_range_base(disk_epoch_) == next_base ? next_base
                                                  : std::min(disk_epoch_, buffer_epoch_);
}

std::ptrdiff_t Startup::count_conflicts(const Answers& answers) const {
  return std::ranges::count_if(answers, [&](const RegisterAnswer* answer) {
    const Epoch epoch = answer->registers[context_.get_id()].epoch;
    return expected_epoch_ < epoch && epoch < context_.epoch;
  });
}

// After one conflict, the third node decides. A recovering replica may take the next range instead.
void Startup::handle_conflicts(const Answers& answers) {
  const std::ptrdiff_t conflict_count = count_conflicts(answers);
  const bool could_write = std::exchange(can_write_, std::ssize(answers) - conflict_count >= 2);
  if (can_write_ && !could_write) last_request_time_ = {};
  if (can_write_ || conflict_count == 0) return;
  if (conflict_count >= 2) {
    damage_ = fmt::format("another process raised its register before it confirmed epoch {}",
                          get_value(context_.epoch));
    context_.is_recovering = true;
    context_.store.begin_epoch(std::max(disk_epoch_, buffer_epoch_), /*is_recovering=*/true);
    const bool is_own_raise = step_ == Step::kRaising || context_.settings.process_epoch;
    step_ = is_own_raise ? Step::kSuperseded : Step::kReading;
  } else if (context_.is_recovering && has_disagreement_timed_out()) {
    step_ = Step::kReading;
  }
}

bool Startup::has_disagreement_timed_out() {
  const MonotonicTime now = context_.get_time();
  disagreement_time_ = disagreement_time_.value_or(now);
  return now - *disagreement_time_ > kDisagreementTimeout;
}

void Startup::set_target_epoch(Epoch epoch) {
  if (epoch > std::exchange(context_.epoch, epoch)) last_request_time_ = {};
  const Epoch base = get_range_base(epoch);
  if (epoch == base) {
    expected_epoch_ = damage_.empty() ? buffer_epoch_ : epoch;
  } else {
    // The first range holds the consecutive epochs of releases up to 0.3.0.
    expected_epoch_ = base == Epoch{} ? epoch : base;
  }
}

// A predecessor's writes may still arrive. None exceeds the base that follows the highest range in
// which any two nodes were when this process started.
Epoch Startup::compute_known_epoch(const Answers& answers) const {
  Epoch known_epoch = std::max(disk_epoch_, buffer_epoch_);
  for (const RegisterAnswer* answer : answers) {
    const Epoch epoch = answer->registers[context_.get_id()].epoch;
    const bool is_recent = (answer->id.counter & kRecentRangeFlag) != 0;
    known_epoch =
        std::max(known_epoch, is_recent ? get_range_base(epoch) : get_next_range_base(epoch));
  }
  return known_epoch;
}

// The other nodes may have answered before the raise reached them, so all are read again.
void Startup::begin_epoch_check(Epoch unknown_epoch) {
  step_ = Step::kChecking;
  unknown_epoch_ = unknown_epoch;
  disagreement_time_.reset();
  registers_.reset_view();
  last_request_time_ = {};
}

// On one node alone, the epoch is that of a liar or of a simultaneous start. Only answers from both
// other nodes distinguish that from a replacement's raise. A recovering replica has no votes
// that could be outdated, so it continues as a new process if the third node stays silent.
void Startup::handle_unknown_epoch(const Answers& answers, Epoch read_epoch) {
  const auto node_count = std::ranges::count_if(answers, [&](const RegisterAnswer* answer) {
    return answer->registers[context_.get_id()].epoch > known_epoch_;
  });
  if (node_count < 2 && std::ssize(answers) - node_count < 2 &&
      (answers.size() < 2 || !context_.is_recovering || !has_disagreement_timed_out())) {
    return;
  }
  step_ = node_count >= 2 ? Step::kSuperseded : Step::kReading;
  known_epoch_ = std::max(unknown_epoch_, read_epoch);
}

// A start of a release up to 0.3.0, whose epochs are in the first range, writes the seal that it
// has read before it stores it.
void Startup::adopt_unstored_seal(const Answers& answers) {
  if (!damage_.empty() || get_range_base(buffer_epoch_) != Epoch{}) return;
  // Once the base is stored, the seal must already be where every replacement reads it.
  const std::ptrdiff_t min_node_count = disk_epoch_ == buffer_epoch_ ? 1 : 2;
  for (const RegisterAnswer* answer : answers) {
    const Register& own = answer->registers[context_.get_id()];
    const auto holds_seal = [&](const RegisterAnswer* other) {
      const Register& stored = other->registers[context_.get_id()];
      return stored.epoch <= buffer_epoch_ && stored.seal == own.seal;
    };
    if (own.seal.view > stored_seal_.view &&
        std::ranges::count_if(answers, holds_seal) >= min_node_count &&
        context_.authenticator.verify_seal(own.seal)) {
      stored_seal_ = own.seal;
      has_unstored_seal_ = true;
    }
  }
}

// A range begins only when two nodes are in its predecessor. Otherwise interrupted starts could
// leave an epoch on one node that exceeds the one a successor without their disk chooses, and that
// node would refuse the successor forever.
void Startup::complete_previous_raise(const Answers& answers, Epoch read_epoch) {
  adopt_unstored_seal(answers);
  damage_ = find_damage(answers, std::max(read_epoch, unknown_epoch_));
  if (damage_.empty()) {
    if (has_unstored_seal_ && disk_epoch_ == get_next_range_base(buffer_epoch_)) {
      return begin_epoch(answers, read_epoch, disk_epoch_);
    }
    set_target_epoch(get_stored_epoch());
    if (!is_epoch_raised(answers)) return;
    const Epoch base = get_next_range_base(buffer_epoch_);
    const Epoch epoch = context_.epoch < base ? base : choose_epoch(base, context_);
    return begin_epoch(answers, read_epoch, std::max(disk_epoch_, epoch));
  }
  const Epoch previous =
      get_range_base(std::max({read_epoch, unknown_epoch_, std::min(disk_epoch_, buffer_epoch_)}));
  set_target_epoch(previous);
  if (!is_epoch_raised(answers)) return;
  const Epoch lowest = std::max({disk_epoch_, buffer_epoch_, get_next_range_base(previous)});
  begin_epoch(answers, read_epoch,
              lowest == get_range_base(lowest) ? lowest : get_next_range_base(lowest));
}

void Startup::send_request() {
  if (const auto start_time = context_.settings.process_start_time; start_time && !known_epoch_) {
    registers_.send_first_read(std::max(context_.clock.get_real_time() - *start_time, Duration{}));
  } else if (!can_write_ || step_ == Step::kChecking) {
    registers_.send_read();
  } else {
    registers_.send_conditional_write(expected_epoch_, stored_seal_);
  }
}

std::string Startup::find_damage(const Answers& answers, Epoch read_epoch) {
  if (!damage_.empty()) return damage_;
  if (disk_epoch_ < buffer_epoch_ ||
      get_range_base(disk_epoch_) > get_next_range_base(buffer_epoch_)) {
    return fmt::format("its state is of epoch {}, and its buffer is of epoch {}",
                       get_value(disk_epoch_), get_value(buffer_epoch_));
  }
  if (get_stored_epoch() < read_epoch) {
    return fmt::format("its state is of epoch {}, and its register is of epoch {}",
                       get_value(get_stored_epoch()), get_value(read_epoch));
  }
  for (const RegisterAnswer* answer : answers) {
    const SealCertificate& seal = answer->registers[context_.get_id()].seal;
    if (seal.view > stored_seal_.view && context_.authenticator.verify_seal(seal)) {
      return fmt::format("its state is of view {}, and its register is of view {}",
                         get_value(stored_seal_.view), get_value(seal.view));
    }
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

void Startup::begin_epoch(const Answers& answers, Epoch read_epoch, Epoch epoch) {
  damage_ = find_damage(answers, read_epoch);
  context_.is_recovering = !damage_.empty();
  context_.store.begin_epoch(epoch, context_.is_recovering);
  if (std::exchange(has_unstored_seal_, false)) {
    ViewRecord record = context_.view_record;
    record.seal = stored_seal_;
    context_.store.save_view_record(record);
  }
  known_epoch_ = disk_epoch_ = epoch;
  buffer_epoch_ = select_buffer_epoch(buffer_epoch_, epoch, context_.is_recovering);
  set_target_epoch(epoch);
  step_ = Step::kRaising;
  disagreement_time_.reset();
  // The store may have blocked for any time.
  registers_.reset_view();
  last_request_time_ = {};
}

void Startup::finish_startup(const Answers& answers) {
  context_.store.confirm_epoch(context_.epoch);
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
