#pragma once

#include <cstdint>
#include <string>

namespace slotlog::admin {

// Whether `host` resolves to an address of this machine.
[[nodiscard]] bool is_local_host(const std::string& host);

// The first of `port_count` consecutive ports that are free on this machine, a multiple of
// kPortsPerGroup. The range is random, and no other call returns a part of it for a minute. The
// default `last_port` is below the kernel's ephemeral range, where an outgoing connection could
// take a node's port.
[[nodiscard]] std::uint16_t find_free_port_range(std::uint32_t port_count,
                                                 std::uint16_t last_port = 32'767);

}  // namespace slotlog::admin
