#pragma once

#include <bitset>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "base/file_descriptor.h"
#include "config/cluster_config.h"
#include "protocol/ids.h"

namespace slotlog::client {

using SessionNumberSet = std::bitset<protocol::kSessionsPerFirm>;

// Marks one session number as in use for every process that reads the same key file, until the
// object is destroyed or its process dies. It only avoids collisions, which a session with an
// automatic number would otherwise take a second to detect.
class SessionNumberLock {
 public:
  // Takes `number` even if it is in use, or else the lowest free number outside `own_numbers`,
  // whose locks may be on a key file that has been replaced. Throws NoFreeSessionError.
  SessionNumberLock(const config::ClusterConfig& config, const link::PeerIdentity& firm,
                    std::optional<std::uint32_t> number, SessionNumberSet own_numbers = {});
  SessionNumberLock(SessionNumberLock&&) noexcept = default;
  ~SessionNumberLock() { release_lock(); }

  [[nodiscard]] std::uint32_t get_number() const { return number_; }
  void release_lock();

 private:
  struct Unmapper {
    void operator()(void* address) const;
  };

  void lock_with_mapping(const std::filesystem::path& key_path);

  // The lock belongs to the key file's open file description, which one of these keeps open. A
  // mapping saves a descriptor, but can outlive its process while the kernel inspects that
  // process's memory. So an automatic number, which a restart must get again, uses the descriptor.
  FileDescriptor key_file_;
  std::unique_ptr<void, Unmapper> mapping_;
  std::uint32_t first_offset_;
  std::uint32_t number_ = 0;
};

}  // namespace slotlog::client
