#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using DurableOutputTest = EngineTest;

// Replica 0 claims that its disk has the whole log.
TEST_F(DurableOutputTest, OneReplicaCannotRaiseTheWatermark) {
  hosts_[1].max_durable_index = 40;
  hosts_[2].max_durable_index = 0;
  reader_.emplace(OutputReaderOptions{.cluster_directory = config_.directory, .is_durable = true});
  start_engines();
  commit_up_to(80);
  const OutputStreamHandle stream = reader_->open_stream({.firm = 0});
  run_until([&] { return reader_->is_stalled() && message_counts_[stream] != 0; });
  EXPECT_EQ(message_counts_[stream], 40 / kActiveFirmCount);
  EXPECT_THAT(reader_->explain_stall(), testing::HasSubstr("only through index 40"));

  hosts_[2].max_durable_index = 80;
  read_to_end(stream);
  run_until([&] { return !reader_->is_stalled(); });
}

}  // namespace
}  // namespace slotlog::engine
