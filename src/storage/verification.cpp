#include "storage/verification.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "base/whole_file.h"
#include "storage/checkpoint_files.h"
#include "storage/segment_cursor.h"
#include "storage/segment_verification.h"
#include "storage/state_files.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

// Longer than a write of a running replica is visible half done.
constexpr auto kRereadDelay = std::chrono::milliseconds(200);

struct SegmentTask {
  std::filesystem::path path;
  SegmentId id;
  bool is_last = false;
  SegmentVerification result;
};

// One replica's files, as listed before any segment is read.
struct Snapshot {
  std::optional<ShutdownRecord> shutdown_record;
  std::vector<SegmentTask> segments;
};

std::string find_skip_reason(const Options& options) {
  const std::filesystem::path& directory = options.data_directory;
  if (!std::filesystem::exists(directory) || std::filesystem::is_empty(directory)) {
    return directory.string() + " is missing or empty";
  }
  const auto state = read_disk_state(directory);
  if (state && state->owner.cluster.name == options.owner.cluster.name &&
      state->owner.cluster.generation < options.owner.cluster.generation) {
    return fmt::format("its log is of the superseded generation {}",
                       state->owner.cluster.generation);
  }
  return {};
}

// A file that a running replica has just removed is not damaged.
template <class Predicate>
void check_file(const std::filesystem::path& path, ReplicaVerification& report,
                const Predicate& is_valid_file) {
  const auto bytes = read_whole_file(path);
  if (bytes && !is_valid_file(*bytes)) report.damage.push_back({path, 0, "checksum mismatch"});
}

void check_small_files(const Options& options, ReplicaVerification& report) {
  const std::filesystem::path& directory = options.data_directory;
  const auto state = read_disk_state(directory);
  if (!state || state->owner != options.owner) {
    report.damage.push_back(
        {get_disk_state_path(directory), 0,
         state ? "belongs to another cluster, generation or replica" : "missing or damaged"});
  }
  check_file(get_shutdown_record_path(directory), report,
             [](ByteSpan bytes) { return decode_shutdown_record(bytes).has_value(); });
  for (const std::filesystem::path& path : list_table_files(directory)) {
    check_file(path, report,
               [&](ByteSpan bytes) { return decode_table_file(bytes, options).has_value(); });
  }
  const CheckpointJournal journal = load_checkpoint_journal(options);
  if (!journal.damaged_offsets.empty()) {
    report.damage.push_back({get_checkpoint_journal_path(directory),
                             journal.damaged_offsets.front(), "checksum mismatch"});
  }
}

Snapshot take_snapshot(const Options& options) {
  Snapshot snapshot{read_shutdown_record(options.data_directory)};
  for (const SegmentId id : list_segments(options.data_directory)) {
    snapshot.segments.push_back({get_segment_path(options.data_directory, id), id});
  }
  if (!snapshot.segments.empty()) snapshot.segments.back().is_last = true;
  return snapshot;
}

void run_task(SegmentTask& task) {
  task.result = verify_segment(task.path, task.id);
  if (task.is_last && task.result.damage && !task.result.is_cut) {
    std::this_thread::sleep_for(kRereadDelay);
    task.result = verify_segment(task.path, task.id);
  }
}

void run_tasks(const std::vector<SegmentTask*>& tasks, std::size_t thread_count) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers;
  while (workers.size() < std::min(thread_count, tasks.size())) {
    workers.push_back(std::async(std::launch::async, [&] {
      for (std::size_t index = next_index++; index < tasks.size(); index = next_index++) {
        run_task(*tasks[index]);
      }
    }));
  }
  for (auto& worker : workers) worker.get();
}

// Checks that each segment continues the one before it, and that the last ends the log.
void join_segments(const Options& options, const Snapshot& snapshot, ReplicaVerification& report) {
  // Where a gap would be: the end of the previous segment, unless that one is already reported.
  std::optional<Damage> end = Damage{get_segment_path(options.data_directory, SegmentId{})};
  const auto report_gap = [&](std::string reason) {
    if (end) report.damage.push_back({end->path, end->offset, std::move(reason)});
  };
  for (const auto& [path, id, is_last, result] : snapshot.segments) {
    if (result.parent && *result.parent != report.tip) {
      report_gap(fmt::format("the log ends at batch {}, and {} does not continue it",
                             report.tip.position.batch_number, path.filename().string()));
    }
    const bool is_being_written = is_last && result.is_cut && !snapshot.shutdown_record;
    if (result.damage && !is_being_written) report.damage.push_back(*result.damage);
    end = result.damage ? std::nullopt : std::optional(Damage{path, result.valid_size});
    report.tip = result.tip.value_or(report.tip);
    report.byte_count += result.valid_size;
  }
  report.segment_count = snapshot.segments.size();
  const auto& record = snapshot.shutdown_record;
  if (record && report.tip.position.batch_number < record->committed_batch_number) {
    report_gap(fmt::format("the log ends at batch {}, and the shutdown record at batch {}",
                           report.tip.position.batch_number, record->committed_batch_number));
  }
}

std::optional<Position> read_position(SegmentCursor& cursor, std::uint64_t batch_number) {
  ByteSpan records = cursor.find_records({.batch_number = batch_number});
  const auto record = read_batch_record(records);
  return record ? std::optional(record->header.position) : std::nullopt;
}

// A position names its whole prefix, so comparing one compares everything before it.
std::optional<std::uint64_t> find_divergence(const Options& first, const Options& second,
                                             std::uint64_t common_batch_count) {
  const SegmentCatalog first_catalog(first.data_directory);
  const SegmentCatalog second_catalog(second.data_directory);
  SegmentCursor first_cursor(first_catalog, SegmentCursor::Validation::kChecksums);
  SegmentCursor second_cursor(second_catalog, SegmentCursor::Validation::kChecksums);
  const auto differs_at = [&](std::uint64_t batch_number) {
    const auto first_position = read_position(first_cursor, batch_number);
    const auto second_position = read_position(second_cursor, batch_number);
    return first_position && second_position && *first_position != *second_position;
  };
  if (common_batch_count == 0 || !differs_at(common_batch_count)) return std::nullopt;
  std::uint64_t low = 0;
  std::uint64_t high = common_batch_count;
  while (high - low > 1) {
    const std::uint64_t middle = low + (high - low) / 2;
    (differs_at(middle) ? high : low) = middle;
  }
  return high;
}

void compare_replicas(const PerReplica<Options>& replicas, Verification& verification) {
  for (const ReplicaId first : kReplicaIds) {
    for (const ReplicaId second : kReplicaIds) {
      if (second <= first) continue;
      const std::uint64_t common_batch_count =
          std::min(verification.replicas[first].tip.position.batch_number,
                   verification.replicas[second].tip.position.batch_number);
      if (const auto found =
              find_divergence(replicas[first], replicas[second], common_batch_count)) {
        verification.divergences.push_back({{first, second}, *found});
      }
    }
  }
}

}  // namespace

bool Verification::has_passed() const {
  return divergences.empty() &&
         std::ranges::all_of(replicas.values,
                             [](const auto& replica) { return replica.damage.empty(); }) &&
         std::ranges::any_of(replicas.values,
                             [](const auto& replica) { return replica.skip_reason.empty(); });
}

Verification verify_replicas(const PerReplica<Options>& replicas, std::size_t thread_count) {
  Verification verification;
  PerReplica<Snapshot> snapshots;
  std::vector<SegmentTask*> tasks;
  for (const ReplicaId id : kReplicaIds) {
    ReplicaVerification& report = verification.replicas[id];
    report.skip_reason = find_skip_reason(replicas[id]);
    if (!report.skip_reason.empty()) continue;
    check_small_files(replicas[id], report);
    snapshots[id] = take_snapshot(replicas[id]);
    for (SegmentTask& task : snapshots[id].segments) tasks.push_back(&task);
  }
  run_tasks(tasks, thread_count);
  for (const ReplicaId id : kReplicaIds) {
    join_segments(replicas[id], snapshots[id], verification.replicas[id]);
  }
  compare_replicas(replicas, verification);
  return verification;
}

}  // namespace slotlog::storage
