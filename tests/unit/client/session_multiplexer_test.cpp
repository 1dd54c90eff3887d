#include "client/session_multiplexer.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

namespace slotlog::client {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kMaxOrderCount = 512;
constexpr View kView{9};
constexpr MonotonicTime kNow{1h};
// The numbers wrap after two batches.
constexpr BatchNumber kFirstNumber = BatchNumber{} - 2;

struct SentBatch {
  BatchNumber number = 0;
  ReplicaSet recipients;
  // Without an index.
  std::vector<Acknowledgment> orders;
};

// Two open sessions share the links, and the test speaks for the replicas.
class SessionMultiplexerTest : public testing::Test, private MultiplexerEnvironment {
 protected:
  struct Member final : SessionEnvironment {
    Member(SessionMultiplexerTest& owner, SessionSlot slot)
        : test(&owner), session({.slot = slot}, owner.authenticator_, owner.policy_, *this) {}

    void send_request(ReplicaId replica, ByteSpan request) override {
      test->multiplexer_.send_request(replica, request);
    }
    void send_order(ReplicaSet recipients, ByteSpan order) override {
      test->multiplexer_.add_order(session, recipients, order);
    }
    void send_attach(ReplicaId) override {}
    void report_result(const OrderResult& result) override {
      indexes.push_back(get_value(result.index));
    }
    void count_false_acknowledgment(ReplicaId replica) override { ++test->false_counts_[replica]; }

    SessionMultiplexerTest* test;
    Session session;
    std::vector<std::uint64_t> indexes;
  };

  SessionMultiplexerTest() {
    for (const SessionSlot slot : {SessionSlot{0}, SessionSlot{8}}) {
      Session& session = members_.emplace_back(*this, slot).session;
      multiplexer_.add_session(session);
      const SessionNonce nonce{};
      const Order open{make_session_id(slot, 1), 0, EntryType::kSessionOpen, nonce};
      for (const ReplicaId replica : kReplicaIds) session.handle_connect(replica, kNow);
      send_responses({0, 1, 2}, AttachResult{slot});
      send_responses({0, 1, 2}, SessionState{make_session_id(slot, 0)});
      send_responses({0, 1},
                     Acknowledgment{open.session, 0, compute_order_digest(open), LogIndex{1}});
    }
    request_types_.clear();
  }

  void submit_order(std::size_t member, std::size_t size = 8) {
    ASSERT_EQ(members_[member].session.submit_order(ByteVector(size, std::byte{7}), 0),
              SubmitStatus::kAccepted);
  }
  // One order of each of `members`.
  SentBatch send_batch(std::initializer_list<std::size_t> members) {
    for (const std::size_t member : members) submit_order(member);
    multiplexer_.send_batch();
    return batches_.back();
  }

  template <class Response>
  void send_responses(std::initializer_list<std::uint8_t> replicas, const Response& response) {
    for (const std::uint8_t replica : replicas) {
      multiplexer_.handle_response(ReplicaId{replica}, response, kNow);
      multiplexer_.apply_commit_reports(kNow);
    }
  }
  static BatchAcknowledgment make_committed(const SentBatch& batch, std::uint64_t first_index) {
    return {.number = batch.number, .first_index = LogIndex{first_index}};
  }
  static BatchAcknowledgment make_prepared(const SentBatch& batch, std::uint64_t first_index,
                                           View view = kView) {
    return {batch.number, LogIndex{first_index}, {view}, /*is_only_prepared=*/true};
  }
  static Acknowledgment make_single(const SentBatch& batch, std::size_t offset,
                                    std::uint64_t index) {
    Acknowledgment order = batch.orders.at(offset);
    order.index = LogIndex{index};
    return order;
  }
  [[nodiscard]] const std::vector<std::uint64_t>& get_indexes(std::size_t member) const {
    return members_[member].indexes;
  }

  const Ed25519Keyring keyring_{crypto::SecretKey::generate_key(), {}, {}};
  const Authenticator authenticator_{{}, keyring_};
  ResendPolicy policy_{10ms, 1};
  SessionMultiplexer multiplexer_{*this, kMaxOrderCount, kFirstNumber};
  std::deque<Member> members_;
  std::vector<SentBatch> batches_;
  std::vector<std::byte> request_types_;
  PerReplica<int> false_counts_;

 private:
  void send_record(ReplicaSet recipients, ByteSpan request, std::size_t order_count) override {
    request_types_.push_back(request[0]);
    if (order_count == 0) return;
    const auto batch = std::get<OrderBatch>(decode_message<ClientRequest>(request).value());
    SentBatch& sent = batches_.emplace_back(SentBatch{batch.number, recipients, {}});
    EXPECT_TRUE(visit_list<Order>(batch.orders, [&](const Order& order) {
      sent.orders.push_back({order.session, order.sequence, compute_order_digest(order)});
    }));
    EXPECT_EQ(sent.orders.size(), order_count);
  }
  void count_false_acknowledgment(ReplicaId replica) override { ++false_counts_[replica]; }
};

TEST_F(SessionMultiplexerTest, TwoCommittedAcknowledgmentsGiveConsecutiveIndexes) {
  const SentBatch batch = send_batch({0, 1, 0});
  send_responses({2, 2}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), IsEmpty());
  send_responses({0, 1}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(10, 12));
  EXPECT_THAT(get_indexes(1), ElementsAre(11));
}

TEST_F(SessionMultiplexerTest, PreparedBatchNeedsAllThreeReplicasInOneView) {
  const SentBatch batch = send_batch({0});
  send_responses({0, 1}, make_prepared(batch, 10, View{18}));
  send_responses({2}, make_prepared(batch, 10));
  EXPECT_THAT(get_indexes(0), IsEmpty());
  send_responses({2}, make_prepared(batch, 10, View{18}));
  EXPECT_THAT(get_indexes(0), ElementsAre(10));
}

// Each replica has named its view before, so no report splits the batch.
class SteadyViewTest : public SessionMultiplexerTest {
 protected:
  SteadyViewTest() { send_responses({0, 1, 2}, CommittedThrough{kView}); }
};

TEST_F(SteadyViewTest, CommitReportMustCoverTheWholeBatch) {
  const SentBatch batch = send_batch({0, 0});
  send_responses({0, 1}, make_prepared(batch, 10));
  send_responses({0, 1}, CommittedThrough{kView, LogIndex{9}});
  EXPECT_THAT(get_indexes(0), IsEmpty());
  send_responses({0, 1}, CommittedThrough{kView, LogIndex{10}});
  EXPECT_LE(get_indexes(0).size(), 1U);
  send_responses({0, 1}, CommittedThrough{kView, LogIndex{11}});
  EXPECT_THAT(get_indexes(0), ElementsAre(10, 11));
}

TEST_F(SteadyViewTest, CommitReportOfALaterViewCommitsNoPreparedBatch) {
  const SentBatch batch = send_batch({0});
  send_responses({0, 1}, make_prepared(batch, 10));
  send_responses({0, 1}, CommittedThrough{View{18}, LogIndex{20}});
  EXPECT_THAT(get_indexes(0), IsEmpty());
}

TEST_F(SteadyViewTest, LatePreparedAcknowledgmentOfAnEarlierViewDoesNotCount) {
  send_responses({0, 1}, CommittedThrough{View{18}, LogIndex{20}});
  send_responses({0, 1}, make_prepared(send_batch({0}), 10));
  EXPECT_THAT(get_indexes(0), IsEmpty());
}

TEST_F(SteadyViewTest, AcknowledgmentDoesNotOutlastItsLink) {
  const SentBatch batch = send_batch({0});
  send_responses({0}, make_committed(batch, 10));
  multiplexer_.handle_disconnect(ReplicaId{0}, kNow);
  send_responses({1}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), IsEmpty());
  send_responses({2}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(10));
}

TEST_F(SteadyViewTest, BothFormsOfOneReplicaCountOnce) {
  const SentBatch batch = send_batch({0, 1});
  send_responses({2}, make_committed(batch, 10));
  send_responses({2}, make_single(batch, 1, 11));
  send_responses({2}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(1), IsEmpty());
  send_responses({0}, make_single(batch, 1, 11));
  EXPECT_THAT(get_indexes(0), IsEmpty());
  EXPECT_THAT(get_indexes(1), ElementsAre(11));
  send_responses({1}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(10));
  EXPECT_THAT(get_indexes(1), ElementsAre(11));
}

TEST_F(SteadyViewTest, FormsOfDifferentReplicasCountTogether) {
  const SentBatch first = send_batch({0});
  send_responses({0}, make_committed(first, 10));
  send_responses({1}, make_single(first, 0, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(10));
  const SentBatch second = send_batch({0});
  send_responses({1}, make_single(second, 0, 11));
  send_responses({0}, make_committed(second, 11));
  EXPECT_THAT(get_indexes(0), ElementsAre(10, 11));
}

TEST_F(SteadyViewTest, HistoryCountsTogetherWithABatchAcknowledgment) {
  const SentBatch batch = send_batch({0});
  send_responses({0}, make_committed(batch, 10));
  ByteVector history;
  append_value(history, make_single(batch, 0, 10));
  send_responses({1}, SessionState{batch.orders[0].session, 2, /*is_open=*/true, history});
  EXPECT_THAT(get_indexes(0), ElementsAre(10));
}

TEST_F(SteadyViewTest, OutcomesKeepTheirOrderWhenBatchesAreAcknowledgedInReverse) {
  const SentBatch first = send_batch({0});
  const SentBatch second = send_batch({0, 1});
  send_responses({0, 1}, make_committed(second, 20));
  EXPECT_THAT(get_indexes(0), IsEmpty());
  EXPECT_THAT(get_indexes(1), ElementsAre(21));
  send_responses({0, 1}, make_committed(first, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(10, 20));
}

TEST_F(SteadyViewTest, FalseIndexIsCountedAndUnknownNumbersAreIgnored) {
  const SentBatch batch = send_batch({0});
  send_responses({0, 1, 2}, make_committed({static_cast<BatchNumber>(batch.number + 1)}, 5));
  send_responses({0, 1, 2}, make_committed({static_cast<BatchNumber>(batch.number - 1)}, 5));
  send_responses({2}, make_committed(batch, 11));
  send_responses({0, 1}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(10));
  EXPECT_EQ(false_counts_, (PerReplica<int>{{0, 0, 1}}));
}

TEST_F(SteadyViewTest, LateAcknowledgmentNamesNoBatchThatReusesItsMemory) {
  const SentBatch cleared = send_batch({0});
  send_responses({0, 1}, make_committed(cleared, 10));
  multiplexer_.clear_batches();
  const SentBatch overwritten = send_batch({1});
  send_responses({1, 2}, make_committed(cleared, 10));
  EXPECT_THAT(get_indexes(1), IsEmpty());

  for (std::size_t count = 1; count < kMaxOrderCount / 2; ++count) {
    send_responses({0, 1}, make_committed(send_batch({0, 0}), 20 + 2 * count));
  }
  send_responses({0, 1}, make_committed(send_batch({0}), 1000));
  send_batch({0});
  const std::size_t outcome_count = get_indexes(0).size();
  send_responses({0, 1}, make_committed(overwritten, 11));
  EXPECT_EQ(get_indexes(0).size(), outcome_count);
  EXPECT_EQ(members_[0].session.get_outstanding_count(), 1U);
  send_responses({0, 1}, make_single(overwritten, 0, 11));
  EXPECT_THAT(get_indexes(1), ElementsAre(11));
}

TEST_F(SteadyViewTest, RemovedSessionDoesNotDelayTheOthersOfItsBatch) {
  const SentBatch batch = send_batch({1, 0});
  members_[1].session.reject_session();
  multiplexer_.remove_session(members_[1].session);
  members_.pop_back();
  send_responses({0, 1}, make_committed(batch, 10));
  EXPECT_THAT(get_indexes(0), ElementsAre(11));
}

TEST_F(SessionMultiplexerTest, CloseDoesNotOvertakeAnOrder) {
  submit_order(0);
  members_[0].session.request_close();
  constexpr std::byte kSingle = kMessageType<ClientRequest, Order>;
  EXPECT_THAT(request_types_,
              ElementsAre(kMessageType<ClientRequest, OrderBatch>, kSingle, kSingle, kSingle));
}

TEST_F(SessionMultiplexerTest, BatchEndsAtItsLimitsAndWhenItsRecipientsChange) {
  for (std::size_t count = 0; count < kMaxOrderBatchCount; ++count) submit_order(0, 1);
  for (int count = 0; count < 3; ++count) submit_order(0, kMaxPayloadSize);
  members_[1].session.handle_disconnect(ReplicaId{1});
  send_batch({1});
  std::vector<std::size_t> sizes;
  for (const SentBatch& batch : batches_) sizes.push_back(batch.orders.size());
  EXPECT_THAT(sizes, ElementsAre(kMaxOrderBatchCount, 2, 1, 1));
  EXPECT_TRUE(batches_[2].recipients.contains(ReplicaId{1}));
  EXPECT_FALSE(batches_[3].recipients.contains(ReplicaId{1}));
}

// Replicas 0 and 1 acknowledge each batch in a random form and order. Replica 2 lies in any form.
TEST_F(SteadyViewTest, MixedFormsAndLiesGiveEachOrderItsIndex) {
  std::minstd_rand random(1);
  std::uint64_t next_index = 10;
  std::array<std::vector<std::uint64_t>, 2> expected_indexes;
  for (int round = 0; round < 2000; ++round) {
    std::vector<std::pair<std::uint8_t, ClientResponse>> responses;
    for (auto batch_count = 1 + random() % 4; batch_count > 0; --batch_count) {
      const std::uint64_t first_index = next_index;
      for (auto order_count = 1 + random() % 4; order_count > 0; --order_count) {
        const std::size_t member = random() % 2;
        submit_order(member);
        expected_indexes[member].push_back(next_index++);
      }
      const SentBatch batch = send_batch({});
      for (const std::uint8_t replica : std::array<std::uint8_t, 4>{0, 1, 2, 2}) {
        const std::uint64_t index = first_index + (replica == 2 ? random() % 2 : 0);
        const View view{get_value(kView) + (replica == 2 ? random() % 2 * round : 0)};
        const auto form = random() % 8;
        if (form < 3) responses.emplace_back(replica, make_committed(batch, index));
        if (form > 1 && form < 6)
          responses.emplace_back(replica, make_prepared(batch, index, view));
        for (std::size_t offset = 0; form > 5 && offset < batch.orders.size(); ++offset) {
          const Acknowledgment order = make_single(batch, offset, index + offset);
          responses.emplace_back(
              replica, form == 6 ? ClientResponse(order) : PreparedAcknowledgment{order, {view}});
        }
      }
    }
    responses.emplace_back(0, CommittedThrough{kView, LogIndex{next_index - 1}});
    responses.emplace_back(1, CommittedThrough{kView, LogIndex{next_index - 1}});
    std::ranges::shuffle(responses, random);
    for (const auto& [replica, response] : responses) {
      std::visit(
          [&, sender = replica]<class Response>(const Response& held) {
            if constexpr (!std::is_same_v<Response, Liveness>) send_responses({sender}, held);
          },
          response);
    }
    ASSERT_EQ(get_indexes(0), expected_indexes[0]);
    ASSERT_EQ(get_indexes(1), expected_indexes[1]);
  }
  EXPECT_EQ(false_counts_[ReplicaId{0}] + false_counts_[ReplicaId{1}], 0);
}

}  // namespace
}  // namespace slotlog::client
