#include "client/merged_stream.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "protocol/codec.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using testing::ElementsAre;

constexpr std::uint64_t kStreamCount = 3;

ByteSpan get_bytes(std::string_view text) { return std::as_bytes(std::span(text)); }

// The comparing part of an OutputReader, with open streams and without links.
class MergedStreamTest : public testing::Test {
 protected:
  MergedStreamTest() {
    for (std::uint32_t firm = 0; firm < kStreamCount; ++firm) {
      streams_.add_stream({.firm = firm}, crypto::SecretKey::generate_key());
      for (const ReplicaId engine : kReplicaIds) send_chunk(engine, {firm, 1});
    }
    accept_text();
  }

  OutputStream& get_stream(std::uint64_t id) { return streams_.find_slot(id)->stream; }

  void send_chunk(ReplicaId engine, const OutputChunk& chunk) {
    merged_.separate_stream(*streams_.find_slot(chunk.stream_id));
    EXPECT_TRUE(get_stream(chunk.stream_id).handle_chunk(engine, chunk));
    streams_.mark_changed(*streams_.find_slot(chunk.stream_id));
  }

  bool send_record(ReplicaId engine, const MergedRecord& record) {
    ByteVector bytes;
    append_value(bytes, record);
    return merged_.handle_records(engine, bytes);
  }

  void send_text(int engine, std::uint64_t stream_id, std::uint64_t sequence, std::string_view text,
                 std::uint64_t index = 1) {
    EXPECT_TRUE(send_record(static_cast<ReplicaId>(engine),
                            {stream_id, sequence, 1, {LogIndex{index}, get_bytes(text)}}));
  }

  void drop_link(ReplicaId engine) {
    merged_.reset_copy(engine);
    streams_.visit_active_slots([&](auto& slot) { slot.stream.reset_copy(engine); });
  }

  // The end of one pass, and the start of the next. Returns the payloads.
  template <class Visitor>
  void finish_pass(const Visitor& visit_message) {
    std::vector<OutputMessage> messages;
    for (OutputStreamTable::Slot* slot : streams_.get_changed_slots()) {
      slot->stream.accept_messages(messages, false_counts_, max_index_);
    }
    streams_.clear_changes();
    merged_.accept_messages(messages, false_counts_, max_index_);
    std::ranges::for_each(messages, visit_message);
    merged_.start_pass();
  }

  std::string accept_text() {
    std::string text;
    finish_pass([&](const OutputMessage& message) {
      text.append(reinterpret_cast<const char*>(message.payload.data()), message.payload.size());
    });
    return text;
  }

  OutputStreamTable streams_;
  MergedStream merged_{streams_};
  OutputStream::FalseCounts false_counts_;
  LogIndex max_index_ = OutputStream::kNoIndexLimit;
};

TEST_F(MergedStreamTest, DeliversInLogOrderWhatTwoEnginesSent) {
  for (const int engine : {0, 2}) {
    EXPECT_EQ(accept_text(), "");
    send_text(engine, 1, 1, "a");
    send_text(engine, 0, 1, "b");
    send_text(engine, 1, 2, "c");
  }
  EXPECT_TRUE(streams_.get_changed_slots().empty());
  EXPECT_EQ(accept_text(), "abc");
  EXPECT_EQ(get_stream(1).get_last_sequence(), 2U);
}

TEST_F(MergedStreamTest, OneEngineCannotChangeAMessage) {
  send_text(0, 0, 1, "x");
  EXPECT_EQ(accept_text(), "");
  send_text(1, 0, 1, "a");
  EXPECT_EQ(accept_text(), "");
  send_text(2, 0, 1, "a");
  EXPECT_EQ(accept_text(), "a");
  send_text(1, 0, 2, "b");
  send_text(2, 0, 2, "b");
  EXPECT_EQ(accept_text(), "b");
  send_text(0, 0, 2, "x");
  EXPECT_EQ(accept_text(), "");
  EXPECT_THAT(false_counts_.values, ElementsAre(2, 0, 0));
}

TEST_F(MergedStreamTest, ARecordOfAClosedLinkIsNoVote) {
  send_text(0, 0, 1, "x");
  drop_link(ReplicaId{0});
  send_text(1, 0, 1, "x");
  EXPECT_EQ(accept_text(), "");
}

TEST_F(MergedStreamTest, ARecordAndAChunkAreTwoCopies) {
  send_text(0, 0, 1, "a");
  ByteVector records;
  append_value(records, OutputRecord{LogIndex{1}, get_bytes("a")});
  send_chunk(ReplicaId{1}, {0, 1, 1, records});
  EXPECT_EQ(accept_text(), "a");
}

TEST_F(MergedStreamTest, AMessageWaitsForTheDurableIndexAndIsNoGap) {
  max_index_ = LogIndex{8};
  for (const int engine : {0, 1}) send_text(engine, 0, 1, "a", 9);
  streams_.mark_changed(*streams_.find_slot(0));
  EXPECT_EQ(accept_text(), "");
  EXPECT_TRUE(merged_.is_held_back());
  EXPECT_EQ(get_stream(0).get_status(), OutputStreamStatus::kOpen);
  EXPECT_EQ(get_stream(0).get_last_sequence(), 1U);
  max_index_ = LogIndex{9};
  EXPECT_EQ(accept_text(), "a");
}

TEST_F(MergedStreamTest, ARecordOutOfSequenceIsNotDelivered) {
  for (const int engine : {0, 1}) send_text(engine, 0, 2, "b");
  for (int pass = 0; pass < 2; ++pass) EXPECT_EQ(accept_text(), "");
  EXPECT_EQ(get_stream(0).get_status(), OutputStreamStatus::kNotRetained);
}

TEST_F(MergedStreamTest, AnEngineCannotExceedAStreamsWindow) {
  const ByteVector payload(kMaxOutputPayloadSize);
  MergedRecord record{0, 1, 1, {LogIndex{1}, payload}};
  while (send_record(ReplicaId{0}, record)) ++record.sequence;
  EXPECT_EQ(record.sequence, kOutputWindowBytes / kMaxOutputPayloadSize + 1);
}

TEST_F(MergedStreamTest, ASkippedRecordIsNoVote) {
  send_text(0, 0, 1, "x", 1);
  for (const int engine : {0, 1}) send_text(engine, 1, 1, "b", 2);
  EXPECT_EQ(accept_text(), "b");
  EXPECT_EQ(accept_text(), "");
}

TEST_F(MergedStreamTest, AStreamThatOneEngineOmitsSeparatesNoOther) {
  for (std::uint64_t sequence = 1; sequence <= 3; ++sequence) {
    send_text(0, 0, sequence, "a", 2 * sequence);
    send_text(0, 1, sequence, "b", 2 * sequence + 1);
  }
  for (std::uint64_t sequence = 1; sequence <= 3; ++sequence) {
    send_text(1, 2, sequence, "c", 2 * sequence);
    send_text(1, 1, sequence, "b", 2 * sequence + 1);
  }
  EXPECT_FALSE(streams_.find_slot(1)->is_changed);
  EXPECT_EQ(accept_text(), "bbb");
}

TEST_F(MergedStreamTest, ARecordWithoutASecondCopyKeepsBoundedMemory) {
  send_text(0, 1, 1, "x");
  const ByteVector payload(kMaxOutputPayloadSize);
  for (std::uint64_t sequence = 1; sequence <= 10'000; ++sequence) {
    ASSERT_TRUE(send_record(ReplicaId{0}, {0, sequence, 1, {LogIndex{1}, payload}}));
    ByteVector records;
    append_value(records, OutputRecord{LogIndex{1}, payload});
    send_chunk(ReplicaId{1}, {0, sequence, sequence, records});
    ASSERT_EQ(accept_text().size(), payload.size());
    ASSERT_LT(merged_.get_buffer_size(), 20 * kMebibyte);
  }
}

TEST_F(MergedStreamTest, ACreditFollowsEachQuarterOfAWindowForEveryEngine) {
  const ByteVector payload(kMaxOutputPayloadSize);
  const std::uint64_t count = kOutputWindowBytes / 4 / kMaxOutputPayloadSize;
  for (std::uint64_t sequence = 1; sequence <= count; ++sequence) {
    EXPECT_FALSE(get_stream(0).take_credit(ReplicaId{0}));
    for (const ReplicaId engine : {ReplicaId{0}, ReplicaId{1}}) {
      ASSERT_TRUE(send_record(engine, {0, sequence, 1, {LogIndex{1}, payload}}));
    }
    accept_text();
  }
  EXPECT_TRUE(streams_.find_slot(0)->is_changed);
  for (const ReplicaId engine : kReplicaIds) {
    EXPECT_EQ(get_stream(0).take_credit(engine).value().next_sequence, count + 1);
    EXPECT_FALSE(get_stream(0).take_credit(engine));
  }
}

// Engines at different speeds, whose streams join and leave at random. Engine 2 may lie.
class RandomEnginesTest : public MergedStreamTest, public testing::WithParamInterface<unsigned> {
 protected:
  static constexpr std::size_t kMessageCount = 2000;

  struct Stream {
    bool is_merged = true;
    std::uint64_t next_sequence = 1;
    std::uint64_t last_sequence = 0;
  };
  struct Engine {
    std::size_t applied_count = 0;
    std::array<Stream, kStreamCount> streams;
  };

  RandomEnginesTest() {
    for (std::uint64_t index = 1; index <= kMessageCount; ++index) {
      log_.push_back(random_() % kStreamCount);
      indexes_.at(log_.back()).push_back(index);
    }
  }

  bool draw_chance(unsigned one_in) { return random_() % one_in == 0; }

  // Two messages share each entry. The payload is valid until the next call.
  OutputRecord make_record(ReplicaId engine, std::uint64_t stream_id, std::uint64_t sequence) {
    const std::uint64_t index = indexes_.at(stream_id).at(sequence - 1);
    const bool is_false = has_liar_ && engine == ReplicaId{2} && draw_chance(20);
    payload_ = std::to_string(is_false ? 0 : index);
    return {LogIndex{1 + index / 2}, get_bytes(payload_)};
  }

  void apply_message(ReplicaId engine) {
    Engine& state = engines_[engine];
    if (state.applied_count == kMessageCount) return;
    const std::uint64_t id = log_[state.applied_count++];
    Stream& stream = state.streams.at(id);
    ++stream.last_sequence;
    stream.is_merged &= !draw_chance(200);
    if (!stream.is_merged) return;
    const std::uint64_t sequence = stream.next_sequence++;
    EXPECT_TRUE(send_record(engine, {id, sequence, 1, make_record(engine, id, sequence)}));
  }

  void serve_stream(ReplicaId engine, std::uint64_t id) {
    Stream& stream = engines_[engine].streams.at(id);
    if (stream.is_merged) return;
    const std::uint64_t first_sequence = stream.next_sequence;
    ByteVector records;
    while (stream.next_sequence <= stream.last_sequence && !draw_chance(10)) {
      append_value(records, make_record(engine, id, stream.next_sequence++));
    }
    send_chunk(engine, {id, first_sequence, stream.last_sequence, records});
    stream.is_merged = stream.next_sequence == stream.last_sequence + 1;
  }

  void reconnect_engine(ReplicaId engine) {
    drop_link(engine);
    for (std::uint64_t id = 0; Stream & stream : engines_[engine].streams) {
      stream = {false, get_stream(id++).get_next_sequence(), stream.last_sequence};
    }
  }

  void set_paused(std::uint64_t id, bool is_paused) {
    get_stream(id).set_paused(is_paused_.at(id) = is_paused);
    streams_.mark_changed(*streams_.find_slot(id));
  }

  void check_message(const OutputMessage& message) {
    EXPECT_FALSE(is_paused_.at(message.firm));
    ASSERT_EQ(message.sequence, ++delivered_counts_.at(message.firm));
    const OutputRecord expected = make_record(ReplicaId{0}, message.firm, message.sequence);
    EXPECT_EQ(LogIndex{message.index}, expected.index);
    EXPECT_TRUE(are_equal_bytes(message.payload, expected.payload));
  }

  void run_step(bool has_faults) {
    const ReplicaId engine{static_cast<std::uint8_t>(random_() % 3)};
    const std::uint64_t id = random_() % kStreamCount;
    for (auto count = random_() % 4; count > 0; --count) apply_message(engine);
    serve_stream(engine, id);
    if (!draw_chance(2)) return;
    finish_pass([this](const OutputMessage& message) { check_message(message); });
    if (has_faults && draw_chance(300)) reconnect_engine(engine);
    if (is_paused_.at(id) ? draw_chance(5) : has_faults && draw_chance(100)) {
      set_paused(id, !is_paused_.at(id));
    }
  }

  std::mt19937 random_{GetParam()};
  bool has_liar_ = GetParam() % 2 == 1;
  // The stream of each message.
  std::vector<std::uint64_t> log_;
  // The numbers of each stream's messages, from 1.
  std::array<std::vector<std::uint64_t>, kStreamCount> indexes_;
  PerReplica<Engine> engines_;
  std::array<bool, kStreamCount> is_paused_{};
  std::array<std::uint64_t, kStreamCount> delivered_counts_{};
  std::string payload_;
};

TEST_P(RandomEnginesTest, EachMessageIsDeliveredOnceAndUnchanged) {
  for (std::size_t step = 0; step < 4 * kMessageCount; ++step) run_step(step < 2 * kMessageCount);
  for (std::uint64_t id = 0; id < kStreamCount; ++id) {
    EXPECT_EQ(delivered_counts_.at(id), indexes_.at(id).size());
    EXPECT_FALSE(get_stream(id).has_merged_records());
  }
  EXPECT_THAT(false_counts_.values, ElementsAre(0, 0, testing::_));
  EXPECT_EQ(false_counts_[ReplicaId{2}] != 0, has_liar_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomEnginesTest, testing::Range(0U, 100U));

}  // namespace
}  // namespace slotlog::client
