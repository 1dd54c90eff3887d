#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "storage/replica_storage.h"
#include "unit/storage/test_log.h"

namespace slotlog::storage {

// Fast for tests that sync thousands of times.
inline const std::filesystem::path kMemoryFileSystem = "/dev/shm";

// One replica's storage in a temporary directory, driven as the core and its threads drive it.
class TestReplica {
 public:
  explicit TestReplica(TestLog& log, std::uint8_t id = 0,
                       const std::filesystem::path& parent_directory = testing::TempDir());
  TestReplica(TestReplica&&) = delete;
  ~TestReplica();

  // Opens the files without beginning an epoch.
  const protocol::StoredState& open_storage();
  // Opens the files, then begins the next epoch.
  const protocol::StoredState& start();
  void crash() { storage_.reset(); }
  void shut_down();

  ReplicaStorage& get_storage() { return *storage_; }
  protocol::Store& get_store() { return storage_->get_store(); }
  [[nodiscard]] std::uint64_t get_batch_count() const { return batch_count_; }

  // Returns nothing if the buffer is full. A batch with blocks is stored as a cut, with its blocks
  // in consecutive lanes, if `options` has lanes.
  std::optional<protocol::BatchHandle> try_publish_batch(const protocol::DigestedBatch& batch);
  // Runs the writer if the buffer is full.
  protocol::BatchHandle publish_batch(const protocol::DigestedBatch& batch);
  bool try_commit_batch();
  void commit_batches(std::uint64_t count);
  // Runs the writer until it has no backlog.
  void flush();
  // Commits `block_count` times `batches_per_block` batches, and flushes each group.
  void write_blocks(std::uint64_t block_count, std::uint64_t batches_per_block = 3);
  // Queues a checkpoint, without running the writer.
  void queue_checkpoint(std::uint64_t batch_number);
  // Stores a checkpoint at the last committed batch.
  void write_checkpoint();
  // The same with a certificate, whose signatures are blank.
  void write_certified_checkpoint();
  // Polls retention, with a clock that advances 200 ms per poll, until `condition` is true.
  void run_retention_until(const std::function<bool()>& condition);
  // Polls retention, which has no archive command, until it has nothing to remove.
  void trim_log();

  // Copies all files, the buffer included, or replaces them by such a copy.
  void save_files(const std::string& name) const;
  void restore_files(const std::string& name) const;
  void restore_data_directory(const std::string& name) const;

  [[nodiscard]] std::vector<std::filesystem::path> list_segment_paths() const;
  // Expects that a new reader returns exactly the committed batches that are not trimmed.
  void expect_log();

  Options options;

 private:
  std::optional<protocol::BatchHandle> try_publish_cut(const protocol::DigestedBatch& batch);

  TestLog* log_;
  std::filesystem::path directory_;
  std::unique_ptr<ReplicaStorage> storage_;
  std::optional<protocol::StoredState> state_;
  std::uint64_t batch_count_ = 0;
  std::array<protocol::BlockHandle, protocol::kMaxLaneCount> last_taken_blocks_{};
  MonotonicTime now_ = std::chrono::steady_clock::now();
};

protocol::CertifiedTable make_certified_table(TestLog& log, std::uint64_t batch_count);

// Expects that `records` are consecutive batches of `log` from `batch_number`. Returns their count.
std::uint64_t check_records(ByteSpan records, TestLog& log, std::uint64_t batch_number);

void flip_bit(const std::filesystem::path& path, std::uint64_t offset);

// While it exists, each fdatasync of the process first calls `hook`, and fails with the errno value
// that it returns unless that is 0.
class SyncHook {
 public:
  explicit SyncHook(std::function<int(const std::filesystem::path&)> hook);
  SyncHook(SyncHook&&) = delete;
  ~SyncHook();
};

}  // namespace slotlog::storage
