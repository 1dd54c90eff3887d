#include "consensus/checkpoint/checkpointer.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/checkpointer/replaced_keyring.h"
#include "unit/storage/test_log.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

constexpr std::uint64_t kIntervalBytes = 2000;
constexpr std::uint64_t kBatchCount = 400;

struct Node final : CheckpointStore, ReplacedKeyring {
  explicit Node(std::size_t id) : ReplacedKeyring(id), keyring(id) {}

  void save_checkpoint(const Checkpoint& checkpoint, LogIndex /*last_index*/,
                       ByteVector table) override {
    EXPECT_EQ(crypto::compute_digest({table}), checkpoint.table_digest);
    stored.checkpoints.push_back(checkpoint);
    stored.table =
        SessionTable::decode_table(table, storage::kTestFirmCount).value_or(stored.table);
  }
  void save_certificate(const CheckpointCertificate& certificate) override {
    EXPECT_TRUE(Authenticator({}, keyring).verify_certificate(certificate));
    stored.certificates.push_back(certificate);
  }

  Signature sign_statement(ByteSpan statement) const override {
    ++operation_count;
    return keyring.sign_statement(statement);
  }
  bool verify_replica(ReplicaId signer, ByteSpan statement,
                      const Signature& signature) const override {
    ++operation_count;
    return keyring.verify_replica(signer, statement, signature);
  }

  ReplacedKeyring keyring;
  Authenticator authenticator{{}, *this};
  StoredCheckpoints stored{SessionTable(storage::kTestFirmCount)};
  std::unique_ptr<Checkpointer> checkpointer;
  mutable std::size_t operation_count = 0;
};

class CheckpointerTest : public testing::Test {
 protected:
  CheckpointerTest() {
    for (std::size_t id = 0; id < kReplicaCount; ++id) {
      nodes.emplace_back(id);
      start_node(id);
    }
  }

  void start_node(std::size_t id, std::uint64_t interval_bytes = kIntervalBytes) {
    Node& node = nodes[id];
    node.checkpointer = std::make_unique<Checkpointer>(
        kReplicaIds[id], interval_bytes, node.authenticator, node, node.stored,
        [this, id](ReplicaId target, ByteSpan message) {
          messages.emplace_back(id, get_value(target), ByteVector(message.begin(), message.end()));
        });
  }

  void apply_log(std::size_t id, storage::TestLog& source) {
    Checkpointer& checkpointer = *nodes[id].checkpointer;
    while (checkpointer.get_next_batch_number() <= kBatchCount) {
      checkpointer.apply_batch(source.get_batch(checkpointer.get_next_batch_number()).record);
    }
  }

  void run_network(int interval_count, unsigned loss_percent = 0) {
    for (; interval_count > 0; --interval_count, now += Checkpointer::kResendInterval) {
      for (Node& node : nodes) node.checkpointer->run_timers(now);
      for (; !messages.empty(); messages.pop_front()) {
        const auto& [source, target, message] = messages.front();
        if (random() % 100 < loss_percent) continue;
        EXPECT_TRUE(nodes[target].checkpointer->handle_message(kReplicaIds[source], message));
      }
    }
  }

  template <class Message>
  void deliver_message(std::size_t source, std::size_t target, const Message& message) {
    ByteVector buffer;
    nodes[target].checkpointer->handle_message(kReplicaIds[source],
                                               encode_message<PeerMessage>(message, buffer));
  }

  storage::TestLog log;
  const std::size_t checkpoint_count = log.make_table(kBatchCount).get_log_size() / kIntervalBytes;
  std::deque<Node> nodes;
  std::deque<std::tuple<std::size_t, std::size_t, ByteVector>> messages;
  MonotonicTime now{};
  std::mt19937 random{1};
};

TEST_F(CheckpointerTest, CheckpointHandsControlBackAfterEachSlot) {
  Node& node = nodes[0];
  std::size_t step_count = 0;
  Checkpointer checkpointer(
      kReplicaIds[0], kIntervalBytes, node.authenticator, node, node.stored,
      [](ReplicaId, ByteSpan) {}, [&] { ++step_count; });
  while (node.stored.checkpoints.empty()) {
    checkpointer.apply_batch(log.get_batch(checkpointer.get_next_batch_number()).record);
  }
  std::size_t slot_count = 0;
  for (std::uint32_t index = 0; index < checkpointer.get_slot_count(); ++index) {
    slot_count += checkpointer.get_table().get_cursor(SessionSlot{index}).generation != 0;
  }
  ASSERT_GT(slot_count, 0U);
  // The payload sizes and the history of each slot, and one step of hashing.
  EXPECT_EQ(step_count, 2 * slot_count + 1);
}

TEST_F(CheckpointerTest, TwoReplicasCertifyEveryIntervalDespiteLossThenFallSilent) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(60, 50);
  for (const std::size_t id : {0, 1}) {
    EXPECT_EQ(nodes[id].stored.certificates.size(), checkpoint_count);
    nodes[id].checkpointer->run_timers(now);
  }
  EXPECT_TRUE(messages.empty());
}

TEST_F(CheckpointerTest, LateReplicaGetsEveryCertificateAfterRestartsOfBoth) {
  apply_log(0, log);
  run_network(2);
  EXPECT_EQ(nodes[0].checkpointer->get_certified_batch_number(), 0U);
  apply_log(2, log);
  messages.clear();
  start_node(0);
  start_node(2);
  run_network(10);
  apply_log(1, log);
  run_network(10);
  for (const Node& node : nodes) EXPECT_EQ(node.stored.certificates.size(), checkpoint_count);
}

TEST_F(CheckpointerTest, LostCertificatesAreRefetchedAndForgedOnesRefused) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  CheckpointCertificate forged = nodes[0].stored.certificates.back();
  forged.signatures[0] = {};
  nodes[0].stored = {nodes[0].stored.table};
  start_node(0);
  deliver_message(2, 0, CertificateRepairResponse{forged});
  run_network(200, 20);
  EXPECT_EQ(nodes[0].stored.certificates.size(), checkpoint_count);
  nodes[0].checkpointer->run_timers(now);
  EXPECT_TRUE(messages.empty());
}

TEST_F(CheckpointerTest, LostCertificatesAreRefetchedAfterTheIntervalWasRaised) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  nodes[0].stored = {nodes[0].stored.table};
  start_node(0, 1000 * kIntervalBytes);
  run_network(200);
  EXPECT_EQ(nodes[0].stored.certificates.size(), checkpoint_count);
}

TEST_F(CheckpointerTest, LostOlderCertificatesAreRefetchedAfterTheIntervalWasRaised) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  nodes[0].stored = {nodes[0].stored.table, {}, {nodes[0].stored.certificates.back()}};
  start_node(0, 1000 * kIntervalBytes);
  run_network(200);
  EXPECT_EQ(nodes[0].stored.certificates.size(), checkpoint_count);
}

TEST_F(CheckpointerTest, CertificatesAreFetchedOnceABackfillLowersTheLogStart) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  nodes[0].stored = {nodes[0].stored.table, {}, {nodes[0].stored.certificates.back()}};
  start_node(0);
  Checkpointer& checkpointer = *nodes[0].checkpointer;
  checkpointer.forget_trimmed_checkpoints(checkpointer.get_next_batch_number());
  run_network(10);
  EXPECT_EQ(nodes[0].stored.certificates.size(), 1U);
  checkpointer.forget_trimmed_checkpoints(1);
  run_network(200);
  EXPECT_EQ(nodes[0].stored.certificates.size(), checkpoint_count);
}

TEST_F(CheckpointerTest, FalseCertificateOfAFormerKeyDoesNotReplaceALostOne) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  CheckpointCertificate forged = nodes[0].stored.certificates.back();
  forged.checkpoint.table_digest = {};
  forged.signatures[1] = nodes[1].authenticator.sign_checkpoint(forged.checkpoint);
  sign_with_former_key(forged);
  nodes[0].stored = {nodes[0].stored.table};
  start_node(0);
  deliver_message(1, 0, CertificateRepairResponse{forged});
  EXPECT_TRUE(nodes[0].stored.certificates.empty());
}

TEST_F(CheckpointerTest, CertificateOfAFormerKeyIsRepairedIfItMatchesTheOwnTable) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  CheckpointCertificate certificate = nodes[0].stored.certificates.back();
  sign_with_former_key(certificate);
  nodes[0].stored = {nodes[0].stored.table};
  start_node(0);
  deliver_message(1, 0, CertificateRepairResponse{certificate});
  EXPECT_EQ(nodes[0].stored.certificates, std::vector{certificate});
}

TEST_F(CheckpointerTest, QueryReturnsTheLowestCertificateAboveTheBatchNumber) {
  apply_log(0, log);
  apply_log(1, log);
  run_network(10);
  start_node(0);
  const std::vector<Checkpoint>& checkpoints = nodes[0].stored.checkpoints;
  deliver_message(2, 0, CheckpointQuery{checkpoints.back().position.batch_number});
  EXPECT_TRUE(messages.empty());
  deliver_message(2, 0, CheckpointQuery{checkpoints[3].position.batch_number});
  ASSERT_EQ(messages.size(), 1U);
  const auto answer = decode_message<PeerMessage>(std::get<ByteVector>(messages.front()));
  EXPECT_EQ(std::get<CheckpointCertificate>(answer.value_or(PeerMessage{})).checkpoint,
            checkpoints[4]);
}

TEST_F(CheckpointerTest, DifferentLogOrAnotherSignerCertifiesNothing) {
  storage::TestLog fork(4, 200, 1);
  apply_log(0, log);
  apply_log(1, fork);
  run_network(10);
  const Checkpoint checkpoint = nodes[0].stored.checkpoints.front();
  const CheckpointVote own_vote{checkpoint, nodes[0].authenticator.sign_checkpoint(checkpoint)};
  deliver_message(1, 0, own_vote);
  deliver_message(0, 0, own_vote);
  EXPECT_TRUE(nodes[0].stored.certificates.empty());
}

TEST_F(CheckpointerTest, FloodOfInvalidVotesCostsBoundedWorkAndBlocksNoOtherPeer) {
  apply_log(0, log);
  const Checkpoint checkpoint = nodes[0].stored.checkpoints.front();
  nodes[0].operation_count = 0;
  for (int count = 0; count < 10'000; ++count) deliver_message(1, 0, CheckpointVote{checkpoint});
  EXPECT_LE(nodes[0].operation_count, 64U);
  deliver_message(2, 0,
                  CheckpointVote{checkpoint, nodes[2].authenticator.sign_checkpoint(checkpoint)});
  EXPECT_EQ(nodes[0].stored.certificates.size(), 1U);
}

}  // namespace
}  // namespace slotlog::consensus
