#pragma once

#include "consensus/catch_up/staged_batches.h"
#include "consensus/log/ledger.h"

namespace slotlog::consensus {

// Moves fetched batches into the ledger, as far as the evidence for them allows. A *trusted* batch
// may be stored, and a *proved* one committed.
class FetchedLog {
 public:
  FetchedLog(Context& context, Ledger& ledger) : context_(context), ledger_(ledger) {}

  // The batches follow the committed position, and stay staged until they commit.
  [[nodiscard]] const StagedBatches& get_staged() const { return staged_; }
  [[nodiscard]] std::uint64_t get_tip_number() const {
    return staged_.get_tip().position.batch_number;
  }
  // The highest batch that is proved or committed.
  [[nodiscard]] std::uint64_t get_proved_number() const {
    return std::max(proved_number_, ledger_.get_committed().batch_number);
  }
  [[nodiscard]] bool has_unproved_batches() const { return get_tip_number() > get_proved_number(); }
  [[nodiscard]] bool has_unstored_batches() const { return get_tip_number() > stored_number_; }
  [[nodiscard]] bool can_store_batch() const { return trusted_number_ > stored_number_; }

  // Requires that the records continue the staged chain.
  void append_records(ReplicaId source, const FetchResponse& response,
                      std::span<const Digest> digests);
  void clear_committers() { staged_.clear_committers(); }
  void discard_unproved();
  void discard_all();
  // Drops the committed batches. Returns false, and drops all, if the log has left their chain.
  bool follow_ledger();

  // `peer` reports `position` committed, which proves it if the other peer served it as committed.
  void add_confirmation(ReplicaId peer, const Position& position);
  // Both return false if an unproved staged batch conflicts with `position`.
  [[nodiscard]] bool add_committed_position(const Position& position);
  [[nodiscard]] bool add_voted_position(const Position& position);

  // Stores and commits a bounded number of batches. Returns the size of those new to the ledger.
  std::size_t store_batches();

 private:
  [[nodiscard]] bool is_staged(const Position& position) const;
  [[nodiscard]] bool is_compatible(const Position& position) const;
  void raise_evidence(std::uint64_t proved_number, std::uint64_t trusted_number);
  // False if the store is full.
  bool store_next_batch();

  Context& context_;
  Ledger& ledger_;
  StagedBatches staged_;
  // None is below the base or above the tip of `staged_`.
  std::uint64_t proved_number_ = 0;
  std::uint64_t trusted_number_ = 0;
  std::uint64_t stored_number_ = 0;
};

}  // namespace slotlog::consensus
