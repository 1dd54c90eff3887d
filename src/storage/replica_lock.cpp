#include "storage/replica_lock.h"

#include <fmt/format.h>

#include <thread>

namespace slotlog::storage {
namespace {

// A killed process holds its locks until the kernel has unmapped its memory.
constexpr auto kLockTimeout = std::chrono::seconds(1);
constexpr auto kLockRetryInterval = std::chrono::milliseconds(5);

}  // namespace

void lock_replica_file(const File& file, protocol::ReplicaId replica) {
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (!file.try_lock()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("replica {} is already running: another process holds the lock on {}",
                      get_value(replica), file.get_path().string()));
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
}

File acquire_replica_lock(const Options& options) {
  std::filesystem::create_directories(options.lock_path.parent_path());
  File file(options.lock_path, O_RDONLY | O_CREAT, 0644);
  lock_replica_file(file, options.owner.replica);
  return file;
}

}  // namespace slotlog::storage
