#include "storage/maintenance/scrubber.h"

#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

namespace fs = std::filesystem;

TEST(ScrubberTest, NoSegmentStaysOpenBetweenPasses) {
  TestLog log;
  TestReplica replica(log);
  replica.start();
  replica.write_blocks(3);
  replica.shut_down();
  SegmentCatalog catalog(replica.options.data_directory);
  catalog.set_durable_point({log.get_tip(replica.get_batch_count())});
  Scrubber scrubber(catalog);
  scrubber.scrub_if_due(std::chrono::steady_clock::now());

  const fs::path directory = fs::canonical(replica.options.data_directory);
  for (const fs::path& descriptor : fs::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    EXPECT_THAT(fs::read_symlink(descriptor, error).string(),
                testing::Not(testing::StartsWith(directory.string())));
  }
}

}  // namespace
}  // namespace slotlog::storage
