#pragma once

#include "base/file_descriptor.h"
#include "link/xdp/udp_frame.h"

namespace slotlog::link {

// The datagrams of one socket. A source address and port of 0 match any.
struct SteeringKey {
  UdpFlow flow;
  std::uint32_t first_byte = 0;
};

// The XDP program. It redirects the datagrams with a known key that arrive on queue 0 to their
// AF_XDP socket, and passes every other frame to the kernel. Thread-safe.
class SteeringProgram {
 public:
  static constexpr std::uint32_t kMaxSocketCount = 64;

  // Loads it. Frames above `max_frame_bytes` are passed. Throws std::runtime_error.
  explicit SteeringProgram(std::size_t max_frame_bytes);

  // It stays attached until this object or the process ends. Returns 0 or an errno value.
  [[nodiscard]] int attach_to_device(const EthernetDevice& device);

  // `slot` is below kMaxSocketCount. Both return false if the kernel refuses.
  [[nodiscard]] bool set_socket(std::uint32_t slot, int descriptor);
  [[nodiscard]] bool add_key(const SteeringKey& key, std::uint32_t slot);
  void remove_key(const SteeringKey& key);

 private:
  FileDescriptor slots_by_key_;
  FileDescriptor sockets_by_slot_;
  FileDescriptor program_;
  FileDescriptor attachment_;
};

}  // namespace slotlog::link
