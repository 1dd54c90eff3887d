#include "memnode/state_store.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <set>
#include <thread>

#include "admin/cluster_creation.h"
#include "base/whole_file.h"
#include "memnode/genesis.h"

namespace slotlog::memnode {
namespace {

namespace fs = std::filesystem;

// The arguments of fsync, which this program replaces.
std::set<fs::path> synced_paths;
// The file's contents at the last fdatasync of each path: what a power loss would leave.
std::map<fs::path, ByteVector> synced_contents;
// If positive, the number of the next fdatasync call that fails with EIO, counted from 1.
int failing_sync_number = 0;

constexpr std::size_t kPageSize = 4096;

// Changes the first and the last field, so that a partial save would show.
NodeState make_state(std::uint64_t number) {
  NodeState state;
  state.node_epochs.values[1] = protocol::Epoch{number};
  state.matched.position.batch_number = number;
  return state;
}

class StateFiles : public testing::TestWithParam<bool> {
 protected:
  StateFiles() { write_genesis_record(options_.data_directory, options_.owner.cluster, {}); }

  std::optional<NodeState> load_state() { return StateStore(options_).get_state(); }

  // Leaves the files as `kill -9` does.
  void save_states(std::uint64_t count) {
    StateStore store(options_);
    for (std::uint64_t number = 1; number <= count; ++number) store.save_state(make_state(number));
  }

  admin::TemporaryCluster cluster_{{.firm_count = 1}};
  fs::path directory_ = cluster_.get_config().directory / "node";
  StoreOptions options_{.owner = {{.generation = 1}},
                        .data_directory = directory_ / "data",
                        .live_path = directory_ / "live",
                        .lock_path = directory_ / "lock",
                        .is_on_disk = GetParam()};
};

INSTANTIATE_TEST_SUITE_P(IsOnDisk, StateFiles, testing::Bool());

TEST_P(StateFiles, StateOutlivesTheProcessAndAShutdown) {
  EXPECT_EQ(load_state(), NodeState{});
  save_states(3);
  EXPECT_EQ(load_state(), make_state(3));
  StateStore(options_).shut_down();
  EXPECT_FALSE(fs::exists(options_.live_path));
  EXPECT_EQ(load_state(), make_state(3));
}

TEST_P(StateFiles, PowerLossAfterAStartLeavesTheNodeBlank) {
  save_states(1);
  fs::remove(options_.live_path);
  EXPECT_EQ(load_state(), std::nullopt);
  StateStore(options_).shut_down();
  EXPECT_EQ(load_state(), std::nullopt);
}

// Otherwise a power loss could restore the record, and with it a state that lacks later writes.
TEST_P(StateFiles, StartSyncsARemovalThatAKillInterrupted) {
  save_states(1);
  synced_paths.clear();
  load_state();
  EXPECT_TRUE(synced_paths.contains(options_.data_directory));
}

TEST_P(StateFiles, DamageNeverYieldsAnOlderState) {
  save_states(3);
  const ByteVector intact = read_whole_file(options_.live_path).value_or(ByteVector{});
  for (std::size_t offset = 1; offset < intact.size(); offset += 512) {
    ByteVector damaged = intact;
    damaged[offset] ^= std::byte{1};
    replace_file_durably(options_.live_path, damaged);
    EXPECT_EQ(load_state().value_or(make_state(3)), make_state(3)) << "offset " << offset;
  }
}

using StateFilesOnDisk = StateFiles;
INSTANTIATE_TEST_SUITE_P(IsOnDisk, StateFilesOnDisk, testing::Values(true));

TEST_P(StateFilesOnDisk, DamageAfterAPowerLossNeverYieldsAnOlderState) {
  for (const std::uint64_t count : {2, 3}) {
    save_states(count);
    const ByteVector surviving = synced_contents.at(fs::canonical(options_.live_path));
    // Each bit of `page_mask` zeroes one page.
    for (const unsigned page_mask : {1, 2, 3, 4, 5, 6, 0}) {
      ByteVector damaged = surviving;
      for (std::size_t offset = 0; offset < damaged.size(); ++offset) {
        if ((page_mask >> (offset / kPageSize) & 1) != 0) damaged[offset] = {};
      }
      replace_file_durably(options_.live_path, damaged);
      EXPECT_EQ(load_state().value_or(make_state(count)), make_state(count)) << page_mask;
    }
  }
}

// A failed fdatasync leaves its pages cached and clean. In this model, such a page reaches the disk
// only if its contents change again.
TEST_P(StateFilesOnDisk, StateLoadedAfterAFailedSyncSurvivesAPowerLoss) {
  for (const int sync_number : {1, 2}) {
    SCOPED_TRACE(sync_number);
    {
      StateStore store(options_);
      store.save_state(make_state(1));
      failing_sync_number = sync_number;
      ASSERT_THROW(store.save_state(make_state(2)), std::system_error);
    }
    const fs::path path = fs::canonical(options_.live_path);
    ByteVector surviving = synced_contents.at(path);
    const ByteVector cached = read_whole_file(path).value();
    const std::optional<NodeState> loaded_state = load_state();
    ASSERT_TRUE(loaded_state == make_state(1) || loaded_state == make_state(2));

    for (std::size_t offset = 0; offset < surviving.size(); offset += kPageSize) {
      const ByteSpan page = ByteSpan(synced_contents.at(path)).subspan(offset, kPageSize);
      if (std::ranges::equal(page, ByteSpan(cached).subspan(offset, kPageSize))) continue;
      std::ranges::copy(page, &surviving[offset]);
    }
    replace_file_durably(path, surviving);
    EXPECT_EQ(load_state(), loaded_state);
  }
}

TEST_P(StateFiles, OlderShutdownRecordDoesNotReplaceTheLiveState) {
  save_states(2);
  write_genesis_record(options_.data_directory, options_.owner.cluster, {});
  EXPECT_EQ(load_state(), make_state(2));
}

TEST_P(StateFiles, NewGenerationStartsFromItsGenesis) {
  save_states(5);
  ++options_.owner.cluster.generation;
  write_genesis_record(options_.data_directory, options_.owner.cluster, {});
  EXPECT_EQ(load_state(), NodeState{});
  EXPECT_EQ(load_state(), NodeState{});
}

TEST_P(StateFiles, SecondCopyIsRefused) {
  const StateStore first(options_);
  EXPECT_THROW(load_state(), std::runtime_error);
}

TEST_P(StateFiles, KillDuringSavesLeavesAWholeState) {
  std::uint64_t previous_number = 0;
  for (int kill_count = 0; kill_count < 20; ++kill_count) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      ::alarm(10);
      StateStore store(options_);
      for (std::uint64_t number = previous_number;; ++number) store.save_state(make_state(number));
    }
    std::this_thread::sleep_for(std::chrono::microseconds(500 * kill_count));
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);

    const std::optional<NodeState> state = load_state();
    const std::uint64_t number = state.value_or(NodeState{}).matched.position.batch_number;
    ASSERT_EQ(state, make_state(number));
    EXPECT_GE(number, previous_number);
    previous_number = number;
  }
}

}  // namespace
}  // namespace slotlog::memnode

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  slotlog::memnode::synced_paths.insert(
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  if (int& number = slotlog::memnode::failing_sync_number; number > 0 && --number == 0) {
    errno = EIO;
    return -1;
  }
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  slotlog::memnode::synced_contents[path] = slotlog::read_whole_file(path).value();
  return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
}
