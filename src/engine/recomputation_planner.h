#pragma once

#include "engine/context.h"
#include "engine_store/engine_mirror.h"

namespace slotlog::engine {

// On the snapshot thread: requests a Recomputation when the store lacks output that no peer
// supplies, and stores the result.
class RecomputationPlanner {
 public:
  // The references must outlive this object.
  RecomputationPlanner(Context& context, EngineStore& store, const EngineMirror& mirror)
      : context_(&context), store_(&store), mirror_(&mirror) {}

  // Call it before a Restore of the snapshot `index`, which follows `message_count` messages.
  void handle_restore(std::uint64_t index, std::uint64_t message_count);
  void poll_plan(const protocol::EngineLedger& ledger, MonotonicTime now);
  // Publishes what the store lacks. poll_plan() does that too.
  void update_deficit();
  void set_output_limit(const OutputLimit& limit) { output_limit_ = limit; }
  // True until the replay has ended or has proved impossible.
  [[nodiscard]] bool is_pending() const { return request_ && !is_exhausted_; }
  [[nodiscard]] std::uint64_t get_segment_count() const { return segment_count_; }

 private:
  // The output that the store lacks.
  struct Deficit {
    // By first index.
    std::vector<std::uint64_t> incomplete_segments;
    // No listed segment has some of the messages before the restored snapshot.
    bool has_gap = false;
    // How many those are. A replay's result is dropped if it overlaps a segment that was fetched
    // meanwhile, and this count then causes another replay.
    std::uint64_t missing_message_count = 0;

    bool operator==(const Deficit&) const = default;
  };

  void store_results(MonotonicTime now);
  void create_request(const protocol::EngineLedger& ledger);

  Context* context_;
  EngineStore* store_;
  const EngineMirror* mirror_;
  std::uint64_t restored_index_ = 0;
  std::uint64_t restored_message_count_ = 0;
  // As of the latest poll.
  protocol::LogIndex import_index_{};
  // The store's version that `deficit_` describes.
  std::uint64_t store_version_ = 0;
  Deficit deficit_;
  OutputLimit output_limit_;
  std::uint64_t segment_count_ = 0;
  std::shared_ptr<Recomputation> request_;
  // `deficit_` at the creation of `request_`.
  Deficit requested_deficit_;
  // The latest attempt has left `deficit_`.
  bool is_exhausted_ = false;
  MonotonicTime retry_time_{};
};

}  // namespace slotlog::engine
