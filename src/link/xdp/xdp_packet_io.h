#pragma once

#include "link/net/packet_io.h"
#include "link/xdp/device.h"

namespace slotlog::link {

// Sends and receives the datagrams of the kernel's UDP sockets through AF_XDP on `device`. The
// kernel's sockets still carry what does not pass queue 0 of that device, so a peer needs no XDP.
// Throws std::runtime_error with what the host lacks.
[[nodiscard]] std::shared_ptr<PacketIo> open_xdp_packet_io(const EthernetDevice& device);

// The same for the device through which this host reaches `host`. The process opens each device
// once, and keeps it until it exits.
[[nodiscard]] std::shared_ptr<PacketIo> get_xdp_packet_io(const NetworkEndpoint& host);

// Throws as open_xdp_packet_io() does for a missing privilege or kernel feature, but leaves all
// devices alone.
void check_xdp_support();

// The id of the XDP program on `device`; 0 if there is none.
[[nodiscard]] std::uint32_t find_xdp_program(const EthernetDevice& device);

}  // namespace slotlog::link
