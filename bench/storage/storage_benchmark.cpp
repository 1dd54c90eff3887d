// Times one replica's storage. Segments go under the directory in TMPDIR (default /tmp).

#include <benchmark/benchmark.h>

#include <thread>

#include "base/errors.h"
#include "storage/format/genesis.h"
#include "storage/offline/verification.h"
#include "storage/replica_storage.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;
using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kCheckpointInterval = 128 << 20;
constexpr std::uint32_t kFirmCount = 600;

// A started store in a temporary directory, and a valid log to put into it.
class Fixture {
 public:
  explicit Fixture(bool is_buffer_on_disk = false) {
    std::string pattern = fs::temp_directory_path() / "storage-bench-XXXXXX";
    if (::mkdtemp(pattern.data()) == nullptr) throw_system_error("mkdtemp of " + pattern);
    directory_ = pattern;
    options = {.firm_count = kFirmCount,
               .lane_count = 1,
               .data_directory = directory_ / "data",
               .buffer_path = (is_buffer_on_disk ? directory_ : "/dev/shm") /
                              (directory_.filename().string() + ".buffer"),
               .lock_path = directory_ / "lock",
               .is_buffer_on_disk = is_buffer_on_disk};
    write_genesis(options.data_directory, options.owner);
    storage.emplace(options);
    storage->get_store().begin_epoch(Epoch{1}, false);
  }
  Fixture(Fixture&&) = delete;
  ~Fixture() {
    fs::remove(options.buffer_path);
    fs::remove_all(directory_);
  }

  // Computes the next batch, in memory that is then in the cache as the core's orders are.
  void prepare_batch(std::size_t order_count) {
    orders_.clear();
    while (orders_.size() < order_count) {
      const SessionSlot slot =
          make_session_slot(static_cast<FirmId>(order_number_ % kFirmCount), 0);
      const std::uint64_t sequence = order_number_++ / kFirmCount;
      orders_.push_back(
          {make_session_id(slot, 1), sequence,
           sequence == 0 ? EntryType::kSessionOpen : EntryType::kOrder,
           ByteSpan(payload_).first(sequence == 0 ? kSessionNonceSize : payload_size)});
    }
    const auto block_order_count = static_cast<BlockOrderCount>(order_count);
    record_ = make_batch_record(table.get_tip(), 0, orders_, {&block_order_count, 1});
    static_cast<void>(compute_batch_digests(record_, digests_));
  }

  // A lane's and the ordering thread's calls for a batch of one block.
  DigestedBatch commit_batch() {
    ByteSpan bytes = record_;
    const BatchRecord record = read_batch_record(bytes).value();
    const ByteSpan orders = record.get_orders();
    BlockStore& blocks = storage->get_block_store(LaneId{});
    const MutableByteSpan space =
        retry_while_full([&] { return blocks.reserve_block(orders.size()); });
    std::ranges::copy(orders, space.begin());
    const StoredBlock block{blocks.publish_block(digests_.front()),
                            static_cast<std::uint32_t>(orders.size()), record.header.order_count};

    Store& store = storage->get_store();
    const BatchHandle handle = retry_while_full([&] {
      return store.publish_cut(record.header, {&block, 1});
    });
    const RankedPosition voted{View{1}, record.header.position};
    store.save_vote_record({voted, {}});
    store.save_vote_record({voted, voted});
    store.commit_batch(handle);
    return {record, digests_};
  }

  void write_log(std::uint64_t byte_count) {
    for (const std::uint64_t end = table.get_log_size() + byte_count; table.get_log_size() < end;) {
      const std::uint64_t interval_count = table.get_log_size() / kCheckpointInterval;
      prepare_batch(batch_order_count);
      table.apply_batch(commit_batch().record);
      if (table.get_log_size() / kCheckpointInterval == interval_count) continue;
      storage->get_checkpoint_store().save_checkpoint(
          {table.get_tip().position}, get_last_index(table.get_tip()), table.encode_table());
    }
  }

  // As at the highest rates of orders of `size` bytes.
  void select_payload_size(std::size_t size) {
    payload_size = size;
    batch_order_count = std::min<std::size_t>(128, kMaxBlockSize / (kOrderHeaderSize + size));
  }

  void flush_log() {
    while (storage->poll_writer() == Duration::zero()) {
    }
  }

  void restart_storage() {
    storage->shut_down();
    storage.emplace(options);
  }

  // By default those of the standard workload.
  std::size_t payload_size = 117;
  std::size_t batch_order_count = 8;
  Options options;
  std::optional<ReplicaStorage> storage;
  SessionTable table{kFirmCount};

 private:
  template <class Attempt>
  typename std::invoke_result_t<Attempt>::value_type retry_while_full(const Attempt& attempt) {
    while (true) {
      if (const auto result = attempt()) return *result;
      storage->sync_buffer();
      storage->poll_writer();
    }
  }

  fs::path directory_;
  std::array<std::byte, kMaxPayloadSize> payload_{};
  std::uint64_t order_number_ = 0;
  std::vector<Order> orders_;
  std::vector<Digest> digests_;
  ByteVector record_;
};

// Includes one clock read and a fence, which waits for the stores as the next message would.
void time_commit(benchmark::State& state) {
  Fixture fixture(state.range(1) != 0);
  for ([[maybe_unused]] auto iteration : state) {
    fixture.prepare_batch(state.range(0));
    const auto start = Clock::now();
    const DigestedBatch batch = fixture.commit_batch();
    fixture.storage->sync_buffer();
    std::atomic<int>().exchange(1);
    state.SetIterationTime(Seconds(Clock::now() - start).count());
    fixture.table.apply_batch(batch.record);
  }
}
BENCHMARK(time_commit)
    ->ArgNames({"orders", "disk"})
    ->UseManualTime()
    ->Iterations(200'000)
    ->Args({1, 0})
    ->Args({8, 0});
BENCHMARK(time_commit)
    ->ArgNames({"orders", "disk"})
    ->UseManualTime()
    ->Iterations(2'000)
    ->Args({8, 1});

void time_writer(benchmark::State& state) {
  constexpr std::uint64_t kByteCount = 320 << 20;
  Fixture fixture;
  fixture.select_payload_size(state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    state.PauseTiming();
    fixture.write_log(kByteCount);
    state.ResumeTiming();
    fixture.flush_log();
  }
  state.SetBytesProcessed(static_cast<std::int64_t>(state.iterations() * kByteCount));
}
BENCHMARK(time_writer)
    ->ArgName("size")
    ->Arg(64)
    ->Arg(4096)
    ->UseRealTime()
    ->Iterations(2)
    ->Unit(benchmark::kMillisecond);

// What the maintenance thread does for each byte: it reads, applies, and encodes and hashes tables.
void time_checkpointer(benchmark::State& state) {
  constexpr std::uint64_t kByteCount = 2 * kCheckpointInterval;
  Fixture fixture;
  fixture.select_payload_size(state.range(0));
  fixture.write_log(kByteCount);
  const auto reader = fixture.storage->create_reader();
  SessionTable table(kFirmCount);
  Seconds table_time{};
  for ([[maybe_unused]] auto iteration : state) {
    while (table.get_log_size() < kByteCount) {
      const std::uint64_t interval_count = table.get_log_size() / kCheckpointInterval;
      ByteSpan records = reader->read_batches(table.get_tip().position.batch_number + 1, UINT64_MAX,
                                              kMaxBatchRecordSize);
      while (const auto batch = read_batch_record(records)) table.apply_batch(*batch);
      if (table.get_log_size() / kCheckpointInterval == interval_count) continue;
      const auto start = Clock::now();
      benchmark::DoNotOptimize(crypto::compute_digest({table.encode_table()}));
      table_time += Clock::now() - start;
    }
  }
  state.counters["ms_per_table"] = table_time.count() * 1e3 / 2;
  state.SetBytesProcessed(kByteCount);
}
BENCHMARK(time_checkpointer)
    ->ArgName("size")
    ->Arg(64)
    ->Arg(4096)
    ->UseRealTime()
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

void time_reader(benchmark::State& state) {
  Fixture fixture;
  fixture.write_log(320 << 20);
  if (state.range(0) != 0) fixture.restart_storage();
  std::int64_t byte_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const auto reader = fixture.storage->create_reader();
    std::uint64_t number = 1;
    for (ByteSpan records;
         !(records = reader->read_batches(number, UINT64_MAX, kMaxBatchRecordSize)).empty();) {
      byte_count += std::ssize(records);
      while (read_batch_record(records)) ++number;
    }
  }
  state.SetBytesProcessed(byte_count);
}
BENCHMARK(time_reader)
    ->ArgName("segments")
    ->DenseRange(0, 1)
    ->UseRealTime()
    ->Iterations(3)
    ->Unit(benchmark::kMillisecond);

// Both logs end half an interval after a checkpoint.
void time_restart(benchmark::State& state) {
  Fixture fixture;
  fixture.write_log(state.range(0) << 20);
  fixture.flush_log();
  for ([[maybe_unused]] auto iteration : state) fixture.storage.emplace(fixture.options);
}
BENCHMARK(time_restart)
    ->ArgName("log_mib")
    ->Arg(192)
    ->Arg(1984)
    ->UseRealTime()
    ->Iterations(3)
    ->Unit(benchmark::kMillisecond);

void time_verification(benchmark::State& state) {
  constexpr std::int64_t kByteCount = std::int64_t{2} << 30;
  Fixture fixture;
  fixture.write_log(kByteCount);
  fixture.flush_log();
  for ([[maybe_unused]] auto iteration : state) {
    if (!verify_replicas({{fixture.options}}, state.range(0)).has_passed()) {
      state.SkipWithError("verification failed");
    }
  }
  state.SetBytesProcessed(state.iterations() * kByteCount);
}
BENCHMARK(time_verification)
    ->ArgName("threads")
    ->Arg(1)
    ->Arg(8)
    ->UseRealTime()
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace slotlog::storage
