#include "link/ring_sizes.h"

#include <bit>

#include "base/units.h"

namespace slotlog::link {

bool is_valid_ring_size(std::size_t ring_bytes) {
  return std::has_single_bit(ring_bytes) && ring_bytes >= kMinRingBytes &&
         ring_bytes <= kMaxRingBytes;
}

RingSizes choose_default_ring_sizes(const LinkRequest& request) {
  if (request.acceptor_role == Role::kMemnode) return {256 * kKibibyte, 256 * kKibibyte};
  if (request.acceptor_role == Role::kEngine &&
      (request.dialer_role == Role::kFirm || request.link_index == kOutputLinkIndex)) {
    return request.carries_many_sessions ? kLargeOutputRings : kSmallOutputRings;
  }
  switch (request.dialer_role) {
    case Role::kReplica:
      return {16 * kMebibyte, 16 * kMebibyte};
    case Role::kFirm:
      return request.carries_many_sessions ? RingSizes{2 * kMebibyte, kMebibyte}
                                           : RingSizes{128 * kKibibyte, 64 * kKibibyte};
    case Role::kSubscriber:
    case Role::kEngine:
      // A distant subscriber asks for more, because the ring bounds the bytes per round trip.
      return {64 * kKibibyte, (request.carries_many_sessions ? 16 : 4) * kMebibyte};
    case Role::kMemnode:
    case Role::kOperator:
    case Role::kGateway:
    case Role::kReader:
    case Role::kHost:
      break;
  }
  return {256 * kKibibyte, 256 * kKibibyte};
}

}  // namespace slotlog::link
