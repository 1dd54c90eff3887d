#include "engine/output_history.h"

#include <malloc.h>

#include <thread>

#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

class OutputHistoryTest : public EngineTest {
 protected:
  OutputHistoryTest() { history_.restart_history(0, 0, {}); }

  // Each record fills a block of firm 0.
  void store_segment(std::uint64_t last_index, std::size_t block_count) {
    const ByteVector record(kMaxBlockBytes / 2 + 1);
    for (std::size_t count = 0; count < block_count; ++count) history_.append_record(0, record);
    history_.finish_segment(last_index);
    ASSERT_TRUE(
        client::run_until([&] { return context_.synced_output_index == last_index; },
                          [] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }));
  }

  Context context_{options_};
  OutputHistory history_{context_, [] {}};
};

TEST_F(OutputHistoryTest, AGapWithOnlyTheFirstMessagesOfAFirmEndsTheOffer) {
  store_segment(100, 1);
  history_.restart_history(600, 600, std::array<std::uint64_t, 2>{1, 5});
  EXPECT_EQ(history_.get_first_index(), UINT64_MAX);
  history_.append_record(1, ByteVector(20));
  store_segment(700, 1);
  history_.restart_history(700, 700, std::array<std::uint64_t, 2>{2, 6});
  EXPECT_EQ(history_.get_first_index(), 601U);
}

TEST_F(OutputHistoryTest, EntriesWithoutOutputAreNoGap) {
  store_segment(100, 1);
  history_.restart_history(600, 600, std::array<std::uint64_t, 2>{1, 0});
  EXPECT_EQ(history_.get_first_index(), 1U);
}

TEST_F(OutputHistoryTest, ARestartDoesNotChangeTheOffer) {
  history_.restart_history(100, 100, std::array<std::uint64_t, 2>{0, 5});
  store_segment(200, 1);
  store_segment(300, 0);
  store_segment(400, 1);
  const std::uint64_t first_index = history_.get_first_index();
  history_.restart_history(400, 400, std::array<std::uint64_t, 2>{2, 5});
  EXPECT_EQ(history_.get_first_index(), first_index);
}

// Any further allocation per block would fragment the applying thread's heap.
TEST_F(OutputHistoryTest, AStoredBlockKeepsOnlyItsLocationInMemory) {
#ifdef SLOTLOG_SANITIZED
  GTEST_SKIP() << "mallinfo2() does not count a sanitizer's allocations";
#endif
  constexpr std::size_t kBlocksPerSegment = 100;
  // These blocks exceed the cache.
  constexpr std::size_t kSegmentCount = 25;
  reader_.reset();
  std::uint64_t last_index = 0;
  const auto store_segments = [&] {
    for (std::size_t count = 0; count < kSegmentCount; ++count)
      store_segment(++last_index, kBlocksPerSegment);
  };
  store_segments();
  const std::size_t initial_bytes = mallinfo2().uordblks;
  store_segments();
  EXPECT_LT(mallinfo2().uordblks,
            initial_bytes + kSegmentCount * kBlocksPerSegment * 2 * sizeof(BlockLocation));
}

}  // namespace
}  // namespace slotlog::engine
