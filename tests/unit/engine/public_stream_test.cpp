#include "config/layout.h"
#include "engine/public_streams.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PublicStreamTest : public EngineTest {
 protected:
  PublicStreamTest() {
    for (Host& host : hosts_) host.machine.publishes = true;
  }

  // The log indexes of the first `message_count` messages.
  std::vector<std::uint64_t> read_indexes(const OutputStreamOptions& options,
                                          std::size_t message_count) {
    OutputReader reader({config_.directory});
    const OutputStreamHandle stream = reader.open_stream(options);
    std::vector<std::uint64_t> indexes;
    run_until([&] {
      for (const OutputMessage& message : reader.poll()) {
        EXPECT_EQ(message.sequence, options.from_sequence + indexes.size());
        if (!options.public_stream.empty()) {
          EXPECT_EQ(protocol::decode_value<std::uint64_t>(message.payload), message.index);
        }
        indexes.push_back(message.index);
      }
      return indexes.size() >= message_count ||
             reader.get_status(stream) > OutputStreamStatus::kOpen;
    });
    EXPECT_EQ(reader.explain_status(stream), "");
    return indexes;
  }
};

TEST_F(PublicStreamTest, ASubscriberReadsItWithoutAFirmsKeyWhileOneEngineLies) {
  hosts_[0].machine.false_output_index = 3;
  start_engines();
  commit_up_to(5);
  EXPECT_THAT(read_indexes({.public_stream = "indexes", .key_name = "firm-1"}, 5),
              ElementsAre(1, 2, 3, 4, 5));
  for (const std::uint32_t firm : {0, 1}) {
    std::filesystem::remove(config::get_key_path(config_.directory, {link::Role::kFirm, firm}));
  }
  EXPECT_THAT(read_indexes({.from_sequence = 2, .public_stream = "indexes"}, 4),
              ElementsAre(2, 3, 4, 5));
  EXPECT_THAT(read_indexes({.firm = 1, .key_name = "subscriber-0"}, 3), ElementsAre(1, 3, 5));
}

TEST_F(PublicStreamTest, ASessionNumberHasItsOwnSequencesAndTheFirmHasAll) {
  start_engines();
  commit_up_to(10);
  EXPECT_THAT(read_indexes({.firm = 1, .session_number = 1}, 3), ElementsAre(1, 5, 9));
  EXPECT_THAT(read_indexes({.firm = 1, .session_number = 3}, 2), ElementsAre(3, 7));
  EXPECT_THAT(read_indexes({.firm = 1}, 5), ElementsAre(1, 3, 5, 7, 9));
}

TEST_F(PublicStreamTest, AWipedEngineFetchesItAndContinuesItsSequences) {
  start_engines();
  commit_up_to(250);
  wipe_host(2, 200);
  start_engine(2);
  wait_until_healthy(2);
  commit_up_to(320);
  hosts_[0].engine.reset();
  EXPECT_EQ(read_indexes({.public_stream = "indexes"}, 320).back(), 320U);
  EXPECT_EQ(read_indexes({.firm = 0, .session_number = 0}, 80).back(), 320U);
}

TEST_F(PublicStreamTest, AnUnknownNameIsRejectedAndAnIdleStreamOpens) {
  start_engines();
  commit_up_to(5);
  const OutputStreamHandle unknown = reader_->open_stream({.public_stream = "index"});
  const OutputStreamHandle idle = reader_->open_stream({.public_stream = "idle"});
  run_until([&] {
    return reader_->get_status(unknown) == OutputStreamStatus::kRejected &&
           reader_->get_status(idle) == OutputStreamStatus::kOpen;
  });
  EXPECT_THAT(reader_->explain_status(unknown), HasSubstr("have no stream index"));
}

TEST_F(PublicStreamTest, AnUnknownNameWithTheIdOfAListedOneIsRejected) {
  ASSERT_EQ(protocol::make_public_output_id("feed20671"),
            protocol::make_public_output_id("feed4141"));
  start_engines();
  commit_up_to(5);
  const OutputStreamHandle stream = reader_->open_stream({.public_stream = "feed20671"});
  run_until([&] { return reader_->get_status(stream) != OutputStreamStatus::kOpening; });
  EXPECT_EQ(reader_->get_status(stream), OutputStreamStatus::kRejected);
}

TEST_F(PublicStreamTest, InvalidOptionsAndNamesAreInputErrors) {
  for (const OutputStreamOptions& options :
       std::vector<OutputStreamOptions>{{.public_stream = "two words"},
                                        {.public_stream = std::string(33, 'a')},
                                        {.firm = 1, .public_stream = "indexes"},
                                        {.firm = 65'536, .key_name = "subscriber-0"},
                                        {.session_number = 8},
                                        {.firm = 0, .key_name = "firm-1"},
                                        {.firm = 0, .key_name = "gateway-0"},
                                        {.public_stream = "indexes", .key_name = "operator-0"}}) {
    EXPECT_THROW(reader_->open_stream(options), InputError);
  }
  EXPECT_THROW(PublicStreams({"same", "same"}), InputError);
}

}  // namespace
}  // namespace slotlog::engine
