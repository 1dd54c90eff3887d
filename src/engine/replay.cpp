#include "slotlog/replay.h"

#include <fmt/format.h>

#include "client/log_stream.h"
#include "engine/legacy_search.h"
#include "engine/output_comparison.h"
#include "engine/replicated_state.h"
#include "engine_store/archive_coverage.h"
#include "migrate/engine_directory.h"
#include "storage/archive/archive.h"

namespace slotlog {
namespace {

using namespace engine;

// Void files show nothing about a build.
ListedFiles list_valid_files(const ReplayOptions& options) {
  ListedFiles files = options.engine_directory.empty()
                          ? list_engine_files(options.archive, {})
                          : list_directory_files(options.engine_directory);
  std::erase_if(files.snapshots, [&](const ListedFiles::Snapshot& snapshot) {
    return get_value(snapshot.digest.index) >= files.first_void_index;
  });
  std::erase_if(files.segments, [&](const WrittenSegment& segment) {
    return segment.index.name.last_index >= files.first_void_index;
  });
  return files;
}

class ArchiveReplay final : private StateListener {
 public:
  ArchiveReplay(const ReplayOptions& options, StateMachine& state_machine)
      : directory_(options.engine_directory.empty() ? options.archive / "engine"
                                                    : options.engine_directory),
        archive_(options.archive),
        files_(list_valid_files(options)),
        state_(state_machine, *this, files_.partition_settings),
        last_legacy_index_(migrate::read_last_legacy_index(directory_)) {
    if (!last_legacy_index_) last_legacy_index_ = find_declared_legacy_index(files_.ledger);
    state_.restore_snapshot(load_snapshot(options.from_index), 0, {});
  }

  ReplayResult run_replay() {
    OutputComparison& comparison = comparison_.emplace(files_, state_.get_message_counts());
    const std::uint64_t first_index = state_.get_index() + 1;
    std::vector<Entry> entries;
    archive_.visit_batches(protocol::LogIndex{first_index}, [&](const auto& batch) {
      entries.clear();
      if (!client::decode_entries(batch.record, first_index, entries)) {
        throw std::runtime_error(fmt::format("index {} is malformed", state_.get_index() + 1));
      }
      return std::ranges::all_of(entries, [&](const Entry& entry) {
        apply_entry(entry);
        return !comparison.has_difference();
      });
    });
    return {first_index, state_.get_index(), comparison.get_equal_count(),
            comparison.get_unchecked_count(), comparison.find_first_difference(state_.get_index())};
  }

 private:
  // Empty for the initial state.
  [[nodiscard]] ByteVector load_snapshot(std::uint64_t from_index) const {
    archive_.check_cluster_name(files_.cluster.name);
    const protocol::LogIndex start_index = protocol::get_last_index(archive_.get_start());
    const protocol::LogIndex last_index = protocol::get_last_index(archive_.get_tip());
    std::optional<ListedFiles::Snapshot> chosen;
    if (start_index == protocol::LogIndex{}) chosen.emplace();
    for (const ListedFiles::Snapshot& snapshot : files_.snapshots) {
      const protocol::LogIndex index = snapshot.digest.index;
      if (index >= start_index && index <= last_index &&
          (!chosen || get_value(index) < from_index)) {
        chosen = snapshot;
      }
    }
    if (!chosen) {
      throw InputError(
          fmt::format("{} has no snapshot with an index from {} to {}",
                      (exists(directory_) ? directory_ : archive_.get_directory()).string(),
                      get_value(start_index), get_value(last_index)));
    }
    if (chosen->digest.index == protocol::LogIndex{}) return {};
    if (auto bytes = read_object(chosen->path, 0, chosen->digest.snapshot)) return *bytes;
    throw std::runtime_error(fmt::format("{} is damaged", chosen->path.string()));
  }

  void apply_entry(const Entry& entry) {
    if (entry.is_legacy && !last_legacy_index_) {
      throw InputError(describe_missing_legacy_index(directory_));
    }
    try {
      state_.apply_entry(entry, last_legacy_index_.value_or(protocol::LogIndex{}));
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("cannot apply index {}: {}", entry.index, error.what()));
    }
    state_.flush_output();
  }

  void handle_registry(const protocol::Registry& /*registry*/) override {}
  void handle_command(OutputCommand command) override {
    if (const auto* batch = std::get_if<OutputBatch>(&command); batch != nullptr && comparison_) {
      batch->visit_records(std::bind_front(&OutputComparison::compare_message, &*comparison_));
    }
  }

  std::filesystem::path directory_;
  storage::Archive archive_;
  ListedFiles files_;
  ReplicatedState state_;
  std::optional<protocol::LogIndex> last_legacy_index_;
  std::optional<OutputComparison> comparison_;
};

}  // namespace

ReplayResult replay_archive(const ReplayOptions& options, StateMachine& state_machine) {
  return ArchiveReplay(options, state_machine).run_replay();
}

}  // namespace slotlog
