#pragma once

#include <cstddef>

#include "link/identity.h"

namespace slotlog::link {

// Both ends refuse a ring whose size is not a power of two within these bounds.
inline constexpr std::size_t kMinRingBytes = std::size_t{4} << 10;
inline constexpr std::size_t kMaxRingBytes = std::size_t{64} << 20;

[[nodiscard]] bool is_valid_ring_size(std::size_t ring_bytes);

// No link carries a longer record, so a scratch buffer of this size suits every link.
inline constexpr std::size_t kMaxRecordBytes = std::size_t{136} << 10;

// What an RDMA link adds to each record in its ring.
inline constexpr std::size_t kSealBytes = 16;

// What the acceptor knows when it sizes a link's rings.
struct LinkRequest {
  Role acceptor_role = Role::kReplica;
  Role dialer_role = Role::kReplica;
  bool carries_many_sessions = false;
  std::uint8_t link_index = 0;
};

// The memory of each direction's ring, tags included.
struct RingSizes {
  std::size_t to_acceptor_bytes = 0;
  std::size_t to_dialer_bytes = 0;
};

// Marks a link to an engine on which a key other than a firm's reads output.
inline constexpr std::uint8_t kOutputLinkIndex = 2;
// The same for a subscriber that has the output of an extract signed.
inline constexpr std::uint8_t kExtractLinkIndex = 3;

// Of a link between a reader and an engine. The large ones hold a request for each of 16,384
// streams.
inline constexpr RingSizes kSmallOutputRings{std::size_t{64} << 10, std::size_t{512} << 10};
inline constexpr RingSizes kLargeOutputRings{std::size_t{4} << 20, std::size_t{4} << 20};

[[nodiscard]] RingSizes choose_default_ring_sizes(const LinkRequest& request);

}  // namespace slotlog::link
