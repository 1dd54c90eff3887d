#include "client/output_stream.h"

#include <gmock/gmock.h>

#include "protocol/codec.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using testing::ElementsAre;

// Each character of a text is one message.
class OutputStreamTest : public testing::Test {
 protected:
  bool send_chunk(std::uint8_t engine, std::uint64_t first_sequence, std::string_view text,
                  std::uint64_t index = 1) {
    ByteVector records;
    for (const char& character : text) {
      append_value(records, OutputRecord{LogIndex{index}, std::as_bytes(std::span(&character, 1))});
    }
    return stream_.handle_chunk(ReplicaId{engine},
                                {0, first_sequence, first_sequence + text.size() - 1, records});
  }

  std::string accept_text() {
    std::vector<OutputMessage> messages;
    std::uint64_t expected_sequence = stream_.get_next_sequence();
    stream_.accept_messages(messages, false_counts_);
    std::string text;
    for (const OutputMessage& message : messages) {
      EXPECT_EQ(message.sequence, expected_sequence++);
      text += static_cast<char>(message.payload.front());
    }
    return text;
  }

  OutputStream stream_{OutputStreamHandle{0}, {.firm = 0, .from_sequence = 1}};
  OutputStream::FalseCounts false_counts_;
};

TEST_F(OutputStreamTest, OneEngineCannotMoveAMessageToAnotherDay) {
  const std::array payload{std::byte{1}};
  ByteVector records;
  append_value(records, OutputRecord{LogIndex{9}, payload});
  const auto send_day = [&](std::uint8_t engine, std::uint32_t day) {
    EXPECT_TRUE(stream_.handle_chunk(ReplicaId{engine}, {0, 1, 1, records, day, {day}}));
    std::vector<OutputMessage> messages;
    stream_.accept_messages(messages, false_counts_);
    return messages;
  };
  send_day(0, 1);
  EXPECT_TRUE(send_day(1, 2).empty());
  EXPECT_EQ(stream_.get_day(), std::nullopt);
  EXPECT_THAT(send_day(2, 2), ElementsAre(testing::Field(&OutputMessage::day, 2U)));
  EXPECT_EQ(stream_.get_day(), OutputDay{2});
}

TEST_F(OutputStreamTest, OneEngineCannotReportADayBeforeItsCloseIsDurable) {
  const auto send_day = [&](std::uint8_t engine, std::uint64_t close_index) {
    EXPECT_TRUE(stream_.handle_chunk(
        ReplicaId{engine},
        {.first_sequence = 1, .current_day = {2}, .day_start_index = LogIndex{close_index}}));
  };
  send_day(0, 1);
  send_day(1, 9);
  send_day(2, 9);
  std::vector<OutputMessage> messages;
  stream_.accept_messages(messages, false_counts_, LogIndex{8});
  EXPECT_EQ(stream_.get_day(), std::nullopt);
  EXPECT_TRUE(stream_.is_held_back());
  stream_.accept_messages(messages, false_counts_, LogIndex{9});
  EXPECT_EQ(stream_.get_day(), OutputDay{2});
}

// The stream is beyond the end of the output, as that of a reader that asks for the end.
class OutputEndTest : public testing::Test {
 protected:
  std::optional<std::uint64_t> report_end(std::uint8_t engine, std::uint64_t last_sequence,
                                          std::uint32_t output_generation = 0) {
    EXPECT_TRUE(stream_.handle_chunk(ReplicaId{engine}, {.first_sequence = kMaxOutputSequence,
                                                         .last_sequence = last_sequence,
                                                         .output_generation = output_generation}));
    std::vector<OutputMessage> messages;
    OutputStream::FalseCounts false_counts;
    stream_.accept_messages(messages, false_counts);
    return stream_.get_last_sequence();
  }

  OutputStream stream_{OutputStreamHandle{0}, {.from_sequence = kMaxOutputSequence}};
};

TEST_F(OutputEndTest, TwoDifferentEndsWaitForTheThirdEngine) {
  report_end(0, 0);
  EXPECT_EQ(report_end(1, 100), std::nullopt);
  EXPECT_EQ(stream_.get_day(), std::nullopt);
  EXPECT_EQ(report_end(2, 101), 100U);
}

TEST_F(OutputEndTest, TwoEnginesUnderLoadNeedNoEqualAnswers) {
  report_end(0, 100);
  EXPECT_EQ(report_end(1, 105), std::nullopt);
  report_end(1, 110);
  EXPECT_EQ(report_end(0, 107), 107U);
}

TEST_F(OutputEndTest, TwoDifferentOutputGenerationsWaitForTheThirdEngine) {
  report_end(0, 100, 0);
  EXPECT_EQ(report_end(1, 100, 1), std::nullopt);
  EXPECT_EQ(stream_.get_day(), std::nullopt);
  EXPECT_EQ(report_end(2, 100, 1), 100U);
  EXPECT_EQ(stream_.get_output_generation(), 1U);
}

TEST_F(OutputStreamTest, AcceptsOnlyWhatTwoEnginesSent) {
  send_chunk(0, 1, "aXcd");
  EXPECT_EQ(accept_text(), "");
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kOpening);
  send_chunk(1, 1, "abc");
  EXPECT_EQ(accept_text(), "a");
  EXPECT_EQ(stream_.get_last_sequence(), 3U);
  send_chunk(2, 1, "abcde");
  EXPECT_EQ(accept_text(), "bcd");
  EXPECT_THAT(false_counts_.values, ElementsAre(1, 0, 0));
}

TEST_F(OutputStreamTest, CountsAFalseCopyOfADeliveredMessage) {
  send_chunk(2, 1, "");
  send_chunk(0, 1, "abcdef");
  send_chunk(1, 1, "abcdef");
  EXPECT_EQ(accept_text(), "abcdef");
  send_chunk(2, 1, "aX");
  send_chunk(2, 5, "eXg");
  EXPECT_EQ(accept_text(), "");
  EXPECT_THAT(false_counts_.values, ElementsAre(0, 0, 2));
}

TEST_F(OutputStreamTest, OpensOnlyOnceTwoEnginesHaveSentTheFirstMessage) {
  stream_.set_paused(true);
  send_chunk(0, 1, "abc");
  send_chunk(1, 3, "c");
  EXPECT_TRUE(stream_.handle_chunk(ReplicaId{2}, {.first_sequence = 1, .last_sequence = 3}));
  accept_text();
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kOpening);
  send_chunk(2, 1, "abc");
  accept_text();
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kOpen);
}

TEST_F(OutputStreamTest, TheLogIndexMustMatchToo) {
  send_chunk(0, 1, "a", 5);
  send_chunk(1, 1, "a", 6);
  EXPECT_EQ(accept_text(), "");
}

TEST_F(OutputStreamTest, OneEngineIsNotAQuorumWithItself) {
  send_chunk(0, 1, "a");
  EXPECT_FALSE(send_chunk(0, 1, "a"));
  stream_.reset_copy(ReplicaId{0});
  EXPECT_TRUE(send_chunk(0, 1, "a"));
  EXPECT_EQ(accept_text(), "");
}

TEST_F(OutputStreamTest, EnginesWithDifferentGapsCompleteEachOther) {
  send_chunk(0, 1, "abcdef");
  send_chunk(1, 1, "ab");
  send_chunk(1, 5, "ef");
  EXPECT_EQ(accept_text(), "ab");
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kOpen);
  send_chunk(2, 3, "cd");
  EXPECT_EQ(accept_text(), "cdef");
}

TEST_F(OutputStreamTest, AGapOnTwoEnginesEndsTheStream) {
  for (std::uint8_t engine = 0; engine < 2; ++engine) {
    send_chunk(engine, 1, "a");
    send_chunk(engine, 3, "c");
  }
  EXPECT_EQ(accept_text(), "a");
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kNotRetained);
}

TEST_F(OutputStreamTest, RejectionNeedsTwoEngines) {
  stream_.handle_refusal(ReplicaId{2});
  stream_.handle_refusal(ReplicaId{2});
  accept_text();
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kOpening);
  stream_.handle_refusal(ReplicaId{0});
  accept_text();
  EXPECT_EQ(stream_.get_status(), OutputStreamStatus::kRejected);
}

TEST_F(OutputStreamTest, AnEngineCannotExceedItsWindow) {
  const std::string text(1000, 'a');
  std::uint64_t sequence = 1;
  while (sequence < kOutputWindowBytes && send_chunk(0, sequence, text)) sequence += text.size();
  EXPECT_LT(sequence * get_encoded_size(OutputRecord{}), kOutputWindowBytes);
  EXPECT_FALSE(stream_.take_credit(ReplicaId{0}));
}

}  // namespace
}  // namespace slotlog::client
