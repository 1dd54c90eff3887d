#include "config/link_setup.h"
#include "engine_store/indexed_files.h"
#include "link/handshake/connector.h"
#include "protocol/engine_messages.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::HasSubstr;

class ReturnPathTest : public EngineTest {
 protected:
  void wait_for_status(OutputStreamHandle stream, OutputStreamStatus status) {
    run_until([&] { return reader_->get_status(stream) == status; });
  }

  link::Connector dial_engine(const link::PeerIdentity& identity, bool has_large_rings = true) {
    return {config::load_credentials(config_, identity),
            {.endpoint = config::get_engine_endpoint(config_, config::Transport::kSharedMemory, {}),
             .peer = {link::Role::kEngine, 0},
             .carries_many_sessions = has_large_rings}};
  }

  std::unique_ptr<link::Link> connect_firm(std::uint32_t firm, bool has_large_rings = true) {
    link::Connector connector = dial_engine({link::Role::kFirm, firm}, has_large_rings);
    std::unique_ptr<link::Link> link;
    run_until([&] { return (link = connector.take_link()) != nullptr; });
    return link;
  }

  crypto::Signature sign_request(std::uint32_t signer, FirmId firm, const link::Link& link) {
    return config::load_credentials(config_, {link::Role::kFirm, signer})
        .secret_key.sign_message(
            make_output_statement(get_value(firm), link.get_channel_binding()));
  }

  bool is_request_refused(link::Link& link, const OpenOutput& request) {
    cluster_.send_message<OutputRequest>(link, request);
    ring::ReadBuffer buffer(link::kMaxRecordBytes);
    std::optional<bool> is_refused;
    run_until([&] {
      visit_list<ByteSpan>(link.receive(buffer).value_or(ByteSpan()), [&](ByteSpan bytes) {
        const OutputResponse response = decode_message<OutputResponse>(bytes).value();
        if (std::holds_alternative<OutputHeartbeat>(response)) return;
        is_refused = std::holds_alternative<OutputRefusal>(response);
      });
      return is_refused.has_value();
    });
    return is_refused.value();
  }
};

TEST_F(ReturnPathTest, DeliversEachFirmsMessagesAcrossEngineRestarts) {
  start_engines();
  const std::array streams{reader_->open_stream({.firm = 0}), reader_->open_stream({.firm = 1})};
  for (std::uint32_t replica = 0; replica < hosts_.size(); ++replica) {
    commit_up_to(last_index_ + 250);
    start_engine(replica);
  }
  for (const OutputStreamHandle stream : streams) {
    read_to_end(stream);
    EXPECT_EQ(message_counts_[stream], 375U);
  }
}

TEST_F(ReturnPathTest, ResumesAtAnySequenceFromDiskAfterAllEnginesRestart) {
  start_engines();
  commit_up_to(450);
  start_engines();
  for (const std::uint64_t sequence : {1, 2, 33, 50, 51, 200, 201, 225}) {
    const OutputStreamHandle stream = reader_->open_stream({0, sequence});
    read_to_end(stream);
    EXPECT_EQ(message_counts_[stream], 226 - sequence);
  }
}

TEST_F(ReturnPathTest, AStreamBeyondTheEndReportsTheEndAndWaits) {
  start_engines();
  commit_up_to(20);
  const OutputStreamHandle stream = reader_->open_stream({0, 15});
  const OutputStreamHandle quiet_stream = reader_->open_stream({.firm = 7});
  run_until([&] { return reader_->get_last_sequence(stream) == 10U; });
  wait_for_status(quiet_stream, OutputStreamStatus::kOpen);
  commit_up_to(40);
  read_to_end(stream);
  EXPECT_EQ(message_counts_[stream], 6U);
  EXPECT_EQ(reader_->get_last_sequence(quiet_stream), 0U);
}

TEST_F(ReturnPathTest, APausedStreamDelaysNoOtherAndLosesNothing) {
  for (Host& host : hosts_) host.machine.message_size = kMaxOutputSize;
  start_engines();
  const OutputStreamHandle paused = reader_->open_stream({.firm = 0});
  reader_->set_stream_paused(paused, true);
  const OutputStreamHandle other = reader_->open_stream({.firm = 0});
  commit_up_to(1000);
  read_to_end(other);
  EXPECT_EQ(message_counts_[paused], 0U);
  reader_->set_stream_paused(paused, false);
  read_to_end(paused);
  for (const EngineStatistics& engine : reader_->get_statistics()) {
    EXPECT_EQ(engine.refused_records.overrun + engine.refused_records.malformed, 0U);
  }
}

TEST_F(ReturnPathTest, AFalseMessageWaitsForTheThirdEngine) {
  hosts_[1].machine.false_output_index = 10;
  start_engine(0);
  start_engine(1);
  commit_up_to(40);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return reader_->get_last_sequence(stream) == 20U; });
  EXPECT_EQ(message_counts_[stream], 4U);
  start_engine(2);
  read_to_end(stream);
  EXPECT_EQ(reader_->get_statistics()[1].false_message_count, 1U);
}

TEST_F(ReturnPathTest, DamagedOutputFilesAreCoveredByTheOtherEngines) {
  start_engines();
  commit_up_to(300);
  flip_bit(make_indexed_path(get_engine_directory(0) / "output", 1, ".output"), 1100);
  flip_bit(make_indexed_path(get_engine_directory(1) / "output", 101, ".index"), 50);
  std::filesystem::resize_file(
      make_indexed_path(get_engine_directory(2) / "output", 201, ".output"), 5000);
  start_engines();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
  for (const EngineStatistics& engine : reader_->get_statistics()) {
    EXPECT_EQ(engine.false_message_count, 0U);
  }
}

TEST_F(ReturnPathTest, DeletedOutputIsAnErrorAndNotASkip) {
  options_.output_retention_bytes = 250'000;
  start_engines();
  commit_up_to(500);
  for (const std::uint32_t replica : {0, 1, 2}) {
    run_until([&] { return list_output_indexes(replica).size() == 2; });
  }
  // The newest blocks are also in memory.
  start_engines();
  const OutputStreamHandle stream = reader_->open_stream({0, 150});
  wait_for_status(stream, OutputStreamStatus::kNotRetained);
  EXPECT_EQ(message_counts_[stream], 0U);
  EXPECT_THAT(reader_->explain_status(stream), HasSubstr("message 150 of firm 0"));
  read_to_end(reader_->open_stream({0, 151}));
  run_until(
      [&] { return list_file_indexes(get_engine_directory(0) / "output", ".output").size() == 2; });
}

TEST_F(ReturnPathTest, AFirmReadsOnlyOutputThatItsKeySignedForThisLink) {
  start_engines();
  commit_up_to(2);
  const std::unique_ptr<link::Link> owner_link = connect_firm(0);
  const std::unique_ptr<link::Link> link = connect_firm(1);
  const FirmId firm{0};
  EXPECT_TRUE(is_request_refused(*link, {1, 0, {}, 1, sign_request(1, firm, *link)}));
  EXPECT_TRUE(is_request_refused(*link, {2, 0, {}, 1, sign_request(0, firm, *owner_link)}));
  EXPECT_TRUE(is_request_refused(
      *link, {3, ~0U, {KeyRole::kFirm, ~0U}, 1, sign_request(1, FirmId{~0U}, *link)}));
  EXPECT_FALSE(is_request_refused(*link, {4, 0, {}, 1, sign_request(0, firm, *link)}));
}

TEST_F(ReturnPathTest, RefusesAValidSignatureOfAKeyThatMayNotReadTheOutput) {
  start_engines();
  commit_up_to(10);
  const auto link = connect_firm(1);
  std::uint64_t stream_id = 0;
  const auto is_refused = [&](OutputId output_id) {
    return is_request_refused(*link, {++stream_id,
                                      output_id,
                                      {KeyRole::kFirm, 1},
                                      1,
                                      sign_request(1, FirmId{output_id}, *link)});
  };
  EXPECT_TRUE(is_refused(0));
  EXPECT_TRUE(is_refused(make_session_output_id(0, 1)));
  EXPECT_FALSE(is_refused(make_session_output_id(1, 0)));
}

TEST_F(ReturnPathTest, AnInvalidRequestEndsOnlyItsLink) {
  start_engines();
  commit_up_to(2);
  const std::unique_ptr<link::Link> link = connect_firm(1);
  link::Poller poller;
  poller.add_link(*link);
  link->send(ByteVector(100, std::byte{0xff}));
  link->flush();
  run_until([&] {
    poller.arm();
    poller.sleep_until(MonotonicTime::clock::now());
    return link->is_closed();
  });
  read_to_end(reader_->open_stream({.firm = 1}));
}

TEST_F(ReturnPathTest, AStreamThatHasCaughtUpIsMergedAndGetsOnlyItsOwnOutput) {
  start_engines();
  commit_up_to(2);
  const std::unique_ptr<link::Link> link = connect_firm(1);
  ASSERT_FALSE(
      is_request_refused(*link, {7, 1, {KeyRole::kFirm, 1}, 1, sign_request(1, FirmId{1}, *link)}));
  std::vector<std::array<std::uint64_t, 3>> received;
  ring::ReadBuffer buffer(link::kMaxRecordBytes);
  const auto add_record = [&](const MergedRecord& record) {
    if (record.sequence == 1) return;  // It may precede the stream's first chunk or follow it.
    received.push_back({record.stream_id, record.sequence, get_value(record.record.index)});
  };
  commit_up_to(8);
  run_until([&] {
    visit_list<ByteSpan>(link->receive(buffer).value_or(ByteSpan()), [&](ByteSpan bytes) {
      const OutputResponse response = decode_message<OutputResponse>(bytes).value();
      if (const auto* output = std::get_if<MergedOutput>(&response)) {
        visit_list<MergedRecord>(output->records, add_record);
      }
    });
    return !received.empty() && received.back()[2] >= 7;
  });
  EXPECT_EQ(received, (decltype(received){{7, 2, 3}, {7, 3, 5}, {7, 4, 7}}));
}

TEST_F(ReturnPathTest, AReaderThatDoesNotPollLosesNoRecord) {
  start_engines();
  commit_up_to(2);
  OutputReader reader({.cluster_directory = config_.directory});
  std::array<std::uint64_t, 16> message_counts{};
  for (std::size_t count = 0; count < message_counts.size(); ++count)
    reader.open_stream({.firm = 0});
  const auto read_messages = [&](std::uint64_t expected_count) {
    run_until([&] {
      for (const OutputMessage& message : reader.poll()) {
        EXPECT_EQ(message.index, 2 * ++message_counts.at(get_value(message.stream)));
      }
      return std::ranges::min(message_counts) == expected_count;
    });
  };
  read_messages(1);
  // Three times the size of its rings.
  commit_up_to(200);
  read_messages(100);
  for (const EngineStatistics& engine : reader.get_statistics()) {
    EXPECT_EQ(engine.refused_records.overrun, 0U);
  }
}

TEST_F(ReturnPathTest, AnOperatorKeyCannotConnect) {
  start_engine(0);
  const link::Connector connector = dial_engine({link::Role::kOperator, 0});
  run_until([&] { return connector.get_last_failure().has_value(); });
  EXPECT_EQ(connector.get_last_failure()->reason, link::FailureReason::kRoleNotAllowed);
}

TEST_F(ReturnPathTest, AFirmHasABoundedNumberOfStreams) {
  start_engines();
  for (int count = 0; count < 256; ++count) reader_->open_stream({.firm = 0});
  wait_for_status(OutputStreamHandle{255}, OutputStreamStatus::kOpen);
  run_until([&] {
    return std::ranges::all_of(reader_->get_statistics(), &EngineStatistics::is_connected);
  });
  wait_for_status(reader_->open_stream({.firm = 0}), OutputStreamStatus::kRejected);
  wait_for_status(reader_->open_stream({.firm = 1}), OutputStreamStatus::kOpen);
}

TEST_F(ReturnPathTest, AnEngineServesMoreThanAThousandReaders) {
  start_engine(0);
  commit_up_to(2);
  std::vector<std::unique_ptr<link::Link>> links;
  for (std::uint32_t count = 0; count < 1008; ++count) {
    const std::uint32_t firm = count % client::MockCluster::kFirmCount;
    links.push_back(connect_firm(firm, /*has_large_rings=*/false));
    ASSERT_TRUE(links.back()) << count;
    link::Link& link = *links.back();
    ASSERT_FALSE(is_request_refused(
        link, {1, firm, {KeyRole::kFirm, firm}, 1, sign_request(firm, FirmId{firm}, link)}));
  }
}

TEST_F(ReturnPathTest, AStreamContinuesWhenItsReaderChangesToLargeRings) {
  start_engines();
  commit_up_to(50);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  read_to_end(stream);
  // Their requests exceed the small ring.
  OutputStreamHandle last_stream{};
  for (std::uint32_t count = 0; count < 1400; ++count)
    last_stream = reader_->open_stream({.firm = 2 + count % 14});
  wait_for_status(last_stream, OutputStreamStatus::kOpen);
  commit_up_to(150);
  read_to_end(stream);
  EXPECT_EQ(message_counts_[stream], 75U);
}

// The last link is like a gateway's: dialed by firm 0, and then used for firm 1.
TEST_F(ReturnPathTest, AbandonedOpensOfAFirmWithoutBudgetDelayNoOtherFirm) {
  start_engines();
  std::vector<std::unique_ptr<link::Link>> links;
  while (links.size() < 60) links.push_back(connect_firm(0));
  // Checking all these signatures would take 96 s of firm 0's budget.
  constexpr std::uint64_t kOpenCount = 4000;
  ByteVector buffer;
  for (const auto& link : links) {
    const crypto::Signature signature = sign_request(0, FirmId{0}, *link);
    for (std::uint64_t id = 0; id < kOpenCount; ++id) {
      link->send(encode_message<OutputRequest>(OpenOutput{id, 0, {}, 1, signature}, buffer));
      link->send(encode_message<OutputRequest>(CloseOutput{id}, buffer));
    }
    link->flush();
  }
  link::Link& link = *links.back();
  std::uint64_t stream_id = kOpenCount;
  ring::ReadBuffer read_buffer(link::kMaxRecordBytes);
  for (const std::uint32_t firm : {1U, 0U}) {
    cluster_.send_message<OutputRequest>(
        link,
        OpenOutput{
            ++stream_id, firm, {KeyRole::kFirm, firm}, 1, sign_request(firm, FirmId{firm}, link)});
    bool is_open = false;
    run_until([&] {
      visit_list<ByteSpan>(link.receive(read_buffer).value_or(ByteSpan()), [&](ByteSpan bytes) {
        const OutputResponse response = decode_message<OutputResponse>(bytes).value();
        const auto* chunk = std::get_if<OutputChunk>(&response);
        is_open |= chunk != nullptr && chunk->stream_id == stream_id;
      });
      return is_open;
    });
  }
}

TEST_F(ReturnPathTest, AnEngineStallsWhileItsReplicaShowsNoProgress) {
  start_engine(0);
  start_engine(1);
  commit_up_to(20);
  read_to_end(reader_->open_stream({.firm = 0}));
  hosts_[0].answers_progress_queries = false;
  run_until([&] { return reader_->is_stalled(); });
  hosts_[0].answers_progress_queries = true;
  run_until([&] { return !reader_->is_stalled(); });
}

TEST_F(ReturnPathTest, RefusesInvalidArguments) {
  EXPECT_THROW(reader_->open_stream({.firm = 16}), InputError);
  EXPECT_THROW(reader_->open_stream({.from_sequence = 0}), InputError);
  const OutputStreamHandle stream = reader_->open_stream({});
  reader_->close_stream(stream);
  EXPECT_THROW(reader_->close_stream(stream), std::out_of_range);

  hosts_[0].machine.message_size = kMaxOutputSize + 1;
  start_engine(0);
  EXPECT_THROW(commit_up_to(1), std::invalid_argument);
}

}  // namespace
}  // namespace slotlog::engine
