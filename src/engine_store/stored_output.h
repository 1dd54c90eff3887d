#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "engine_store/segment_writer.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// The table that one reader of an output used last.
struct TableCache {
  ObjectDigest table;
  std::vector<Extent> blocks;
  // The first index of its segment.
  std::uint64_t segment = 0;
};

// The indexes of a directory's listed segments, through which it finds an output's messages.
// Thread-safe.
class StoredOutput {
 public:
  enum class State : std::uint8_t {
    kComplete,
    kFetching,
    // All sources were reachable, and none has supplied a missing block.
    kLost,
  };

  struct BlockRead {
    // It has no records if the messages from its first to its end sequence are damaged.
    OutputBlock block;
    // The first index of its segment.
    std::uint64_t segment = 0;
    // Before the read.
    State state = State::kComplete;
  };

  // It starts without segments.
  explicit StoredOutput(std::filesystem::path directory) : directory_(std::move(directory)) {}
  // For files in any location.
  explicit StoredOutput(std::span<const WrittenSegment> segments);

  void add_index(std::shared_ptr<const SegmentIndex> index);
  void remove_index(std::uint64_t first_index);
  void set_state(std::uint64_t first_index, State state);
  // Whether a source may yet supply a segment that has no index here.
  [[nodiscard]] bool awaits_index() const { return awaits_index_.load(); }
  void set_awaits_index(bool awaits_index) { awaits_index_.store(awaits_index); }
  [[nodiscard]] std::shared_ptr<const SegmentIndex> find_index(std::uint64_t first_index) const;
  [[nodiscard]] std::shared_ptr<const SegmentIndex> find_index(const crypto::Digest& digest) const;

  // The output's first block that ends above `sequence`, among the segments that end below
  // `end_index`. It blocks, and throws std::system_error for a failure other than damage.
  [[nodiscard]] std::optional<BlockRead> read_block(OutputId output_id, std::uint64_t sequence,
                                                    std::uint64_t end_index,
                                                    TableCache& cache) const;

 private:
  std::filesystem::path directory_;
  // By first index, the kOutput files that are not in `directory_`.
  std::map<std::uint64_t, std::filesystem::path> paths_;
  mutable std::mutex mutex_;
  // Both are by first index. The second omits State::kComplete.
  std::map<std::uint64_t, std::shared_ptr<const SegmentIndex>> indexes_;
  std::map<std::uint64_t, State> states_;
  std::atomic<bool> awaits_index_ = false;
};

// The snapshots and the output that a directory or an archive holds. Both are in ascending order.
struct ListedFiles {
  struct Snapshot {
    protocol::EngineDigest digest;
    std::filesystem::path path;
  };

  // With the generation in which they were last written.
  protocol::ClusterId cluster;
  PartitionSettings partition_settings;
  std::vector<Snapshot> snapshots;
  std::vector<WrittenSegment> segments;
  // No segment is missing from this entry to the end of the last one.
  std::uint64_t first_complete_index = 0;
  // The end of the last range of output that an archive should have and lacks; 0 without one.
  std::uint64_t last_missing_index = 0;
  // An AdminAction::kAcceptBuild has made the files void from this entry on.
  std::uint64_t first_void_index = UINT64_MAX;
  // Of an archive, which has no file with the last legacy index.
  protocol::EngineLedger ledger;
};

// Throws InputError if `directory` has no valid manifest.
[[nodiscard]] ListedFiles list_directory_files(const std::filesystem::path& directory);

// Reads the messages of files that no process changes.
class MessageReader {
 public:
  explicit MessageReader(const ListedFiles& files);
  explicit MessageReader(const std::filesystem::path& directory)
      : MessageReader(list_directory_files(directory)) {}

  // Nothing if that message is not stored or is damaged. The result is valid until the next call
  // for `output_id`. Ascending sequences read each block once.
  [[nodiscard]] std::optional<protocol::OutputRecord> find_message(OutputId output_id,
                                                                   std::uint64_t sequence);
  // From the first stored sequence to the end of the last; equal if there is none.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> find_sequences(OutputId output_id) const;

 private:
  struct Position {
    TableCache table;
    OutputBlock block;
    std::vector<protocol::OutputRecord> records;
  };

  StoredOutput output_;
  std::map<OutputId, std::pair<std::uint64_t, std::uint64_t>> sequences_;
  std::map<OutputId, Position> positions_;
};

// Reads the tables of a segment, and then its blocks in file order.
class SegmentScan {
 public:
  struct Part {
    Extent extent;
    bool is_table = false;
  };

  explicit SegmentScan(const SegmentIndex& index);

  // Nothing at the end, and while blocks remain that follow a table which has not been added.
  [[nodiscard]] std::optional<Part> take_part();
  // Call it for each table of take_part(), with no bytes for one that cannot be read.
  void add_table(ByteSpan bytes);

 private:
  // Both are in reverse order.
  std::vector<Extent> tables_;
  std::vector<Extent> blocks_;
  std::size_t awaited_table_count_;
};

// Reads all tables and blocks of `index` from the kOutput file at `path`.
[[nodiscard]] bool is_output_intact(const std::filesystem::path& path, const SegmentIndex& index);

// Reads everything that the manifest of `directory` lists, and returns the files that are missing
// or damaged.
[[nodiscard]] std::vector<std::filesystem::path> list_damaged_files(
    const std::filesystem::path& directory);

}  // namespace slotlog::engine
