#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace slotlog::link {

class PacketIo;

// A link with this index carries bulk data, so it always uses TLS.
inline constexpr std::uint8_t kBulkLinkIndex = 1;
// A link with this index carries nothing. After enable_exit_notification() at both ends, it closes
// as soon as either process is killed.
inline constexpr std::uint8_t kExitLinkIndex = UINT8_MAX;

// Tunes the network links of nodes and firms. Those of subscribers and operators use TLS alone,
// from the caller's thread. journal/network-path.md has the measurements.
struct NetworkOptions {
  // Uses datagrams if the peer does too, and the path is short and carries them.
  bool use_datagrams = true;
  // How many sender threads of this process may spin at once. With 0, callers always send.
  std::size_t max_sender_threads = 0;
  // Lets replicas put the packets of several links into one datagram. The thread that
  // receives it forwards them, so all polling threads of this process must keep polling.
  bool accepts_bundles = false;
  // Null for the kernel's UDP.
  std::shared_ptr<PacketIo> packet_io{};
};

}  // namespace slotlog::link
