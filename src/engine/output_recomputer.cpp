#include "engine/output_recomputer.h"

#include <fmt/format.h>

#include <deque>

#include "engine_store/replica_reserve.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using Clock = MonotonicTime::clock;
using State = Recomputation::State;

// A slice applies entries for at least this long, and for as long as switching the state took.
constexpr Duration kMinSliceDuration = std::chrono::milliseconds(5);
// The pause after a slice, as a multiple of its duration.
constexpr int kPauseFactor = 3;

// The replay may succeed later.
class PostponedError : public std::runtime_error {
  using runtime_error::runtime_error;
};

}  // namespace

class OutputRecomputer::Replay final : private StateListener {
 public:
  Replay(Context& context, StateMachine& state_machine,
         const std::shared_ptr<Recomputation>& request, ByteSpan initial_snapshot,
         const OutputMark& end_mark)
      : context_(&context),
        request_(request),
        manifest_(request->manifest),
        import_index_(request->import_index),
        output_limit_(request->output_limit),
        end_mark_(end_mark),
        snapshot_(std::move(request->snapshot)),
        chain_digest_(request->output),
        state_(state_machine, *this, manifest_.partition_settings) {
    if (snapshot_.empty()) snapshot_.assign(initial_snapshot.begin(), initial_snapshot.end());
    first_index_ = read_snapshot_summary(snapshot_).index + 1;
    writer_.emplace(context.directory, first_index_);
  }
  Replay(const Replay&) = delete;
  Replay& operator=(const Replay&) = delete;

  ~Replay() {
    std::error_code error;
    std::filesystem::remove(writer_->get_path(), error);
    for (const WrittenSegment& segment : unverified_) std::filesystem::remove(segment.path, error);
  }

  [[nodiscard]] bool is_canceled() const { return request_.expired(); }
  [[nodiscard]] bool has_ended() const { return state_.get_index() >= get_value(end_mark_.index); }
  void set_state(State state) {
    if (const auto request = request_.lock()) request->state.store(state);
  }

  std::span<const Entry> wait_for_entries(Duration timeout) try {
    if (!subscription_) {
      subscription_.emplace(SubscriberOptions{.cluster_directory = context_->config.directory,
                                              .replica = context_->options.replica,
                                              .from_index = first_index_,
                                              .from_generation = context_->config.generation},
                            context_->get_credentials().identity);
    }
    return subscription_->wait_for_entries(timeout);
  } catch (const std::exception& error) {
    throw PostponedError(error.what());
  }

  // These two pass the state machine to the replay and back.
  void resume_state() {
    if (!std::exchange(has_started_, true)) {
      context_->report_event(
          fmt::format("recomputing output that no engine supplies, from index {}", first_index_));
      set_state(State::kReplaying);
    }
    state_.restore_snapshot(snapshot_, 0, {});
    if (state_.get_index() + 1 == first_index_) {
      schedule_.restart_schedule(state_.get_index(), state_.get_ledger());
      sequences_ = state_.get_message_counts();
    }
  }
  void suspend_state() {
    state_.flush_output();
    state_.save_snapshot(snapshot_);
  }

  void apply_entry(const Entry& entry, std::optional<LogIndex> last_legacy_index) {
    if (entry.is_legacy && !last_legacy_index) {
      throw PostponedError("the last legacy index is unknown");
    }
    state_.apply_entry(entry, last_legacy_index.value_or(LogIndex{}));
    const bool is_snapshot = schedule_.needs_snapshot(entry) || entry.index == import_index_ ||
                             schedule_.add_entry(entry, state_.get_ledger());
    if (is_snapshot) schedule_.restart_schedule(entry.index, state_.get_ledger());
    if (ends_segment(entry.index, is_snapshot)) finish_segment();
    if (!has_ended()) return;
    if (state_.get_mark().checksum != end_mark_.checksum) {
      throw std::runtime_error(
          fmt::format("this program does not reproduce the output up to index {}", entry.index));
    }
    for (WrittenSegment& segment : std::exchange(unverified_, {})) pass_segment(std::move(segment));
  }

 private:
  void handle_registry(const Registry& /*registry*/) override {}

  // The blocks are those of OutputHistory.
  void handle_command(OutputCommand command) override {
    const auto* batch = std::get_if<OutputBatch>(&command);
    if (batch == nullptr) return;
    batch->visit_records([this](OutputId output_id, const OutputRecord& record) {
      OutputBlock& block = blocks_[output_id];
      if (!block.has_room_for(get_encoded_size(record))) seal_block(output_id);
      block.end_sequence = ++sequences_[output_id] + 1;
      if (block.records.empty()) block.first_sequence = block.end_sequence - 1;
      append_value(block.records, record);
    });
  }

  void seal_block(OutputId output_id) {
    OutputBlock& block = blocks_[output_id];
    if (block.records.empty()) return;
    writer_->append_block(output_id, block);
    block.records.clear();
    if (writer_->is_buffer_full()) write_buffer();
  }

  void write_buffer() try {
    check_replica_reserve(context_->directory, context_->config.settings.disk_reserve_bytes);
    writer_->write_buffer();
  } catch (const std::system_error& error) {
    throw PostponedError(error.what());
  }

  // Null if the listed segments end before `index`.
  [[nodiscard]] const StoredSegment* find_next_listed(std::uint64_t index) const {
    const auto found = std::ranges::partition_point(
        manifest_.segments, [&](const auto& listed) { return listed.name.last_index < index; });
    return found == manifest_.segments.end() ? nullptr : &*found;
  }

  // Imported segments can have any boundaries.
  [[nodiscard]] bool ends_segment(std::uint64_t index, bool is_snapshot) const {
    const StoredSegment* listed = index < import_index_ ? find_next_listed(index) : nullptr;
    if (listed == nullptr) return is_snapshot;
    return listed->name.first_index <= index ? listed->name.last_index == index
                                             : is_snapshot || listed->name.first_index == index + 1;
  }

  void finish_segment() {
    state_.flush_output();
    for (const OutputId output_id : blocks_.list_ids()) seal_block(output_id);
    const std::uint64_t index = state_.get_index();
    WrittenSegment segment = writer_->append_tables(index, false, chain_digest_);
    write_buffer();
    writer_.emplace(context_->directory, index + 1);
    const SegmentName& name = segment.index.name;
    if (!segment.index.tables.empty()) chain_digest_ = name.index;
    if (index == import_index_) chain_digest_ = {};
    if (segment.index.tables.empty()) return;

    const StoredSegment* listed = find_next_listed(name.first_index);
    if (listed != nullptr && listed->name.first_index > index) listed = nullptr;
    if (listed != nullptr && !listed->is_complete && listed->name == name) {
      return pass_segment(std::move(segment));
    }
    const bool is_wrong = listed != nullptr && listed->name != name && index > import_index_ &&
                          index <= manifest_.certified_index;
    if (!is_wrong && (listed == nullptr || !listed->is_complete) &&
        index > manifest_.trimmed_index && index <= manifest_.certified_index) {
      return hold_segment(std::move(segment));
    }
    std::filesystem::remove(segment.path);
    if (!is_wrong) return;
    throw std::runtime_error(
        fmt::format("this program does not reproduce the certified output of the entries {} to {}",
                    name.first_index, index));
  }

  // The oldest one that it holds exceeds the limit, so that retention records where it has trimmed.
  void hold_segment(WrittenSegment segment) {
    unverified_bytes_ += segment.index.name.output_size;
    unverified_.push_back(std::move(segment));
    while (unverified_.size() > 1 &&
           unverified_[1].index.name.last_index <= output_limit_.last_expirable_index &&
           unverified_bytes_ - unverified_.front().index.name.output_size >
               output_limit_.max_bytes) {
      unverified_bytes_ -= unverified_.front().index.name.output_size;
      std::filesystem::remove(unverified_.front().path);
      unverified_.pop_front();
    }
  }

  void pass_segment(WrittenSegment segment) {
    if (const auto request = request_.lock()) {
      request->segments.push_value(std::move(segment));
    } else {
      std::filesystem::remove(segment.path);
    }
  }

  Context* context_;
  std::weak_ptr<Recomputation> request_;
  const Manifest manifest_;
  const std::uint64_t import_index_;
  const OutputLimit output_limit_;
  const OutputMark end_mark_;
  // Of the replay, while the state machine has the live state.
  ByteVector snapshot_;
  ObjectDigest chain_digest_;
  std::uint64_t first_index_ = 0;
  bool has_started_ = false;
  std::optional<client::Subscription> subscription_;
  ReplicatedState state_;
  SnapshotSchedule schedule_;
  // The last one in `blocks_` or before it.
  MessageCounts sequences_;
  OutputMap<OutputBlock> blocks_;
  std::optional<SegmentWriter> writer_;
  // They await the comparison with `end_mark_`.
  std::deque<WrittenSegment> unverified_;
  std::uint64_t unverified_bytes_ = 0;
};

OutputRecomputer::OutputRecomputer(Context& context, StateMachine& state_machine,
                                   ReplicatedState& live_state)
    : context_(&context), state_machine_(&state_machine), live_state_(&live_state) {
  live_state.save_snapshot(initial_snapshot_);
}

OutputRecomputer::~OutputRecomputer() = default;

void OutputRecomputer::poll_replay(std::optional<LogIndex> last_legacy_index) {
  if (replay_ && replay_->is_canceled()) replay_.reset();
  if (!replay_) {
    const auto request =
        context_->recomputations.pop_value().value_or(std::weak_ptr<Recomputation>()).lock();
    if (!request) return;
    // The live state must cover every segment that the replay may produce.
    if (live_state_->get_index() < request->manifest.certified_index) {
      return context_->recomputations.push_value(request);
    }
    replay_ = std::make_unique<Replay>(*context_, *state_machine_, request, initial_snapshot_,
                                       live_state_->get_mark());
  }
  const MonotonicTime start_time = Clock::now();
  if (start_time < slice_time_) return;
  bool has_switched = false;
  try {
    std::span<const Entry> entries = replay_->wait_for_entries({});
    if (entries.empty()) return;
    live_bytes_.clear();
    state_machine_->save_state(live_bytes_);
    has_switched = true;
    run_slice(entries, last_legacy_index);
    if (replay_->has_ended()) {
      replay_->set_state(State::kEnded);
      replay_.reset();
    }
  } catch (const std::exception& error) {
    const bool is_postponed = dynamic_cast<const PostponedError*>(&error) != nullptr;
    if (has_switched)
      context_->report_event(fmt::format("cannot recompute output: {}", error.what()));
    replay_->set_state(is_postponed ? State::kPostponed : State::kEnded);
    replay_.reset();
  }
  if (has_switched) live_state_->reload_machine(live_bytes_);
  const MonotonicTime end_time = Clock::now();
  slice_time_ = end_time + kPauseFactor * (end_time - start_time);
}

void OutputRecomputer::run_slice(std::span<const Entry> entries,
                                 std::optional<LogIndex> last_legacy_index) {
  const MonotonicTime start_time = Clock::now();
  replay_->resume_state();
  MonotonicTime now = Clock::now();
  const MonotonicTime deadline = now + std::max(kMinSliceDuration, 2 * (now - start_time));
  for (;;) {
    for (const Entry& entry : entries) {
      replay_->apply_entry(entry, last_legacy_index);
      if (replay_->has_ended()) return;
    }
    if (now = Clock::now(); now >= deadline) break;
    entries = replay_->wait_for_entries(deadline - now);
  }
  replay_->suspend_state();
}

}  // namespace slotlog::engine
