// Alters and cuts the files of a killed replica, the buffer included, then starts it and commits
// more. Whatever log it keeps is a prefix of the original, and it serves no other bytes.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <cstdlib>

#include "base/errors.h"
#include "base/whole_file.h"
#include "storage/buffer/buffer_format.h"
#include "storage/format/genesis.h"
#include "storage/format/manifest.h"
#include "storage/replica_storage.h"
#include "unit/storage/test_log.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;
using namespace protocol;

constexpr std::uint64_t kBatchCount = 24;

void require_condition(bool condition) {
  if (!condition) std::abort();
}

class Harness {
 public:
  Harness() {
    std::string pattern = "/dev/shm/storage-fuzzer-XXXXXX";
    require_condition(::mkdtemp(pattern.data()) != nullptr);
    directory_ = pattern;
    options_ = {.firm_count = kTestFirmCount,
                .data_directory = directory_ / "live",
                .buffer_path = directory_ / "live/buffer",
                .lock_path = directory_ / "lock",
                .buffer_bytes = kMinBufferBytes,
                .segment_bytes = 4 * kDirectIoAlignment};
    write_original_files();
    fs::rename(options_.data_directory, directory_ / "original");
  }
  ~Harness() { fs::remove_all(directory_); }

  void run_input(FuzzedDataProvider& data) {
    fs::remove_all(options_.data_directory);
    fs::copy(directory_ / "original", options_.data_directory, fs::copy_options::recursive);
    for (int count = 0; count < 8 && data.remaining_bytes() > 0; ++count) alter_file(data);
    const bool may_refuse = are_both_manifest_copies_altered();
    try {
      ReplicaStorage storage(options_);
      check_storage(storage);
    } catch (const InputError&) {
      // The buffer's format version or generation was altered.
    } catch (const std::runtime_error& error) {
      // The manifest is the only file whose damage may prevent a start.
      if (!may_refuse || !std::string_view(error.what()).starts_with("both copies in")) throw;
    }
  }

 private:
  void commit_batch(ReplicaStorage& storage, std::uint64_t batch_number) {
    const DigestedBatch batch = log_.get_batch(batch_number);
    Store& store = storage.get_store();
    const auto space = store.reserve_batch(batch.record.header);
    if (!space) std::abort();
    std::ranges::copy(batch.record.bytes, space->record.begin());
    std::ranges::copy(batch.digests, space->digests.begin());
    store.commit_batch(store.publish_batch());
  }

  void write_original_files() {
    write_genesis(options_.data_directory, options_.owner);
    ReplicaStorage storage(options_);
    storage.get_store().begin_epoch(Epoch{1}, false);
    storage.get_checkpoint_store().save_checkpoint({log_.get_tip(7).position},
                                                   get_last_index(log_.get_tip(7)),
                                                   log_.make_table(7).encode_table());
    // The batches up to the checkpoint have no blocks, as in disk format 1.
    log_.set_max_block_order_count(2);
    for (std::uint64_t number = 1; number <= kBatchCount; ++number) {
      commit_batch(storage, number);
      if (number % 2 == 0 && number < 18) storage.poll_writer();
    }
    for (const auto& entry : fs::recursive_directory_iterator(options_.data_directory)) {
      if (entry.is_regular_file()) paths_.push_back(entry.path());
    }
    std::sort(paths_.begin(), paths_.end());
  }

  void alter_file(FuzzedDataProvider& data) {
    const File file(paths_[data.ConsumeIntegralInRange<std::size_t>(0, paths_.size() - 1)], O_RDWR);
    // Most of the buffer is unused.
    const std::uint64_t used_size = std::min<std::uint64_t>(file.get_size(), 2 * kBufferHeaderSize);
    const auto offset = data.ConsumeIntegralInRange<std::uint64_t>(0, used_size);
    const auto bytes = data.ConsumeBytes<std::uint8_t>(data.ConsumeIntegralInRange(0, 8));
    if (bytes.empty()) return file.set_size(offset);
    file.write_at(offset, std::as_bytes(std::span(bytes)));
  }

  // The first copy starts at offset 0, and the second one in the middle of the file. A cut that
  // leaves the first one whole must not prevent a start.
  [[nodiscard]] bool are_both_manifest_copies_altered() const {
    const ByteVector original = read_whole_file(get_manifest_path(directory_ / "original")).value();
    const ByteVector altered = read_whole_file(get_manifest_path(options_.data_directory)).value();
    const std::size_t half_size = original.size() / 2;
    ByteSpan input = original;
    ByteSpan envelope;
    require_condition(read_value(input, envelope));
    const std::size_t copy_size = original.size() - input.size();
    const auto is_altered = [&](std::size_t offset) {
      return altered.size() < offset + copy_size ||
             !std::ranges::equal(ByteSpan(original).subspan(offset, copy_size),
                                 ByteSpan(altered).subspan(offset, copy_size));
    };
    return is_altered(0) && (altered.size() / 2 != half_size || is_altered(half_size));
  }

  void check_storage(ReplicaStorage& storage) {
    const StoredState state = storage.take_stored_state();
    const std::uint64_t batch_count = state.table.get_tip().position.batch_number;
    require_condition(batch_count <= kBatchCount &&
                      state.table.get_tip() == log_.get_tip(batch_count));
    storage.get_store().begin_epoch(Epoch{2}, !state.damage.empty());
    for (const BatchHandle handle : state.uncommitted_batches) {
      storage.get_store().discard_batch(handle);
    }
    commit_batch(storage, batch_count + 1);
    storage.shut_down();
    const auto reader = storage.create_reader();
    for (std::uint64_t number = 1; number <= batch_count + 1; ++number) {
      const ByteSpan record = reader->read_batches(number, number, 0);
      require_condition(record.empty()
                            ? number <= batch_count
                            : std::ranges::equal(record, log_.get_batch(number).record.bytes));
    }
  }

  TestLog log_;
  fs::path directory_;
  Options options_;
  std::vector<fs::path> paths_;
};

}  // namespace
}  // namespace slotlog::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static slotlog::storage::Harness harness;
  FuzzedDataProvider provider(data, size);
  harness.run_input(provider);
  return 0;
}
