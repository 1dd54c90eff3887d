#include "engine/recomputation_planner.h"

#include <boost/range/adaptor/reversed.hpp>

namespace slotlog::engine {
namespace {

// A replica can fetch the entries that it has trimmed.
constexpr Duration kRetryDelay = std::chrono::seconds(30);

}  // namespace

void RecomputationPlanner::handle_restore(std::uint64_t index, std::uint64_t message_count) {
  restored_index_ = index;
  restored_message_count_ = message_count;
  store_version_ = 0;
  request_.reset();
  update_deficit();
}

void RecomputationPlanner::poll_plan(const protocol::EngineLedger& ledger, MonotonicTime now) {
  update_deficit();
  if (request_) store_results(now);
  // A replay that does not know this index takes the imported segments for chained ones.
  if (std::exchange(import_index_, ledger.import_index) != ledger.import_index) {
    request_.reset();
    is_exhausted_ = false;
    retry_time_ = {};
  }
  const bool awaits_import = store_->get_manifest().is_migrated &&
                             import_index_ == protocol::LogIndex{} &&
                             ledger.certificates[0].log_index == protocol::LogIndex{};
  // Without a request, what a peer can still supply is part of the deficit.
  const bool is_needed = mirror_->find_unobtainable_index() ||
                         (deficit_.has_gap && !store_->get_output().awaits_index());
  if (deficit_ == Deficit{}) {
    request_.reset();
  } else if (!request_ && is_needed && !awaits_import && now >= retry_time_) {
    create_request(ledger);
  }
  context_->may_recompute_output.store(!is_exhausted_);
}

void RecomputationPlanner::update_deficit() {
  if (std::exchange(store_version_, store_->get_version()) == store_->get_version()) return;
  const Manifest& manifest = store_->get_manifest();
  Deficit deficit;
  std::uint64_t message_count = 0;
  std::uint64_t last_incomplete_index = manifest.trimmed_index;
  const StoredSnapshot snapshot = store_->get_certified_snapshot();
  bool has_newest_segment = snapshot.digest.output == ObjectDigest{};
  ObjectDigest listed_digest;
  for (const auto& [name, is_complete] : manifest.segments) {
    const auto index = store_->get_output().find_index(name.first_index);
    const ObjectDigest previous_digest = std::exchange(listed_digest, name.index);
    has_newest_segment |= name.index == snapshot.digest.output;
    // Retention may have deleted older output than the segment that precedes it in the chain.
    if (index && index->previous != ObjectDigest{} && index->previous != previous_digest) {
      last_incomplete_index = name.first_index - 1;
    }
    if (!is_complete) {
      deficit.incomplete_segments.push_back(name.first_index);
      last_incomplete_index = name.last_index;
    }
    if (manifest.trimmed_index != 0 || name.first_index > restored_index_ || !index) continue;
    for (const Extent& table : index->tables) {
      message_count += table.end_sequence - table.first_sequence;
    }
  }
  if (!has_newest_segment)
    last_incomplete_index = std::max(last_incomplete_index, snapshot.get_index());
  deficit.has_gap = manifest.trimmed_index == 0 && message_count < restored_message_count_;
  if (deficit.has_gap) deficit.missing_message_count = restored_message_count_ - message_count;
  context_->has_output_gap.store(deficit.has_gap);
  context_->last_incomplete_index.store(
      std::max(last_incomplete_index, deficit.has_gap ? restored_index_ : 0));
  if (std::exchange(deficit_, deficit) == deficit) return;
  is_exhausted_ = false;
  retry_time_ = {};
}

void RecomputationPlanner::store_results(MonotonicTime now) {
  const Recomputation::State state = request_->state.load();
  while (const std::optional<WrittenSegment> segment = request_->segments.pop_value()) {
    const SegmentName& name = segment->index.name;
    if (name.last_index <= store_->get_manifest().trimmed_index ||
        std::ranges::any_of(store_->find_segments(name.first_index, name.last_index),
                            &StoredSegment::is_complete)) {
      std::filesystem::remove(segment->path);
    } else {
      store_->add_segments({&*segment, 1});
      ++segment_count_;
    }
  }
  update_deficit();
  if (state == Recomputation::State::kReplaying) is_exhausted_ = false;
  if (state < Recomputation::State::kPostponed) return;
  // A changed deficit gets another replay: for the segments below this one's snapshot, or for one
  // that was damaged meanwhile.
  is_exhausted_ = deficit_ == requested_deficit_;
  if (is_exhausted_) {
    retry_time_ = state == Recomputation::State::kEnded ? MonotonicTime::max() : now + kRetryDelay;
  }
  request_.reset();
}

void RecomputationPlanner::create_request(const protocol::EngineLedger& ledger) {
  const auto request = std::make_shared<Recomputation>();
  request->manifest = store_->get_manifest();
  request->output_limit = output_limit_;
  request->import_index = get_value(ledger.import_index);
  // The newest snapshot before the newest unobtainable segment, whose entries the replica retains.
  // An older one then is the next deficit.
  const std::uint64_t first_index = mirror_->find_unobtainable_index().value_or(0);
  for (const StoredSnapshot& snapshot : boost::adaptors::reverse(request->manifest.snapshots)) {
    if (!snapshot.is_certified() || snapshot.get_index() >= first_index) continue;
    if (std::optional<ByteVector> bytes = store_->load_snapshot(snapshot.get_index())) {
      request->snapshot = std::move(*bytes);
      request->output = snapshot.digest.output;
      break;
    }
  }
  request_ = request;
  requested_deficit_ = deficit_;
  context_->recomputations.push_value(request);
}

}  // namespace slotlog::engine
