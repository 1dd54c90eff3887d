#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "gateway/soupbintcp.h"

namespace slotlog::gateway {

// What the input thread and the output thread share of one connection. The input thread reads the
// socket. It also writes, and may change `name`, until it starts the connection's output.
struct Peer {
  FileDescriptor socket;
  // For the log: the source address, and then also the user.
  std::string name;
  // Set by the output thread. `day_number` is constant once `is_accepted` is set.
  std::uint32_t day_number = 0;
  std::atomic<bool> is_accepted = false;
  std::atomic<bool> is_day_closed = false;
  // Set by disconnect_peer(), before the hang-up.
  std::atomic<bool> is_rejected = false;
};

// Writes without blocking and removes the written bytes from `output`. Returns their number, or
// nothing if the connection has failed.
std::optional<std::size_t> send_output(const Peer& peer, ByteVector& output);

// The written bytes that the client has not acknowledged.
[[nodiscard]] std::size_t get_queued_bytes(const Peer& peer);

// When the latest input arrived, or slightly later. The gateway may have been stalled since.
[[nodiscard]] MonotonicTime get_arrival_time(const Peer& peer);

// Sends as much of `output`, of `reason` as a Debug packet, and of the rejection as the socket
// takes now. Then shuts the socket down, which the input thread sees as a hang-up.
void disconnect_peer(Peer& peer, ByteVector output, std::string_view reason,
                     std::optional<RejectCode> reject_code);

}  // namespace slotlog::gateway
