#include "engine/output_votes.h"

#include <gtest/gtest-spi.h>

#include <set>

#include "base/whole_file.h"
#include "config/config_file.h"
#include "engine/output_copier.h"
#include "engine/output_service.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using testing::ElementsAre;

// The engines are stopped. Each has three segments with both peers' votes, and cannot replay them.
class OutputVotesTest : public EngineTest {
 protected:
  OutputVotesTest() {
    start_engines();
    commit_up_to(350);
    for (const std::uint32_t replica : {0, 1, 2}) wait_for_votes(replica);
    for (Host& host : hosts_) {
      host.engine.reset();
      host.first_index = 301;
    }
  }

  Context make_context(std::uint32_t replica) {
    options_.replica = replica;
    return Context(options_);
  }

  void wait_for_votes(std::uint32_t replica) {
    const Context context = make_context(replica);
    for (const std::uint64_t first_index : {1, 101, 201}) {
      for (const ReplicaId excluded : kReplicaIds) {
        run_until([&] {
          return find_second_vote(context, read_output_votes(context, first_index), excluded)
              .has_value();
        });
      }
    }
  }

  void fetch_from_engine_0() {
    for (const std::uint32_t replica : {1, 2}) wipe_host(replica, 300);
    start_engines();
    commit_up_to(350);
    for (const std::uint32_t replica : {1, 2}) wait_until_healthy(replica);
  }

  // Gives engine 0 a consistent segment from index 101 with a false message, beside the true votes.
  void falsify_segment() {
    const std::filesystem::path saved_directory = config_.directory / "saved-engine";
    std::filesystem::rename(get_engine_directory(0), saved_directory);
    hosts_[0].first_index = 1;
    hosts_[0].machine.false_output_index = 190;
    start_engine(0);
    run_until([&] { return list_output_indexes(0).size() == 3; });
    hosts_[0].engine.reset();
    std::filesystem::copy(get_engine_directory(0) / "output", saved_directory / "output",
                          std::filesystem::copy_options::overwrite_existing |
                              std::filesystem::copy_options::recursive);
    wipe_host(0, 300);
    std::filesystem::rename(saved_directory, get_engine_directory(0));
  }
};

TEST_F(OutputVotesTest, TwoWipedEnginesFetchSignedOutput) {
  fetch_from_engine_0();
  wait_for_votes(1);
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, ASilentPeerPreventsNoFetch) {
  wipe_host(2, 300);
  start_engine(1);
  start_engine(2);
  ASSERT_NO_FATAL_FAILURE(run_until([&] { return list_output_indexes(2).size() == 3; }));
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, ALyingPeerPreventsNoFetch) {
  falsify_segment();
  wipe_host(2, 300);
  start_engines();
  commit_up_to(350);
  wait_until_healthy(2);
  hosts_[0].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, ASignedSegmentReplacesItsSlices) {
  wipe_host(1, 0);
  options_.snapshot_interval = 25;
  start_engine(1);
  run_until([&] { return list_output_indexes(1).size() == 14; });
  options_.snapshot_interval = kSnapshotInterval;
  start_engine(0);
  commit_up_to(350);
  hosts_[1].engine.reset();
  hosts_[1].first_index = 301;
  for (const std::uint64_t index : {1, 51}) std::filesystem::remove(get_output_path(1, index));
  // Engine 1 then cannot store what it fetches.
  std::filesystem::create_directories(get_engine_directory(1) / "incomplete-output" / "entry");
  const ByteVector votes = read_whole_file(get_output_path(0, 1, ".votes")).value();
  std::filesystem::remove(get_output_path(0, 1, ".votes"));
  wipe_host(2, 300);
  start_engine(1);
  start_engine(2);
  commit_up_to(350);
  wait_until_healthy(2);
  ASSERT_THAT(list_output_indexes(2), testing::IsSupersetOf({26U, 76U}));
  replace_file_durably(get_output_path(0, 1, ".votes"), votes);
  run_until([&] { return exists(get_output_path(2, 1, ".index")); });
  wait_until_healthy(2);
  ASSERT_THAT(list_output_indexes(2), testing::IsSupersetOf({1U, 101U}));
  EXPECT_EQ(list_output_indexes(2).at(1), 101U);
  hosts_[1].engine.reset();
  for (const std::uint32_t firm : {0, 1}) read_to_end(reader_->open_stream({.firm = firm}));
}

TEST_F(OutputVotesTest, AFalseSegmentWithTrueVotesIsRefused) {
  falsify_segment();
  fetch_from_engine_0();
  EXPECT_THAT(list_output_indexes(1), ElementsAre(1, 201));
}

TEST_F(OutputVotesTest, TheVoteOfTheSourceProvesNothing) {
  falsify_segment();
  const Context context = make_context(0);
  OutputVote vote = sign_output_segment(context, 101, 300).value();
  ByteVector votes;
  for (const ReplicaId signer : kReplicaIds) {
    vote.signer = signer;
    append_value(votes, vote);
  }
  replace_file_durably(get_output_path(0, 101, ".votes"), votes);
  fetch_from_engine_0();
  EXPECT_THAT(list_output_indexes(1), ElementsAre(1, 201));
}

TEST_F(OutputVotesTest, UnverifiedOutputIsNotSigned) {
  const Context context = make_context(0);
  EXPECT_FALSE(sign_output_segment(context, 101, 199));
  EXPECT_TRUE(sign_output_segment(context, 101, 200));
}

TEST_F(OutputVotesTest, ARecoveryVoidsTheVotesAboveItsLastKeptIndex) {
  config_.generation = 2;
  config_.generation_first_indexes = {200};
  config::save_cluster_config(config_);
  const Context context = make_context(0);
  EXPECT_TRUE(find_second_vote(context, read_output_votes(context, 1), context.replica));
  EXPECT_FALSE(find_second_vote(context, read_output_votes(context, 101), context.replica));
}

TEST_F(OutputVotesTest, TheVotesOfReplacedKeysAreVoidAndRenewed) {
  for (const std::uint32_t id : {1, 2}) replace_engine_key(id);
  const Context context = make_context(0);
  EXPECT_FALSE(find_second_vote(context, read_output_votes(context, 1), context.replica));
  start_engines();
  wait_for_votes(0);
}

// Expected to fail: nothing distinguishes the only copy of unsigned output from a false one.
TEST_F(OutputVotesTest, TwoWipedEnginesFetchUnsignedOutput) {
  remove_output_votes(0);
  fetch_from_engine_0();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(list_output_indexes(1).size(), 3U), "list_output_indexes");
}

TEST_F(OutputVotesTest, ARefetchedSegmentGetsNewVotes) {
  remove_output_votes(0);
  start_engines();
  wait_for_votes(0);
  const ByteVector votes = read_whole_file(get_output_path(0, 101, ".votes")).value();
  // The scrubber may restore one index file from the other before both are deleted.
  while (list_output_segments(make_context(0)).size() == 3) {
    for (const std::string_view extension : {".output", ".index-copy", ".index"}) {
      std::filesystem::remove(get_output_path(0, 101, extension));
    }
  }
  run_until([&] { return exists(get_output_path(0, 101, ".index")); });
  run_until([&] { return read_whole_file(get_output_path(0, 101, ".votes")) == votes; });
}

// The test's thread acts as engine 0. It serves correct slices, but falsifies whole segments.
class FaultyOutputPeerTest : public OutputVotesTest {
 protected:
  void poll_faulty_peer() {
    while (auto link = new_links_.pop_value()) links_.push_back(std::move(*link));
    std::erase_if(links_, [](const auto& link) { return link->is_closed(); });
    const bool is_status_due =
        std::exchange(status_report_count_, hosts_[2].report_count) != hosts_[2].report_count;
    for (const auto& link : links_) {
      if (is_status_due) {
        if (sends_offer_) send_response(*link, OutputOffer{LogIndex{1}, LogIndex{300}});
        send_response(*link, SnapshotStatus{});
      }
      while (const auto record = link->receive(read_buffer_)) {
        const SnapshotRequest request = decode_message<SnapshotRequest>(*record).value();
        if (answers_requests_) answer_request(*link, request);
      }
    }
  }

  void answer_request(link::Link& link, const SnapshotRequest& request) {
    if (const auto* read = std::get_if<OutputVoteRead>(&request)) {
      if (link.get_peer().id == 2) vote_request_indexes_.insert(get_value(read->first_index));
      send_response(link, OutputVote{.segment = {.first_index = read->first_index}});
    }
    if (const auto* read = std::get_if<OutputBlockRead>(&request)) {
      if (read->max_index == LogIndex{300} && omitted_answer_count_ != 0)
        has_pass_restarted_ = true;
      if (get_value(read->max_index) < min_answered_index_) {
        ++omitted_answer_count_;
        return;
      }
      ByteVector bytes = copier_.copy_block(*read);
      if (read->slice_first_index == LogIndex{} && !bytes.empty()) bytes.at(100) ^= std::byte{1};
      send_response(link, OutputBlockCopy{*read, bytes});
    }
  }

  static void send_response(link::Link& link, const SnapshotResponse& response) {
    ByteVector buffer;
    link.send(encode_message<SnapshotResponse>(response, buffer));
    link.flush();
  }

  template <class Condition>
  void serve_until(const Condition& condition) {
    run_until([&] {
      poll_faulty_peer();
      return condition();
    });
  }

  // The reports of the previous engine 2 have a lower index.
  void start_correct_engines() {
    last_index_ = 360;
    for (const std::uint32_t replica : {1, 2}) start_engine(replica);
  }

  [[nodiscard]] bool is_engine_2_healthy() const {
    const EngineReport& report = hosts_[2].report;
    return report.state == EngineState::kRunning && report.peer_count == 2 &&
           report.applied_index == LogIndex{last_index_};
  }

  void expect_signed_output_after_wipe() {
    wipe_host(2, 300);
    start_correct_engines();
    serve_until([&] { return is_engine_2_healthy(); });
    hosts_[2].engine.reset();
    expect_signed_output();
  }

  void expect_signed_output() {
    const Context context = make_context(2);
    for (const std::uint64_t first_index : {1, 101, 201}) {
      EXPECT_TRUE(
          find_second_vote(context, read_output_votes(context, first_index), context.replica));
    }
  }

  bool sends_offer_ = true;
  bool answers_requests_ = true;
  // Requests for blocks below this index get no answer.
  std::uint64_t min_answered_index_ = 0;
  int omitted_answer_count_ = 0;
  // The newest segment was requested after such a request.
  bool has_pass_restarted_ = false;
  std::uint64_t status_report_count_ = 0;
  // The first indexes of the segments whose vote engine 2 has requested.
  std::set<std::uint64_t> vote_request_indexes_;
  Context context_ = make_context(0);
  OutputCopier copier_{context_};
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  Mailbox<std::unique_ptr<link::Link>> new_links_;
  OutputService service_{context_, [this](auto link) { new_links_.push_value(std::move(link)); }};
  std::vector<std::unique_ptr<link::Link>> links_;
};

TEST_F(FaultyOutputPeerTest, ForcesNoSliceOfASignedSegment) { expect_signed_output_after_wipe(); }

// Such files result if an engine is killed between a fetch and the votes.
TEST_F(FaultyOutputPeerTest, ARestartedEngineLagsUntilItHasRequestedMissingVotes) {
  remove_output_votes(2);
  start_correct_engines();
  serve_until([&] { return is_engine_2_healthy(); });
  hosts_[2].engine.reset();
  EXPECT_THAT(vote_request_indexes_, ElementsAre(1, 101, 201));
  expect_signed_output();
}

// Expected to fail: after a timeout, the fetcher again requests the unsigned segments that it
// skipped.
TEST_F(FaultyOutputPeerTest, AFetchContinuesBelowSkippedSegmentsAfterATimeout) {
  remove_output_votes(0);
  min_answered_index_ = 300;
  std::filesystem::remove_all(get_engine_directory(2) / "output");
  start_engine(2);
  serve_until([&] { return has_pass_restarted_ || omitted_answer_count_ >= 40; });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_pass_restarted_), "has_pass_restarted_");
}

TEST_F(FaultyOutputPeerTest, AnOmittedOfferHidesNoFetch) {
  sends_offer_ = false;
  expect_signed_output_after_wipe();
}

TEST_F(FaultyOutputPeerTest, AnOmittedOfferBlocksNoUpgrade) {
  sends_offer_ = false;
  remove_output_votes(1);
  std::filesystem::remove(get_output_path(2, 1));
  for (const std::uint32_t replica : {1, 2}) flip_bit(get_output_path(replica, 201), 100);
  start_correct_engines();
  serve_until([&] { return exists(get_engine_directory(2) / "damaged-output"); });
  ++last_index_;
  serve_until([&] { return is_engine_2_healthy(); });
}

TEST_F(FaultyOutputPeerTest, AClosedLinkHidesNoFetch) {
  answers_requests_ = false;
  remove_output_votes(1);
  wipe_host(2, 300);
  start_correct_engines();
  bool was_healthy = false;
  const EngineReport& report = hosts_[2].report;
  for (int close_count = 0; close_count < 5; ++close_count) {
    serve_until(
        [&] { return report.peer_count == 2 && report.applied_index == LogIndex{last_index_}; });
    // The next step then sends a report, shortly after the snapshot thread has seen the close.
    std::this_thread::sleep_for(std::chrono::milliseconds(50 + 2 * close_count));
    links_.clear();
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    run_until([&] {
      was_healthy |= is_engine_2_healthy();
      return report.peer_count < 2;
    });
  }
  EXPECT_FALSE(was_healthy);
}

}  // namespace
}  // namespace slotlog::engine
