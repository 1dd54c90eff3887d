#pragma once

#include "consensus/log/ledger.h"
#include "consensus/peers/register_client.h"

namespace slotlog::consensus {

// Decides whether a starting replica is intact or recovering, and raises its epoch.
//
// An intact replica moves from its last epoch to the next base, and from there to a random epoch.
// Each step begins only when two nodes hold the previous one, and replaces no epoch between the
// two. So it fails if another process has confirmed an epoch, whenever its writes arrive.
//
// A node can still lose that epoch to a higher one, but it keeps the seal. So an intact replica
// first writes its stored seal to two nodes. A replacement then votes only in a higher view, whose
// seal it writes to the same register, and the answers that confirm the last raise must not show
// one.
class Startup {
 public:
  // Keeps all of `stored` but its table.
  Startup(Context& context, Ledger& ledger, RegisterClient& registers, const StoredState& stored);

  // Takes a verified seal certificate from a register, in place of entering its view.
  void add_seal(const SealCertificate& seal);
  // True once two memory nodes hold the new epoch.
  bool advance_startup();
  // Another process has raised the epoch since this one started. This start then never completes.
  [[nodiscard]] bool is_superseded() const { return step_ == Step::kSuperseded; }

 private:
  using Answers = std::vector<const RegisterAnswer*>;
  enum class Step : std::uint8_t { kReading, kRaising, kChecking, kSuperseded };

  [[nodiscard]] Answers collect_answers() const;
  std::string find_damage(const Answers& answers, Epoch read_epoch);
  // Whether two nodes hold at least the epoch in the context and, if intact, the stored seal.
  [[nodiscard]] bool is_epoch_raised(const Answers& answers) const;
  // The last epoch that a process with this intact state can have sent.
  [[nodiscard]] Epoch get_stored_epoch() const;
  // The answers with an epoch between `expected_epoch_` and the one in the context.
  [[nodiscard]] std::ptrdiff_t count_conflicts(const Answers& answers) const;
  void handle_conflicts(const Answers& answers);
  bool has_disagreement_timed_out();
  void set_target_epoch(Epoch epoch);
  [[nodiscard]] Epoch compute_known_epoch(const Answers& answers) const;
  void begin_epoch_check(Epoch unknown_epoch);
  void handle_unknown_epoch(const Answers& answers, Epoch read_epoch);
  void adopt_unstored_seal(const Answers& answers);
  void complete_previous_raise(const Answers& answers, Epoch read_epoch);
  void begin_epoch(const Answers& answers, Epoch read_epoch, Epoch epoch);
  void finish_startup(const Answers& answers);
  void send_request();

  Context& context_;
  Ledger& ledger_;
  RegisterClient& registers_;
  std::string damage_;
  Epoch disk_epoch_;
  Epoch buffer_epoch_;
  SealCertificate stored_seal_;
  bool has_unstored_seal_ = false;
  std::vector<BatchHandle> uncommitted_batches_;
  Step step_ = Step::kReading;
  // The highest epoch that the current raise may replace.
  Epoch expected_epoch_{};
  // Two answers since the last write to the store show no conflict. Nodes of release 0.3.0 ignore
  // the condition of a write, so only this read protects their epoch.
  bool can_write_ = false;
  // Neither this process nor a correct one that ended before its start has written a higher epoch.
  std::optional<Epoch> known_epoch_;
  // The last epoch above `known_epoch_` that an answer held.
  Epoch unknown_epoch_{};
  // When two answers first disagreed on it.
  std::optional<MonotonicTime> disagreement_time_;
  MonotonicTime last_request_time_;
};

}  // namespace slotlog::consensus
