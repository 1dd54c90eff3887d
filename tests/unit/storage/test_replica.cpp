#include "unit/storage/test_replica.h"

#include <sys/syscall.h>

#include <thread>

#include "base/file_io.h"
#include "storage/format/genesis.h"
#include "storage/segments/segment_format.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

std::function<int(const fs::path&)> sync_hook;

void replace_directory(const fs::path& source, const fs::path& target) {
  fs::remove_all(target);
  fs::copy(source, target, fs::copy_options::recursive);
}

}  // namespace

TestReplica::TestReplica(TestLog& log, std::uint8_t id, const fs::path& parent_directory)
    : log_(&log) {
  std::string pattern = parent_directory / "storage-test-XXXXXX";
  directory_ = ::mkdtemp(pattern.data());
  options = {.owner = {{{std::byte{7}}, 1}, ReplicaId{id}},
             .firm_count = kTestFirmCount,
             .data_directory = directory_ / "live/data",
             .buffer_path = directory_ / "live/buffer",
             .lock_path = directory_ / "lock",
             .buffer_bytes = kMinBufferBytes,
             .segment_bytes = 64 * 1024};
  write_genesis(options.data_directory, options.owner);
}

TestReplica::~TestReplica() { fs::remove_all(directory_); }

const StoredState& TestReplica::open_storage() {
  storage_.reset();
  last_taken_blocks_ = {};
  storage_ = std::make_unique<ReplicaStorage>(options);
  const StoredState& state = state_.emplace(storage_->take_stored_state());
  batch_count_ = state.table.get_tip().position.batch_number;
  return state;
}

const StoredState& TestReplica::start() {
  const StoredState& state = open_storage();
  const Epoch epoch{get_value(std::max(state.disk_epoch, state.buffer_epoch)) + 1};
  get_store().begin_epoch(epoch, !state.damage.empty());
  storage_->sync_buffer();
  return state;
}

void TestReplica::shut_down() {
  storage_->shut_down();
  storage_.reset();
}

std::optional<BatchHandle> TestReplica::try_publish_cut(const DigestedBatch& batch) {
  const BatchHeader& header = batch.record.header;
  std::vector<StoredBlock> blocks;
  ByteSpan orders = batch.record.get_orders();
  std::span<const Digest> digests = batch.digests;
  visit_list<BlockOrderCount>(batch.record.get_block_order_counts(), [&](BlockOrderCount count) {
    const ByteSpan start = orders;
    Order order;
    for (std::size_t index = 0; index < count; ++index) ASSERT_TRUE(read_value(orders, order));
    const ByteSpan bytes = start.first(start.size() - orders.size());
    const auto lane =
        static_cast<LaneId>((header.position.batch_number + blocks.size()) % options.lane_count);
    BlockStore& store = storage_->get_block_store(lane);
    if (const auto space = store.reserve_block(bytes.size())) {
      std::ranges::copy(bytes, space->begin());
      blocks.push_back({store.publish_block(digests.front()),
                        static_cast<std::uint32_t>(bytes.size()), count, lane});
    }
    digests = digests.subspan(1);
  });
  const auto handle =
      blocks.size() == header.block_count ? get_store().publish_cut(header, blocks) : std::nullopt;
  for (const StoredBlock& block : blocks) {
    BlockHandle& last_taken = last_taken_blocks_[get_value(block.lane)];
    if (handle) {
      last_taken = block.handle;
    } else {
      storage_->get_block_store(block.lane).discard_blocks_after(last_taken);
    }
  }
  return handle;
}

std::optional<BatchHandle> TestReplica::try_publish_batch(const DigestedBatch& batch) {
  if (!has_order_digests(batch.record.header) && options.lane_count > 0)
    return try_publish_cut(batch);
  const auto space = get_store().reserve_batch(batch.record.header);
  if (!space) return std::nullopt;
  std::ranges::copy(batch.record.bytes, space->record.begin());
  std::ranges::copy(batch.digests, space->digests.begin());
  return get_store().publish_batch();
}

BatchHandle TestReplica::publish_batch(const DigestedBatch& batch) {
  // A buffer on disk frees space in one sync and reuses it after the next.
  for (int attempt = 0; attempt < 3; ++attempt) {
    if (const auto handle = try_publish_batch(batch)) return *handle;
    flush();
  }
  throw std::runtime_error("the buffer stays full");
}

bool TestReplica::try_commit_batch() {
  const auto handle = try_publish_batch(log_->get_batch(batch_count_ + 1));
  if (!handle) return false;
  get_store().commit_batch(*handle);
  ++batch_count_;
  return true;
}

void TestReplica::commit_batches(std::uint64_t count) {
  for (; count > 0; --count) {
    get_store().commit_batch(publish_batch(log_->get_batch(++batch_count_)));
  }
  storage_->sync_buffer();
}

void TestReplica::flush() {
  storage_->sync_buffer();
  while (storage_->poll_writer() == Duration::zero()) {
  }
}

void TestReplica::write_blocks(std::uint64_t block_count, std::uint64_t batches_per_block) {
  for (; block_count > 0; --block_count) {
    commit_batches(batches_per_block);
    flush();
  }
}

void TestReplica::queue_checkpoint(std::uint64_t batch_number) {
  storage_->get_checkpoint_store().save_checkpoint({log_->get_tip(batch_number).position},
                                                   get_last_index(log_->get_tip(batch_number)),
                                                   log_->make_table(batch_number).encode_table());
}

void TestReplica::write_checkpoint() {
  queue_checkpoint(batch_count_);
  flush();
}

void TestReplica::write_certified_checkpoint() {
  write_checkpoint();
  storage_->get_checkpoint_store().save_certificate(
      make_certified_table(*log_, batch_count_).certificate);
  flush();
}

void TestReplica::run_retention_until(const std::function<bool()>& condition) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  do {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    now_ += std::chrono::milliseconds(200);
    storage_->poll_maintenance(now_);
    if (!options.retention.archive_command.empty()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  } while (!condition());
}

void TestReplica::trim_log() {
  std::uint64_t trimmed_count = storage_->get_status().retention.trimmed_segment_count;
  run_retention_until([&] {
    const std::uint64_t count = storage_->get_status().retention.trimmed_segment_count;
    return std::exchange(trimmed_count, count) == count;
  });
}

void TestReplica::save_files(const std::string& name) const {
  replace_directory(directory_ / "live", directory_ / name);
}

void TestReplica::restore_files(const std::string& name) const {
  replace_directory(directory_ / name, directory_ / "live");
}

void TestReplica::restore_data_directory(const std::string& name) const {
  replace_directory(directory_ / name / "data", options.data_directory);
}

std::vector<fs::path> TestReplica::list_segment_paths() const {
  std::vector<fs::path> paths;
  for (const SegmentId id : list_segments(options.data_directory)) {
    paths.push_back(get_segment_path(options.data_directory, id));
  }
  return paths;
}

void TestReplica::expect_log() {
  const auto reader = storage_->create_reader();
  std::uint64_t count = storage_->get_transfer_store().get_first_batch_number() - 1;
  for (ByteSpan records;
       !(records = reader->read_batches(count + 1, UINT64_MAX, 10'000)).empty();) {
    count += check_records(records, *log_, count + 1);
  }
  EXPECT_EQ(count, batch_count_);
  EXPECT_EQ(reader->get_committed_index(), get_last_index(log_->get_tip(batch_count_)));
}

CertifiedTable make_certified_table(TestLog& log, std::uint64_t batch_count) {
  ByteVector table = log.make_table(batch_count).encode_table();
  const Checkpoint checkpoint{log.get_tip(batch_count).position, crypto::compute_digest({table})};
  return {{checkpoint}, std::move(table)};
}

std::uint64_t check_records(ByteSpan records, TestLog& log, std::uint64_t batch_number) {
  std::uint64_t count = 0;
  while (!records.empty()) {
    const ByteSpan expected = log.get_batch(batch_number + count++).record.bytes;
    if (records.size() < expected.size() ||
        std::memcmp(records.data(), expected.data(), expected.size()) != 0) {
      ADD_FAILURE() << "wrong bytes in batch " << batch_number + count - 1;
      break;
    }
    records = records.subspan(expected.size());
  }
  return count;
}

void flip_bit(const fs::path& path, std::uint64_t offset) {
  const File file(path, O_RDWR);
  std::array<std::byte, 1> byte{};
  ASSERT_EQ(file.read_at(offset, byte).size(), 1U);
  byte[0] ^= std::byte{1} << (offset % 8);
  file.write_at(offset, byte);
}

SyncHook::SyncHook(std::function<int(const fs::path&)> hook) { sync_hook = std::move(hook); }

SyncHook::~SyncHook() { sync_hook = nullptr; }

}  // namespace slotlog::storage

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  using slotlog::storage::sync_hook;
  if (sync_hook) {
    errno = sync_hook(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
    if (errno != 0) return -1;
  }
  return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
}
