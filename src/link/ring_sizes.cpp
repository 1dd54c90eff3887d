#include "link/ring_sizes.h"

#include <bit>

namespace slotlog::link {
namespace {

constexpr std::size_t kKiB = 1024;
constexpr std::size_t kMiB = 1024 * kKiB;

}  // namespace

bool is_valid_ring_size(std::size_t ring_bytes) {
  return std::has_single_bit(ring_bytes) && ring_bytes >= kMinRingBytes &&
         ring_bytes <= kMaxRingBytes;
}

RingSizes choose_default_ring_sizes(const LinkRequest& request) {
  if (request.acceptor_role == Role::kMemnode) return {256 * kKiB, 256 * kKiB};
  switch (request.dialer_role) {
    case Role::kReplica:
      return {16 * kMiB, 16 * kMiB};
    case Role::kFirm:
      return request.carries_many_sessions ? RingSizes{8 * kMiB, 2 * kMiB}
                                           : RingSizes{128 * kKiB, 64 * kKiB};
    case Role::kSubscriber:
      return {64 * kKiB, 4 * kMiB};
    case Role::kMemnode:
    case Role::kOperator:
      break;
  }
  return {256 * kKiB, 256 * kKiB};
}

}  // namespace slotlog::link
