#include "storage/segments/range_download.h"

#include "storage/segments/segment_verification.h"
#include "unit/fetch/fetch_network.h"
#include "unit/storage/test_replica.h"

namespace slotlog::storage {
namespace {

// About 5 MB, which three threads verify.
constexpr std::uint64_t kBatchCount = 150;

class RangeDownloadTest : public testing::Test {
 protected:
  // The batches before `first_true_number` are those of a fork that begins with batch 2.
  ByteVector make_records(std::uint64_t first_true_number = 1) {
    ByteVector records;
    for (std::uint64_t number = 1; number <= kBatchCount; ++number) {
      const ByteSpan bytes =
          (number < first_true_number ? fork : log).get_batch(number).record.bytes;
      records.insert(records.end(), bytes.begin(), bytes.end());
    }
    return records;
  }

  std::shared_ptr<RangeDownload> download_range(ByteVector records,
                                                std::uint64_t max_bytes = UINT64_MAX) {
    fetch::testing::MemoryStore store;
    store.objects[1] = std::move(records);
    fetch::Fetcher fetcher({&store}, {});
    const RangeDownload::Parameters parameters{
        replica.options.owner.cluster, {{}, log.get_tip(kBatchCount)}, "range.tmp", max_bytes};
    auto download = std::make_shared<RangeDownload>(parameters, catalog, MonotonicTime{});
    fetcher.add_download(download);
    while (fetcher.poll_downloads({})) {
    }
    return download;
  }

  TestLog log{30, 4096};
  TestLog fork{30, 4096, 2};
  TestReplica replica{log, 0, kMemoryFileSystem};
  SegmentCatalog catalog{replica.options.data_directory};
};

TEST_F(RangeDownloadTest, WritesTheSegment) {
  const auto download = download_range(make_records());
  ASSERT_EQ(download->get_outcome(), fetch::Outcome::kVerified);
  EXPECT_GT(download->get_byte_count(), 4 * kMebibyte);
  download->get_rewrite().replace_segments();
  const SegmentVerification result = verify_segment(catalog.get_path({}), {});
  EXPECT_FALSE(result.damage);
  EXPECT_EQ(result.tip, log.get_tip(kBatchCount));
}

// One of these splices is between two threads' batches.
TEST_F(RangeDownloadTest, ForkThatEndsWithTrueBatchesIsRefuted) {
  for (std::uint64_t first_true_number = 40; first_true_number < 100; ++first_true_number) {
    EXPECT_EQ(download_range(make_records(first_true_number))->get_outcome(),
              fetch::Outcome::kRefuted)
        << first_true_number;
  }
}

TEST_F(RangeDownloadTest, AlteredOrCutRangeIsRefuted) {
  const std::size_t size = make_records().size();
  for (std::size_t offset = 0; offset < size; offset += size / 10) {
    ByteVector records = make_records();
    records[offset] ^= std::byte{1};
    EXPECT_EQ(download_range(records)->get_outcome(), fetch::Outcome::kRefuted) << offset;
    records.resize(offset);
    EXPECT_EQ(download_range(records)->get_outcome(), fetch::Outcome::kRefuted) << offset;
  }
}

TEST_F(RangeDownloadTest, RangeAboveTheSizeLimitIsRefuted) {
  const ByteVector records = make_records();
  EXPECT_EQ(download_range(records, records.size())->get_outcome(), fetch::Outcome::kVerified);
  EXPECT_EQ(download_range(records, records.size() - 1)->get_outcome(), fetch::Outcome::kRefuted);
}

}  // namespace
}  // namespace slotlog::storage
