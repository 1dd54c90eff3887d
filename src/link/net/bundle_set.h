#pragma once

#include <optional>
#include <vector>

#include "crypto/signature.h"
#include "link/net/datagram_writer.h"

namespace slotlog::link {

// Where a link may be bundled. Links with equal `peer_key`, `offer.group_id` and datagram size
// form a bundle.
struct BundleMembership {
  crypto::PublicKey peer_key{};
  BundleOffer offer;
  // The link with the lowest value carries the bundle: its socket receives all packets.
  std::uint8_t carrier_rank = 0;
};

// The DatagramWriters that one thread serves. The requests of a bundle's links leave in one system
// call. A writer without a membership is a bundle by itself.
class BundleSet {
 public:
  void add_writer(DatagramWriter& writer, const std::optional<BundleMembership>& membership);
  void remove_writer(const DatagramWriter& writer);

  // Serves the next bundle that has a request. Returns false if none has.
  bool serve_next_bundle();
  // `writer` need not be in this set.
  void serve_bundle_of(DatagramWriter& writer);

 private:
  struct Member {
    DatagramWriter* writer = nullptr;
    std::optional<BundleMembership> membership;
    // Held from sealing to sending, so that no later packet of the link overtakes.
    std::unique_lock<std::mutex> lock{};
  };
  // The first member is the carrier.
  using Bundle = std::vector<Member>;

  static bool serve_bundle(Bundle& bundle);

  std::vector<Bundle> bundles_;
  std::size_t next_index_ = 0;
};

}  // namespace slotlog::link
