#pragma once

#include "consensus/log/ledger.h"
#include "consensus/peers/register_client.h"

namespace slotlog::consensus {

// Decides whether a starting replica is intact or recovering, and raises its epoch.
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

  std::string find_damage(const Answers& answers, Epoch read_epoch);
  // Whether two nodes hold at least the epoch in the context.
  [[nodiscard]] bool is_epoch_raised(const Answers& answers) const;
  [[nodiscard]] Epoch compute_known_epoch(const Answers& answers) const;
  void begin_epoch_check(Epoch unknown_epoch);
  void handle_unknown_epoch(const Answers& answers, Epoch read_epoch);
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
  std::vector<BatchHandle> uncommitted_batches_;
  Step step_ = Step::kReading;
  // Neither this process nor a correct one that ended before its start has written a higher epoch.
  std::optional<Epoch> known_epoch_;
  // The last epoch above `known_epoch_` that an answer held.
  Epoch unknown_epoch_{};
  // When two answers first disagreed on it.
  std::optional<MonotonicTime> disagreement_time_;
  MonotonicTime last_request_time_;
};

}  // namespace slotlog::consensus
