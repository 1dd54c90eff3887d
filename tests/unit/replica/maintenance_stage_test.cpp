#include <gtest/gtest.h>

#include "replica/services/storage_stages.h"
#include "unit/checkpointer/replaced_keyring.h"
#include "unit/storage/test_replica.h"

namespace slotlog::replica {
namespace {

using namespace protocol;

constexpr ReplicaId kPeer{1};

// A checkpointer that lags makes several checkpoints in each pass, and repeats earlier votes. If
// their replies accumulate, no table is certified, and retention stops.
TEST(MaintenanceStageTest, OnePassReadsTheRepliesToAllVotesOfThePreviousOne) {
  constexpr std::uint64_t kCheckpointCount = 40;
  storage::TestLog log;
  storage::TestReplica replica(log);
  replica.start();
  replica.commit_batches(kCheckpointCount);
  link::Poller poller;
  Channels channels(ReplicaId{0}, storage::kTestFirmCount,
                    {&poller,
                     {&poller},
                     &poller,
                     {&poller},
                     &poller,
                     &poller,
                     &poller,
                     &poller,
                     &poller,
                     &poller});
  const consensus::ReplacedKeyring keyring(0);
  const Authenticator authenticator({}, keyring);
  const SharedStatus status(storage::kTestFirmCount);
  MaintenanceStage stage(ReplicaId{0}, /*checkpoint_interval_bytes=*/1, authenticator,
                         replica.get_storage(), channels, status);
  const MonotonicTime now = std::chrono::steady_clock::now();
  stage.run_pass(now);

  const consensus::ReplacedKeyring peer_keyring(get_value(kPeer));
  PeerChannel& channel = channels.get_peer_channel(kPeer);
  channel.maintenance_messages.consume_bytes(SIZE_MAX, [&](ByteSpan bytes) {
    const PeerMessage message = decode_message<PeerMessage>(bytes).value();
    if (const auto* vote = std::get_if<CheckpointVote>(&message)) {
      channel.maintenance_requests.push_message<PeerMessage>(CheckpointVoteReply{
          {vote->checkpoint, Authenticator({}, peer_keyring).sign_checkpoint(vote->checkpoint)}});
    }
  });
  stage.run_pass(now);

  replica.flush();
  const storage::StorageStatus stored = replica.get_storage().get_status();
  EXPECT_EQ(stored.certified_index, stored.committed_index);
}

}  // namespace
}  // namespace slotlog::replica
