// The reader against a writer in another process. check_ring_mutations.py removes each of the
// reader's checks in turn and expects the matching test here to fail.

#include <gmock/gmock.h>

#include <chrono>
#include <numeric>
#include <random>
#include <thread>

#include "unit/ring/test_ring.h"
#include "unit/ring/writer_process.h"

namespace slotlog::ring {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kSlotCount = 256;
constexpr Geometry kGeometry{.slot_count = kSlotCount};

// Polls until `is_done` returns true. Each record must be the body seeded with its incarnation.
void check_records_until(TestRing& ring, std::size_t size,
                         const std::function<bool(std::size_t record_count)>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  for (std::size_t record_count = 0; !is_done(record_count);) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    const Position incarnation = ring.reader.get_position();
    const ReadResult result = ring.reader.read_record(ring.buffer);
    if (result.status != ReadStatus::kRecord) continue;
    ASSERT_TRUE(std::ranges::equal(result.record, make_body(incarnation, size)))
        << "wrong bytes at incarnation " << incarnation;
    ++record_count;
  }
}

void expect_no_writer_fault(const TestRing& ring) {
  EXPECT_EQ(ring.counters.get_counts().stale, 0);
  EXPECT_EQ(ring.counters.get_counts().malformed, 0);
}

TEST(RingProcess, ReaderStoppedForOneMillisecondCountsOverrunAndResumes) {
  TestRing ring(kGeometry);
  const WriterProcess writer([&] {
    for (;;) ring.writer.write_record(make_body(ring.writer.get_position(), 64));
  });
  for (int pause = 0; pause < 20 && !HasFailure(); ++pause) {
    const std::uint64_t overruns = ring.counters.get_counts().overrun;
    std::this_thread::sleep_for(1ms);
    check_records_until(ring, 64, [&](std::size_t record_count) {
      if (record_count % 100 == 99) std::this_thread::sleep_for(1ms);  // The writer may be slow.
      return record_count >= 50 && ring.counters.get_counts().overrun > overruns;
    });
  }
  expect_no_writer_fault(ring);
}

TEST(RingProcess, LargeBodiesUnderConstantPollingAreTornAndNeverWrong) {
  TestRing ring({.slot_count = 128});
  // The writer tears records by lapping the reader, but only while both have a core. So it also
  // lands the front half of some records early, as a network may.
  const WriterProcess writer([&] {
    for (std::size_t count = 0;; ++count) {
      const Position position = ring.writer.get_position();
      const ByteVector body = make_body(position, 4096);
      if (count % 1000 == 0) {
        const auto image = make_image(ring.geometry, position, make_header(position, body), body);
        store_image(ring.memory, ring.geometry, position, std::span(image).first(image.size() / 2));
        std::this_thread::sleep_for(100us);
      }
      ring.writer.write_record(body);
      if (count % 1000 == 1) std::this_thread::sleep_for(100us);
    }
  });
  check_records_until(ring, 4096, [&](std::size_t record_count) {
    const RefusalCounts counts = ring.counters.get_counts();
    return counts.malformed > 0 || (record_count >= 20 && counts.torn >= 20);
  });
  expect_no_writer_fault(ring);
}

TEST(RingProcess, WordsLandingInRandomOrderYieldWholeRecords) {
  constexpr std::size_t kSize = 1000;
  constexpr std::size_t kRecordCount = 100;
  TestRing ring(kGeometry);
  const Mapping shared_position = map_shared_memory(sizeof(Word));
  auto* consumed = reinterpret_cast<Word*>(shared_position.get_bytes().data());
  const WriterProcess writer([&] {
    std::mt19937 random(1);
    for (Position position = 0;; position += get_line_count(kSize)) {
      while (load_word(consumed) < position) std::this_thread::yield();
      const ByteVector body = make_body(position, kSize);
      const auto image = make_image(kGeometry, position, make_header(position, body), body);
      std::vector<std::size_t> indexes(image.size());
      std::iota(indexes.begin(), indexes.end(), 0);
      std::ranges::shuffle(indexes, random);
      for (const std::size_t index : indexes) {
        if (index == indexes.back()) std::this_thread::sleep_for(100us);
        store_image_word(ring.memory, kGeometry, position, index, image[index]);
      }
    }
  });
  check_records_until(ring, kSize, [&](std::size_t record_count) {
    store_word(consumed, ring.reader.get_position());
    const RefusalCounts counts = ring.counters.get_counts();
    EXPECT_LE(counts.torn, record_count + 1) << "torn must count once per record";
    return HasFailure() || counts.malformed > 0 ||
           (record_count >= kRecordCount && counts.torn > 0);
  });
  expect_no_writer_fault(ring);
  EXPECT_EQ(ring.counters.get_counts().lost_slots, 0);
}

// Stores a record of `size` bytes that claims `length`, followed by a valid record. The checksum
// matches whatever bytes a reader that trusted `length` would copy.
void expect_forged_length_refused(std::size_t size, std::uint32_t length) {
  TestRing ring({.slot_count = kSlotCount, .max_record_size = 4096});
  const ByteVector next_body = make_body(2, 30);
  const Position next = get_line_count(size);
  run_in_writer_process([&] {
    ByteVector claimed = make_body(1, size);
    claimed.resize((next + 1) * kLinePayloadSize - kHeaderSize);
    encode_header(make_header(next, next_body), &claimed[claimed.size() - kLinePayloadSize]);
    claimed.resize(std::min<std::size_t>(length, claimed.size()));
    ring.store_record(0, {0, length, compute_checksum(0, claimed)}, make_body(1, size));
    ring.store_record(next, make_header(next, next_body), next_body);
  });
  EXPECT_THAT(ring.read_records(), ElementsAre(next_body));
  EXPECT_EQ(ring.counters.get_counts(), (RefusalCounts{.malformed = 1, .lost_slots = next}));
}

TEST(RingProcess, RefusesLengthOfAllOnes) { expect_forged_length_refused(64, 0xFFFFFFFF); }

TEST(RingProcess, RefusesLengthOneHeaderAboveTheLimit) {
  expect_forged_length_refused(4096 + kHeaderSize, 4096 + kHeaderSize);
}

TEST(RingProcess, RefusesLengthOneHeaderIntoTheNextRecord) {
  constexpr std::uint32_t kSize = 2 * kLinePayloadSize - kHeaderSize;
  expect_forged_length_refused(kSize, kSize + kHeaderSize);
}

TEST(RingProcess, RefusesReplayedOldLap) {
  TestRing ring(kGeometry);
  ring.write_slots(kSlotCount, 2);
  const ByteVector first_lap(ring.memory.begin(), ring.memory.end());
  ring.read_records();
  ring.write_slots(kSlotCount, 2);
  ring.read_records();
  run_in_writer_process([&] { std::ranges::copy(first_lap, ring.memory.begin()); });
  EXPECT_THAT(ring.read_records(), IsEmpty());
  EXPECT_EQ(ring.counters.get_counts(), RefusalCounts{.stale = 1});

  ring.write_slots(2, 2);
  EXPECT_EQ(ring.read_records().size(), 1);
}

TEST(RingProcess, RefusesReplayFromOneTagPeriodAgo) {
  TestRing ring({.slot_count = kSlotCount, .start_incarnation = kTagPeriod * kSlotCount});
  const ByteVector body = make_body(1, 64);
  run_in_writer_process([&] { ring.store_record(0, make_header(0, body), body); });
  EXPECT_THAT(ring.read_records(), IsEmpty());
  EXPECT_EQ(ring.counters.get_counts(), RefusalCounts{.stale = 1});
}

TEST(RingProcess, RefusesOldRecordUnderNewIncarnation) {
  TestRing ring({.slot_count = kSlotCount, .start_incarnation = kSlotCount});
  const ByteVector body = make_body(1, 64);
  run_in_writer_process([&] {
    ring.store_record(kSlotCount, {kSlotCount, 64, compute_checksum(0, body)}, body);
  });
  EXPECT_THAT(ring.read_records(), IsEmpty());
  EXPECT_EQ(ring.counters.get_counts(), RefusalCounts{.malformed = 1});
}

// A ring of 8 slots whose first slot ends a page, so that a copy can be suspended after the head.
class RingInterruptedCopy : public testing::Test {
 protected:
  static constexpr std::uint32_t kSlots = 8;
  static constexpr std::size_t kSize = 4 * kLinePayloadSize - kHeaderSize;

  MutableByteSpan get_second_page() { return ring.memory.subspan(kLineSize); }

  // Expects one overrun, and the last record of a writer that stopped at `end`.
  void expect_resumption(Position end) {
    const auto records = ring.read_records();
    ASSERT_FALSE(records.empty());
    EXPECT_EQ(records.back(), make_body(end - 4, kSize));
    EXPECT_EQ(ring.gap_count, 1);
    EXPECT_EQ(ring.counters.get_counts().overrun, 1);
    expect_no_writer_fault(ring);
  }

  TestRing ring{{.slot_count = kSlots}, static_cast<std::size_t>(getpagesize()) - kLineSize};
};

TEST_F(RingInterruptedCopy, RefusesPauseOfOneTagPeriodBeforeTheCopy) {
  run_in_writer_process([&] { ring.write_slots(kTagPeriod * kSlots + 4, 4); });
  expect_resumption(kTagPeriod * kSlots + 4);
}

TEST_F(RingInterruptedCopy, DetectsPauseThatEndsOnTheIdleTag) {
  ring.write_slots(4, 4);
  ring.read_records();
  run_in_writer_process([&] { ring.write_slots((kTagPeriod - 1) * kSlots + 4, 4); });
  expect_resumption(kTagPeriod * kSlots);
}

TEST_F(RingInterruptedCopy, RefusesPauseOfOneTagPeriodDuringTheCopy) {
  ring.write_slots(4, 4);
  const CopyInterruption interruption(get_second_page(),
                                      [&] { ring.write_slots(kTagPeriod * kSlots, 4); });
  expect_resumption(kTagPeriod * kSlots + 4);
  EXPECT_EQ(ring.counters.get_counts().torn, 1);
}

TEST_F(RingInterruptedCopy, RefusesSlotRewrittenUnderTheSameTag) {
  ring.write_slots(4, 4);
  const ByteVector other_body = make_body(99, kSize);
  const CopyInterruption interruption(
      get_second_page(), [&] { ring.store_record(0, make_header(0, other_body), other_body); });
  EXPECT_THAT(ring.read_records(), IsEmpty());
  EXPECT_EQ(ring.counters.get_counts(), RefusalCounts{.malformed = 1});
}

TEST(RingProcess, HalfWrittenRecordBlocksOnlyItsOwnRingAndLetsTheReaderSleep) {
  TestRing blocked(kGeometry);
  TestRing other(kGeometry);
  const ByteVector body = make_body(1, 4096);
  const auto image = make_image(kGeometry, 0, make_header(0, body), body);
  run_in_writer_process([&] {
    store_image(blocked.memory, kGeometry, 0, std::span(image).first(image.size() / 2));
    other.writer.write_record(body);
  });
  EXPECT_THAT(blocked.read_records(), IsEmpty());
  EXPECT_FALSE(blocked.reader.has_data());
  EXPECT_EQ(blocked.counters.get_counts(), RefusalCounts{.torn = 1});
  EXPECT_THAT(other.read_records(), ElementsAre(body));
  EXPECT_EQ(other.counters.get_counts(), RefusalCounts{});

  run_in_writer_process([&] { store_image(blocked.memory, kGeometry, 0, image); });
  EXPECT_TRUE(blocked.reader.has_data());
  EXPECT_THAT(blocked.read_records(), ElementsAre(body));
}

}  // namespace
}  // namespace slotlog::ring
