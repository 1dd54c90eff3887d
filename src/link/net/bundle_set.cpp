#include "link/net/bundle_set.h"

#include <algorithm>

namespace slotlog::link {
namespace {

bool can_share_datagrams(const std::optional<BundleMembership>& first,
                         const std::optional<BundleMembership>& second) {
  return first && second && first->peer_key == second->peer_key &&
         first->offer.group_id == second->offer.group_id;
}

}  // namespace

void BundleSet::add_writer(DatagramWriter& writer,
                           const std::optional<BundleMembership>& membership) {
  auto bundle = std::ranges::find_if(bundles_, [&](const Bundle& other) {
    // After the MTU has shrunk, a link with only short packets keeps its old size.
    return can_share_datagrams(other.front().membership, membership) &&
           other.front().writer->get_destination().max_datagram_bytes ==
               writer.get_destination().max_datagram_bytes;
  });
  if (bundle == bundles_.end()) bundle = bundles_.emplace(bundle);
  const auto position = std::ranges::find_if(*bundle, [&](const Member& other) {
    return membership && other.membership &&
           other.membership->carrier_rank > membership->carrier_rank;
  });
  bundle->insert(position, {&writer, membership});
}

void BundleSet::remove_writer(const DatagramWriter& writer) {
  for (Bundle& bundle : bundles_) {
    std::erase_if(bundle, [&](const Member& member) { return member.writer == &writer; });
  }
  std::erase_if(bundles_, [](const Bundle& bundle) { return bundle.empty(); });
}

bool BundleSet::serve_next_bundle() {
  for (std::size_t count = 0; count < bundles_.size(); ++count) {
    if (++next_index_ >= bundles_.size()) next_index_ = 0;
    if (serve_bundle(bundles_[next_index_])) return true;
  }
  return false;
}

void BundleSet::serve_bundle_of(DatagramWriter& writer) {
  for (Bundle& bundle : bundles_) {
    if (std::ranges::find(bundle, &writer, &Member::writer) == bundle.end()) continue;
    serve_bundle(bundle);
    return;
  }
  writer.serve_request();
}

bool BundleSet::serve_bundle(Bundle& bundle) {
  // The loads overlap their cache misses.
  bool has_request = false;
  for (const Member& member : bundle) has_request |= member.writer->has_request();
  if (!has_request) return false;
  const DatagramDestination& destination = bundle.front().writer->get_destination();
  DatagramBatch batch(destination);
  for (Member& member : bundle) {
    Route route = destination.route;
    if (&member != &bundle.front() && member.membership) {
      route = member.membership->offer.route;
      route.port_index = destination.route.port_index;
    }
    member.lock = member.writer->add_request(batch, route);
  }
  batch.send_packets();
  for (Member& member : bundle) member.lock = {};
  return true;
}

}  // namespace slotlog::link
