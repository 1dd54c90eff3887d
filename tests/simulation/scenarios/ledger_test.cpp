#include "consensus/log/ledger.h"

#include <gtest/gtest.h>

#include <ctime>

#include "simulation/model/keyed_hash_keyring.h"
#include "simulation/scenarios/null_environment.h"

namespace slotlog::simulation {
namespace {

using namespace consensus;

class LedgerTest : public testing::Test, private NullEnvironment {
 protected:
  // Stores a batch of one tick, as the lane's next cut.
  LogTip append_tick_cut(const LogTip& parent) {
    const std::array entries{Order{
        kCommandSession, make_event_sequence(parent.position.batch_number + 1), EntryType::kTick}};
    const ByteVector record = make_batch_record(parent, 1, entries);
    std::vector<Digest> digests;
    EXPECT_TRUE(verify_record_chain(record, digests));
    ByteSpan input = record;
    const DigestedBatch batch{read_batch_record(input).value(), digests};
    EXPECT_TRUE(ledger_.append_batch(parent.position, batch));
    lanes_.add_report(LaneId{0}, {.block = {.order_count = 1}, .has_command = true});
    EXPECT_EQ(lanes_.collect_blocks(lanes_.choose_cut(1)), LaneBlocks::CutState::kComplete);
    lanes_.take_cut(batch.record.header.position, parent.next_index, /*is_published=*/false);
    return get_tip(batch.record.header);
  }

  ClusterParameters parameters_{.settings = {.lane_count = 1}};
  ByteVector lane_input_types_;
  MachineImage image_;
  NullObserver observer_;
  SimulatedStore store_{image_, parameters_, observer_};
  KeyedHashKeyring keyring_{make_address(ReplicaId{0})};
  Authenticator authenticator_{kClusterId, keyring_};
  Context context_{parameters_.settings, authenticator_, store_, *this};
  LaneBlocks lanes_{context_};
  Ledger ledger_{context_, lanes_, store_.load_state().table};

 private:
  void send_to_lane(LaneId /*lane*/, ByteSpan input) override {
    lane_input_types_.push_back(input.front());
  }
};

TEST_F(LedgerTest, TickCommitsInItsLaneAfterALaterCutIsDiscarded) {
  store_.begin_epoch(Epoch{1}, /*is_recovering=*/false);
  ledger_.rebase_lanes({});
  const LogTip first = append_tick_cut({});
  append_tick_cut(first);
  ledger_.get_tree().discard_branches(first.position, /*keeps_pinned=*/false);
  lane_input_types_.clear();
  ASSERT_TRUE(ledger_.commit_position(first.position));
  EXPECT_EQ(lane_input_types_, (ByteVector{kMessageType<LaneInput, CommitBlocks>,
                                           kMessageType<LaneInput, CommitCommand>}));
}

// A walk from the lanes' tip for each batch takes minutes.
TEST_F(LedgerTest, AncestryOfEachBatchOfALongLogTakesLinearTime) {
  constexpr std::uint64_t kBatchCount = 200'000;
  BatchTree tree(store_, {});
  std::vector<Position> positions{{}};
  for (std::uint64_t number = 1; number <= kBatchCount; ++number) {
    const Position position{number, crypto::compute_digest({std::as_bytes(std::span(&number, 1))})};
    tree.add_node(positions.back(), {position}, {}, 1);
    positions.push_back(position);
  }
  const std::clock_t deadline = std::clock() + 20 * CLOCKS_PER_SEC;
  for (const Position& position : positions) {
    ASSERT_TRUE(tree.extends(positions.back(), position));
    ASSERT_LT(std::clock(), deadline) << "batch " << position.batch_number;
  }
  EXPECT_FALSE(tree.extends(positions.back(), {1, positions[2].digest}));
  EXPECT_FALSE(tree.extends(positions[1], positions[2]));
}

}  // namespace
}  // namespace slotlog::simulation
