#include "consensus/pending_orders.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

// A correct follower holds one unsigned version, and one signed version from each of three sources.
constexpr std::size_t kMaxEchoedVersions = 4;
constexpr std::size_t kMaxUnheldPerPeer = std::size_t{1} << 19;
constexpr std::size_t kMaxUnsignedBytes = 2 * kSessionWindowBytes;
// A replica may not yet have committed the open that the client saw acknowledged.
constexpr std::uint64_t kMaxGenerationsAhead = 2;
constexpr std::size_t kInitialBytesPerSlot = 512;

}  // namespace

PendingOrders::PendingOrders(std::size_t slot_count)
    : version_pool_(sizeof(PendingOrder), slot_count * kInitialBytesPerSlot),
      payload_pool_(slot_count * kInitialBytesPerSlot),
      slots_(slot_count) {}

bool PendingOrders::is_in_window(const SessionCursor& committed, SessionId session,
                                 std::uint64_t sequence) {
  if (committed.is_resolved(session, sequence)) return false;
  const std::uint64_t generations_ahead = get_generation(session) - committed.generation;
  if (generations_ahead == 0) return sequence - committed.next_sequence < kWindow;
  return generations_ahead <= kMaxGenerationsAhead && sequence < kWindow;
}

PendingOrders::Slot& PendingOrders::get_slot_state(SessionId session) {
  return slots_[get_value(get_slot(session))];
}

PendingOrder& PendingOrders::create_version(const OrderDescriptor& descriptor) {
  Slot& slot = get_slot_state(descriptor.session);
  if (!slot.buckets) slot.buckets = std::make_unique<std::array<PendingOrder*, kWindow>>();
  PendingOrder*& bucket = (*slot.buckets)[descriptor.sequence % kWindow];
  auto* version = new (version_pool_.allocate_block()) PendingOrder;
  version->descriptor = descriptor;
  version->next_in_bucket = std::exchange(bucket, version);
  ++slot.version_count;
  if (descriptor.sequence == 0) ++slot.open_count;
  list_.push_back(*version);
  return *version;
}

PendingOrder* PendingOrders::hold_order(const Order& order, const Digest& digest, bool is_signed) {
  PendingOrder* version = nullptr;
  const bool is_duplicate = find_version(order.session, order.sequence, [&](PendingOrder& other) {
                              if (other.descriptor.digest != digest) {
                                return other.is_unsigned && !is_signed;
                              }
                              version = &other;
                              return other.is_held;
                            }) != nullptr;
  if (is_duplicate) return nullptr;
  if (!is_signed) {
    Slot& slot = get_slot_state(order.session);
    if (slot.unsigned_bytes + order.payload.size() > kMaxUnsignedBytes) return nullptr;
    slot.unsigned_bytes += static_cast<std::uint32_t>(order.payload.size());
  }
  if (version == nullptr) {
    version = &create_version({order.session, order.sequence, digest});
  } else {
    --unheld_counts_[version->creator];
  }
  version->payload = payload_pool_.copy_payload(order.payload);
  version->type = order.type;
  version->is_held = true;
  version->is_unsigned = !is_signed;
  return version;
}

PendingOrder* PendingOrders::add_echo(ReplicaId source, const OrderDescriptor& descriptor) {
  const auto source_bit = static_cast<std::uint8_t>(1U << get_value(source));
  std::size_t echoed_count = 0;
  PendingOrder* version =
      find_version(descriptor.session, descriptor.sequence, [&](const PendingOrder& other) {
        if ((other.echo_mask & source_bit) != 0) ++echoed_count;
        return other.descriptor.digest == descriptor.digest;
      });
  if (version == nullptr) {
    if (echoed_count >= kMaxEchoedVersions || unheld_counts_[source] >= kMaxUnheldPerPeer) {
      return nullptr;
    }
    version = &create_version(descriptor);
    version->creator = source;
    ++unheld_counts_[source];
  }
  version->echo_mask |= source_bit;
  return version;
}

const PendingOrder* PendingOrders::find_held(const OrderDescriptor& descriptor) const {
  if (get_value(get_slot(descriptor.session)) >= slots_.size()) return nullptr;
  return find_version(descriptor.session, descriptor.sequence, [&](const PendingOrder& version) {
    return version.is_held && version.descriptor.digest == descriptor.digest;
  });
}

template <class Predicate>
void PendingOrders::remove_versions(Slot& slot, std::size_t bucket_index,
                                    const Predicate& predicate) {
  for (PendingOrder** link = &(*slot.buckets)[bucket_index]; *link != nullptr;) {
    PendingOrder& version = **link;
    if (!predicate(version)) {
      link = &version.next_in_bucket;
      continue;
    }
    *link = version.next_in_bucket;
    --slot.version_count;
    if (version.descriptor.sequence == 0) --slot.open_count;
    if (version.is_unsigned)
      slot.unsigned_bytes -= static_cast<std::uint32_t>(version.payload.size());
    if (!version.is_held) --unheld_counts_[version.creator];
    payload_pool_.release_payload(version.payload);
    list_.erase(list_.iterator_to(version));
    version_pool_.release_block(&version);
  }
}

bool PendingOrders::remove_resolved(const SessionCursor& committed, SessionId session,
                                    std::uint64_t sequence) {
  Slot& slot = get_slot_state(session);
  if (slot.version_count == 0) return false;
  bool was_held = false;
  const auto is_resolved = [&](const PendingOrder& version) {
    was_held = was_held || (version.is_held && version.has_key(session, sequence));
    return committed.is_resolved(version.descriptor.session, version.descriptor.sequence);
  };
  remove_versions(slot, sequence % kWindow, is_resolved);
  // An open or a close ends a whole generation.
  if (sequence == 0 || !committed.is_open) {
    for (std::size_t index = 0; index < kWindow && slot.version_count > 0; ++index) {
      remove_versions(slot, index, is_resolved);
    }
  }
  return was_held;
}

void PendingOrders::clear_echoes() {
  for (auto next = list_.begin(); next != list_.end();) {
    PendingOrder& version = *next++;
    version.echo_mask = 0;
    version.echo_time = {};
    if (version.is_held) continue;
    remove_versions(get_slot_state(version.descriptor.session),
                    version.descriptor.sequence % kWindow,
                    [&](const PendingOrder& other) { return &other == &version; });
  }
}

}  // namespace slotlog::consensus
