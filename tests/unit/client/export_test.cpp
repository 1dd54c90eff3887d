#include "audit/export.h"

#include <gmock/gmock.h>

#include <future>

#include "config/key_file.h"
#include "protocol/service_messages.h"
#include "unit/client/mock_cluster.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using namespace std::chrono_literals;

// Entry N is an order of firm 0 with timestamp N.
ByteVector make_record(std::uint64_t index) {
  const std::array payload{static_cast<std::byte>(index)};
  const Order order{make_session_id({}, 1), index, EntryType::kOrder, payload};
  return make_batch_record({.next_index = LogIndex{index}}, index, std::array{order});
}

class ExportTest : public testing::Test {
 protected:
  ExportTest() {
    cluster_.on_subscriber_request = std::bind_front(&ExportTest::handle_request, this);
  }

  void handle_request(link::Link& link, ByteSpan bytes) {
    const SubscriberRequest request = decode_message<SubscriberRequest>(bytes).value();
    if (const auto* subscribe = std::get_if<Subscribe>(&request)) {
      if (on_subscription_) on_subscription_(get_value(subscribe->from_index));
      return send_log(link, *subscribe);
    }
    // The log has no engines, so the extract has no output.
    if (std::holds_alternative<EngineLedgerQuery>(request)) {
      return cluster_.send_message<SubscriberResponse>(link, EngineLedgerAnswer{});
    }
    for (const ReplicaId replica : kReplicaIds) {
      if (std::ranges::count(cluster_.list_links(replica), &link) == 0) continue;
      cluster_.send_message<SubscriberResponse>(
          link, answer_query_(replica, std::get<ExtractQuery>(request)));
    }
  }

  void send_log(link::Link& link, const Subscribe& request) {
    if (get_value(request.from_index) < first_index_) {
      return cluster_.send_message<SubscriberResponse>(
          link, LogError{request.stream_id, LogIndex{first_index_}});
    }
    ByteVector records;
    for (auto index = get_value(request.from_index); index <= last_index_; ++index) {
      std::ranges::copy(make_record(index), std::back_inserter(records));
    }
    cluster_.send_message<SubscriberResponse>(
        link, LogData{request.stream_id, 0, LogIndex{last_index_}, records});
  }

  ExtractAnswer sign_extract(ReplicaId replica, const ExtractQuery& query) {
    std::uint64_t index = std::max<std::uint64_t>(get_value(query.after_index), 1);
    if (index < first_index_) return {ExtractState::kTrimmed, LogIndex{first_index_}, {query}};
    const config::ClusterConfig& config = cluster_.get_config();
    const auto key = config::load_secret_key(config, {link::Role::kReplica, get_value(replica)});
    for (ExtractScanner scanner(query);; ++index) {
      const ByteVector record = make_record(index);
      ByteSpan bytes = record;
      if (const auto claim = scanner.add_batch(read_batch_record(bytes).value())) {
        return {ExtractState::kSigned, query.last_index, *claim,
                key.sign_message(encode_extract_statement(config.get_cluster_id(), *claim))};
      }
    }
  }

  ExtractClaim run_export(Duration timeout = 30s) {
    const config::ClusterConfig& config = cluster_.get_config();
    auto proof = std::async(std::launch::async, [&] {
      return audit::export_from_replicas(
          config, {.output_path = config.directory / "extract", .timeout = timeout});
    });
    EXPECT_TRUE(run_until([&] { return proof.wait_for(100us) == std::future_status::ready; },
                          [&] { cluster_.poll_cluster(); }));
    return proof.get().claim;
  }

  void expect_export_of_retained_log() {
    const ExtractClaim claim = run_export();
    EXPECT_EQ(claim.query.since_ns, first_index_ + 1);
    EXPECT_EQ(claim.order_count, last_index_ - first_index_);
  }

  MockCluster cluster_{config::Transport::kSharedMemory};
  std::uint64_t first_index_ = 10;
  std::uint64_t last_index_ = 100;
  std::function<void(std::uint64_t from_index)> on_subscription_;
  std::function<ExtractAnswer(ReplicaId, const ExtractQuery&)> answer_query_ =
      std::bind_front(&ExportTest::sign_extract, this);
};

TEST_F(ExportTest, LogThatIsTrimmedBeyondTheFirstCommittedIndexIsNotEmpty) {
  on_subscription_ = [this](std::uint64_t from_index) {
    if (from_index != 1) return;
    first_index_ = 150;
    last_index_ = 200;
  };
  expect_export_of_retained_log();
}

TEST_F(ExportTest, LogWithoutEntriesIsAnError) {
  first_index_ = last_index_ + 1;
  EXPECT_THAT([&] { run_export(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("retains no entry")));
}

TEST_F(ExportTest, TrimBeforeTheSignersScanMovesTheStart) {
  answer_query_ = [this](ReplicaId replica, const ExtractQuery& query) {
    first_index_ = 20;
    return sign_extract(replica, query);
  };
  expect_export_of_retained_log();
}

TEST_F(ExportTest, SearchDoesNotCountTowardsTheSignersTimeout) {
  on_subscription_ = [](std::uint64_t /*from_index*/) { std::this_thread::sleep_for(300ms); };
  EXPECT_EQ(run_export(4s).order_count, last_index_ - first_index_);
}

// Replica 0 signs, and replica 1 cannot read its log.
TEST_F(ExportTest, FalseProgressEndsInATimeout) {
  constexpr std::uint64_t kMaxAnswerCount = 500;
  for (const ExtractState state : {ExtractState::kScanning, ExtractState::kBusy}) {
    std::uint64_t answer_count = 0;
    answer_query_ = [&](ReplicaId replica, const ExtractQuery& query) -> ExtractAnswer {
      if (replica == ReplicaId{0}) return sign_extract(replica, query);
      if (replica == ReplicaId{1}) return {ExtractState::kScanning, query.after_index, {query}};
      return {state, LogIndex{std::min(++answer_count, kMaxAnswerCount)}, {query}};
    };
    // On a slow host, an export can time out before it asks for signatures.
    ASSERT_TRUE(run_until([&] { return answer_count > 0; },
                          [&] { EXPECT_THROW(run_export(500ms), std::runtime_error); }));
    EXPECT_LT(answer_count, kMaxAnswerCount);
  }
}

}  // namespace
}  // namespace slotlog::client
