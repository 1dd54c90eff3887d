#pragma once

#include "consensus/log/ledger.h"
#include "consensus/peers/register_client.h"

namespace slotlog::consensus {

// Gives this process an epoch of its own, and decides whether it is intact or recovering.
//
// 1. It claims a counter with its nonce. A node grants each counter once and then refuses to raise
//    the epoch to a lower one, so two grants make the counter this process's epoch.
// 2. Those two answers show every lower epoch in which a process has voted or can still vote. It is
//    intact if none exceeds the epoch of its buffer. It stores the new epoch.
// 3. It raises the epoch on two nodes that hold no higher claim.
//
// These are the two phases of Paxos, and spec/replica_restart.pml checks them. Everything else here
// only chooses which of two overlapping starts continues. See journal/start-claims.md.
class Startup {
 public:
  // Keeps all of `stored` but its table.
  Startup(Context& context, Ledger& ledger, RegisterClient& registers, const StoredState& stored);

  // Takes a verified seal certificate from a register, in place of entering its view.
  void add_seal(const SealCertificate& seal);
  // True once two memory nodes hold the new epoch.
  bool advance_startup();
  // Call for each register answer after the start. Takes a new epoch if one node refuses this one,
  // because a liar or another start has left a higher claim there.
  void maintain_epoch();
  // Two nodes hold the epoch of a later process of this replica.
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }

 private:
  using Answers = RegisterClient::Answers;

  [[nodiscard]] Epoch get_epoch(const RegisterAnswer* answer) const {
    return answer->registers[context_.get_id()].epoch;
  }
  [[nodiscard]] bool shows_later_process(const RegisterAnswer* answer) const;
  // The answers with no epoch above that of the buffer.
  [[nodiscard]] Answers select_current(const Answers& answers) const;
  // The answers that show no later process.
  [[nodiscard]] Answers select_earlier(const Answers& answers) const;
  // The answers whose grants this start waits for.
  [[nodiscard]] Answers select_quorum(const Answers& answers) const;
  // Updates is_superseded().
  Answers collect_answers();
  // Whether `condition` has been true in each call for Settings::max_timeout.
  bool has_persisted(bool condition);
  bool can_claim(const Answers& answers);
  // The lowest counter that all of `answers` can grant or have granted.
  [[nodiscard]] Epoch choose_counter(const Answers& answers) const;
  [[nodiscard]] bool is_granted(const Answers& answers, Epoch counter) const;
  std::string find_damage(const Answers& answers);
  void begin_epoch(Epoch epoch);
  void finish_startup(const Answers& answers);

  Context& context_;
  Ledger& ledger_;
  RegisterClient& registers_;
  std::string damage_;
  Epoch buffer_epoch_;
  // The highest epoch that this process or its files have used.
  Epoch highest_epoch_;
  std::vector<BatchHandle> uncommitted_batches_;
  bool is_raising_ = false;
  bool is_superseded_ = false;
  // Of the last claim.
  Epoch counter_{};
  std::optional<MonotonicTime> condition_time_;
  MonotonicTime last_request_time_;
};

}  // namespace slotlog::consensus
