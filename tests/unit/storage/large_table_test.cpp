// Session tables that take the writer several steps.

#include "base/whole_file.h"
#include "storage/checkpoints/checkpoint_files.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

class LargeTableTest : public testing::Test {
 protected:
  LargeTableTest() {
    replica.start();
    replica.write_blocks(1);
  }

  // The writer does not decode a table, so arbitrary bytes stand for one.
  static ByteVector make_table(std::size_t size) {
    ByteVector table(size);
    for (std::size_t index = 0; index < size; ++index) table[index] = std::byte(index % 251);
    return table;
  }

  // Returns the path that the table will have.
  std::filesystem::path queue_table(const ByteVector& table) {
    const protocol::LogTip tip = log.get_tip(replica.get_batch_count());
    replica.get_storage().get_checkpoint_store().save_checkpoint({tip.position},
                                                                 get_last_index(tip), table);
    return get_table_path(replica.options.data_directory, tip.position.batch_number);
  }

  bool has_table(const std::filesystem::path& path, const ByteVector& expected) const {
    const ByteVector bytes = read_checksummed_file(path).value_or(ByteVector{});
    const auto table = get_encoded_table(bytes, replica.options);
    return table && std::ranges::equal(*table, expected);
  }

  const ByteVector large_table = make_table(TableFileWriter::kStepSize * 5 / 2);
  TestLog log;
  TestReplica replica{log};
};

TEST_F(LargeTableTest, SegmentsAreWrittenBetweenItsSteps) {
  const std::filesystem::path path = queue_table(large_table);
  EXPECT_EQ(replica.get_storage().poll_writer(), Duration::zero());
  replica.commit_batches(1);
  replica.get_storage().poll_writer();
  EXPECT_EQ(replica.get_storage().get_durable_index(),
            get_last_index(log.get_tip(replica.get_batch_count())));
  EXPECT_FALSE(std::filesystem::exists(path));

  const std::filesystem::path next_path = queue_table(make_table(100));
  replica.flush();
  EXPECT_TRUE(has_table(path, large_table));
  EXPECT_TRUE(has_table(next_path, make_table(100)));
}

TEST_F(LargeTableTest, StartsAgainAfterAFailedSync) {
  const std::filesystem::path path = queue_table(large_table);
  {
    const SyncHook hook([](const std::filesystem::path& synced_path) {
      return synced_path.filename() == "table.tmp" ? EIO : 0;
    });
    replica.flush();
  }
  EXPECT_FALSE(std::filesystem::exists(path));
  replica.flush();
  EXPECT_TRUE(has_table(path, large_table));
}

TEST_F(LargeTableTest, FileMayEndAtOrBesideAStep) {
  const std::filesystem::path path = replica.options.data_directory / "test.table";
  write_table_file(replica.options, path, make_table(1));
  const std::size_t prefix_size = std::filesystem::file_size(path) - 1;
  for (const std::size_t extra_size : {0, 1, 2}) {
    const ByteVector table = make_table(TableFileWriter::kStepSize - prefix_size - 1 + extra_size);
    write_table_file(replica.options, path, table);
    EXPECT_TRUE(has_table(path, table)) << extra_size;
  }
}

}  // namespace
}  // namespace slotlog::storage
