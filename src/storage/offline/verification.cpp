#include "storage/offline/verification.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/directory_contents.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "storage/format/envelope.h"
#include "storage/format/manifest.h"
#include "storage/format/state_files.h"
#include "storage/offline/checkpoint_verification.h"
#include "storage/offline/inspection.h"
#include "storage/offline/tip_reader.h"
#include "storage/segments/log_start.h"
#include "storage/segments/segment_chain.h"
#include "storage/segments/segment_verification.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

// Longer than a write of a running replica is visible half done.
constexpr auto kRereadDelay = std::chrono::milliseconds(200);
// How long a running replica may take to store its first table.
constexpr auto kTableTimeout = std::chrono::seconds(3);

struct SegmentTask {
  std::filesystem::path path;
  SegmentId id;
  bool is_last = false;
  SegmentVerification result;
};

// One replica's files, as listed before any segment is read.
struct Snapshot {
  std::optional<ShutdownRecord> shutdown_record;
  LogTip start;
  std::vector<SegmentTask> segments;
};

std::string find_skip_reason(const Options& options) {
  const std::filesystem::path& directory = options.data_directory;
  if (!has_files(directory)) {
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
                const Predicate& is_valid_file) try {
  const auto bytes = read_checksummed_file(path);
  if (bytes && !is_valid_file(*bytes)) report.damage.push_back({path, 0, "checksum mismatch"});
} catch (const FirmCapacityError&) {
  throw;
} catch (const InputError& error) {
  report.damage.push_back({path, 0, error.what()});
}

CheckpointFiles check_checkpoint_files(const Options& options, ReplicaVerification& report) {
  CheckpointFiles files;
  for (const std::filesystem::path& path : list_table_files(options.data_directory)) {
    check_file(path, report, [&](ByteSpan bytes) {
      const auto encoded = get_encoded_table(bytes, options);
      const auto table = decode_table_file(bytes, options);
      if (!encoded || !table) return false;
      files.tables.push_back({path, table->get_tip(), crypto::compute_digest({*encoded})});
      return true;
    });
  }
  const std::filesystem::path path = get_checkpoint_journal_path(options.data_directory);
  check_file(path, report, [&](ByteSpan bytes) {
    files.journal = decode_checkpoint_journal(bytes, options.owner.cluster);
    return true;
  });
  if (!files.journal.damaged_offsets.empty()) {
    report.damage.push_back({path, files.journal.damaged_offsets.front(), "checksum mismatch"});
  }
  return files;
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
  if (is_manifest_damaged(directory)) {
    report.damage.push_back({get_manifest_path(directory), 0, "checksum mismatch"});
  }
  if (is_log_start_damaged(directory)) {
    report.damage.push_back({get_log_start_path(directory), 0, "checksum mismatch"});
  }
}

Snapshot take_snapshot(const Options& options) {
  Snapshot snapshot{read_shutdown_record(options.data_directory),
                    read_log_start(options.data_directory)};
  const SegmentId first = make_segment_id(snapshot.start);
  for (const SegmentId id : list_segments(options.data_directory)) {
    if (id >= first)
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

// Checks that each segment continues the one before it, and that the last ends the log.
void join_segments(const Options& options, Snapshot& snapshot, ReplicaVerification& report) {
  // A running replica may have trimmed segments since they were listed, or fetched older ones.
  const LogTip start = read_log_start(options.data_directory);
  report.start = report.tip = start.next_index < snapshot.start.next_index ? snapshot.start : start;
  const SegmentId first = make_segment_id(report.start);
  std::erase_if(snapshot.segments, [&](const SegmentTask& task) { return task.id < first; });
  // Where a gap would be: the end of the previous segment, unless that one is already reported.
  std::optional<Damage> end = Damage{get_segment_path(options.data_directory, first)};
  const auto report_gap = [&](std::string reason) {
    if (end) report.damage.push_back({end->path, end->offset, std::move(reason)});
  };
  for (const auto& [path, id, is_last, result] : snapshot.segments) {
    if (result.parent && !is_same_prefix(*result.parent, report.tip)) {
      report_gap(fmt::format("the log ends at batch {}, and {} does not continue it",
                             report.tip.position.batch_number, path.filename().string()));
    }
    const bool is_being_written = is_last && result.is_cut && !snapshot.shutdown_record;
    if (result.damage && !is_being_written) {
      report.damage.push_back(*result.damage);
    } else if (result.cluster && *result.cluster != options.owner.cluster.name) {
      report.damage.push_back({path, 0, "belongs to another cluster"});
    }
    end = result.damage ? std::nullopt : std::optional(Damage{path, result.valid_size});
    report.tip = result.tip.value_or(report.tip);
    report.byte_count += result.valid_size;
    report.records_size += result.records_size;
  }
  report.segment_count = snapshot.segments.size();
  const auto& record = snapshot.shutdown_record;
  if (record && report.tip.position.batch_number < record->committed_batch_number) {
    report_gap(fmt::format("the log ends at batch {}, and the shutdown record at batch {}",
                           report.tip.position.batch_number, record->committed_batch_number));
  }
}

// A position names its whole prefix, so comparing one compares everything before it, trimmed or
// not.
void compare_pair(const PerReplica<Options>& replicas, const std::array<ReplicaId, 2>& pair,
                  Verification& verification) {
  TipReader first(replicas[pair[0]]);
  TipReader second(replicas[pair[1]]);
  const auto compare_at = [&](std::uint64_t batch_number) {
    const auto first_tip = first.read_tip(batch_number);
    const auto second_tip = second.read_tip(batch_number);
    return first_tip && second_tip ? std::optional(is_same_prefix(*first_tip, *second_tip))
                                   : std::nullopt;
  };
  const std::uint64_t common_end =
      std::min(verification.replicas[pair[0]].tip.position.batch_number,
               verification.replicas[pair[1]].tip.position.batch_number);
  std::uint64_t low = std::max(first.get_start(), second.get_start());
  std::uint64_t high = std::max(low, common_end);
  const std::optional<bool> is_equal = compare_at(high);
  if (!is_equal && high > common_end) verification.disjoint_pairs.push_back(pair);
  if (is_equal != false) return;
  while (high - low > 1) {
    const std::uint64_t middle = low + (high - low) / 2;
    (compare_at(middle) == false ? high : low) = middle;
  }
  verification.divergences.push_back({pair, high});
}

void compare_replicas(const PerReplica<Options>& replicas, Verification& verification) {
  for (const ReplicaId first : kReplicaIds) {
    for (const ReplicaId second : kReplicaIds) {
      if (first < second && verification.replicas[first].skip_reason.empty() &&
          verification.replicas[second].skip_reason.empty()) {
        compare_pair(replicas, {first, second}, verification);
      }
    }
  }
}

void check_signed_checkpoints(const PerReplica<Options>& replicas,
                              const PerReplica<CheckpointFiles>& files,
                              const Authenticator& authenticator, Verification& verification) {
  CheckpointVerifier verifier(authenticator, files);
  for (const ReplicaId id : kReplicaIds) {
    verifier.add_certificates(replicas[id], files[id], verification.replicas[id]);
  }
  for (const ReplicaId id : kReplicaIds) {
    ReplicaVerification& report = verification.replicas[id];
    if (report.skip_reason.empty()) verifier.check_replica(replicas[id], files[id], report);
  }
}

bool is_running(const Options& options) {
  const auto lock = File::open_existing(options.lock_path, O_RDONLY);
  return lock && !lock->try_lock();
}

// join_segments() has compared the log with a shutdown record.
bool is_running_or_shut_down(const Options& options) {
  const auto state = read_disk_state(options.data_directory);
  return state && !state->is_recovering &&
         (is_running(options) || exists(get_shutdown_record_path(options.data_directory)));
}

// It locks the buffer, which delays a start of the replica.
bool has_continuing_buffer(const Options& options) {
  const auto state = read_checksummed_file(get_disk_state_path(options.data_directory));
  if (!state || !exists(options.buffer_path) || is_running(options)) return false;
  // The buffer of an earlier release can be inspected only after its conversion.
  return get_envelope_version(*state) < kFormatVersion ||
         inspect_replica(options, SegmentCatalog(options.data_directory)).damage.empty();
}

}  // namespace

bool Verification::has_passed() const {
  return divergences.empty() &&
         std::ranges::all_of(replicas.values,
                             [](const auto& replica) { return replica.damage.empty(); }) &&
         std::ranges::any_of(replicas.values,
                             [](const auto& replica) { return replica.skip_reason.empty(); });
}

Verification verify_replicas(const PerReplica<Options>& replicas, std::size_t thread_count,
                             const Authenticator* authenticator) {
  Verification verification;
  PerReplica<CheckpointFiles> checkpoints;
  PerReplica<Snapshot> snapshots;
  std::vector<SegmentTask*> tasks;
  for (const ReplicaId id : kReplicaIds) {
    ReplicaVerification& report = verification.replicas[id];
    report.skip_reason = find_skip_reason(replicas[id]);
    if (!report.skip_reason.empty()) continue;
    check_small_files(replicas[id], report);
    checkpoints[id] = check_checkpoint_files(replicas[id], report);
    snapshots[id] = take_snapshot(replicas[id]);
    for (SegmentTask& task : snapshots[id].segments) tasks.push_back(&task);
  }
  run_in_parallel(tasks.size(), thread_count, [&](std::size_t index) { run_task(*tasks[index]); });
  for (const ReplicaId id : kReplicaIds) {
    if (!verification.replicas[id].skip_reason.empty()) continue;
    join_segments(replicas[id], snapshots[id], verification.replicas[id]);
  }
  compare_replicas(replicas, verification);
  if (authenticator != nullptr)
    check_signed_checkpoints(replicas, checkpoints, *authenticator, verification);
  return verification;
}

void check_checkpoints_exist(const PerReplica<Options>& replicas,
                             std::uint64_t checkpoint_interval_bytes, Verification& verification) {
  const auto needs_table = [&](ReplicaId id) {
    const ReplicaVerification& report = verification.replicas[id];
    return (report.start != LogTip{} || report.records_size >= checkpoint_interval_bytes);
  };
  const auto has_table = [&](ReplicaId id) {
    return verification.replicas[id].skip_reason.empty() &&
           !list_table_files(replicas[id].data_directory).empty();
  };
  if (std::ranges::none_of(kReplicaIds, needs_table)) return;
  for (auto count = kTableTimeout / kRereadDelay; count > 0; --count) {
    if (std::ranges::any_of(kReplicaIds, has_table)) return;
    std::this_thread::sleep_for(kRereadDelay);
  }
  for (const ReplicaId id : kReplicaIds) {
    if (!needs_table(id)) continue;
    verification.replicas[id].damage.push_back(
        {get_checkpoint_directory(replicas[id].data_directory), 0,
         "the log has passed a checkpoint, but no replica has one; the log may have been cut"});
  }
}

void check_log_end(const PerReplica<Options>& replicas, Verification& verification) {
  std::vector<Options> examined;
  for (const ReplicaId id : kReplicaIds) {
    if (verification.replicas[id].skip_reason.empty()) examined.push_back(replicas[id]);
  }
  // Any two replicas can commit without the third, so the end of one log says nothing of another.
  const std::ptrdiff_t required_count = std::min<std::ptrdiff_t>(2, std::ssize(examined));
  const auto has_known_end = [](const Options& options) {
    return is_running_or_shut_down(options) || has_continuing_buffer(options);
  };
  // The buffers are inspected only if necessary.
  verification.has_unknown_end =
      verification.has_passed() &&
      std::ranges::count_if(examined, is_running_or_shut_down) < required_count &&
      std::ranges::count_if(examined, has_known_end) < required_count;
}

}  // namespace slotlog::storage
