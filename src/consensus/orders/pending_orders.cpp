#include "consensus/orders/pending_orders.h"

#include <bit>

namespace slotlog::consensus {
namespace {

using namespace protocol;

// About 10 us of work.
constexpr std::size_t kExpiryVersionsPerPass = 512;
// A replica may not yet have committed the open that the client saw acknowledged.
constexpr std::uint64_t kMaxGenerationsAhead = 2;
// The pools start with this much per firm, so that an ordinary backlog causes no page fault.
constexpr std::size_t kInitialVersionBytes = 28 * 1024;
constexpr std::size_t kInitialPayloadBytes = 4 * 1024;
constexpr std::size_t kBucketBytes = PendingOrders::kWindow * sizeof(void*);
constexpr std::size_t kMaxInitialFirmCount = 2048;

bool is_special(std::uint64_t sequence) { return sequence == 0 || is_event(sequence); }

std::size_t get_initial_firm_count(std::size_t firm_count, std::size_t lane_count) {
  return (std::min(firm_count, kMaxInitialFirmCount) + lane_count - 1) / lane_count;
}

// Returns whether to drop `version`.
bool expire_version(PendingOrder& version, ExpiryMode mode) {
  if (mode == ExpiryMode::kFollower) return version.age >= PendingOrder::kExpiryAge;
  if (version.age < PendingOrder::kEchoExpiryAge) return false;
  version.clear_echoes();
  version.age = 0;
  return mode == ExpiryMode::kLeader || !version.is_held;
}

}  // namespace

PendingOrders::PendingOrders(std::uint32_t firm_count, std::uint32_t lane_count)
    : version_pool_(sizeof(PendingOrder),
                    get_initial_firm_count(firm_count, lane_count) * kInitialVersionBytes),
      bucket_pool_(kBucketBytes, get_initial_firm_count(firm_count, lane_count) * kBucketBytes),
      slots_(firm_count),
      occupied_slots_(slots_.get_slot_count()) {
  static_assert(PendingOrder::kInlineSize << kPayloadClassCount == kMaxPayloadSize);
  payload_pools_.reserve(kPayloadClassCount);
  for (std::size_t index = 1; index <= kPayloadClassCount; ++index) {
    payload_pools_.emplace_back(
        PendingOrder::kInlineSize << index,
        get_initial_firm_count(firm_count, lane_count) * kInitialPayloadBytes);
  }
}

bool PendingOrders::is_in_window(const SessionCursor& committed, SessionId session,
                                 std::uint64_t sequence) {
  if (get_generation(session) == committed.generation) [[likely]] {
    return committed.is_open && sequence - committed.next_sequence < kWindow;
  }
  return get_generation(session) - committed.generation <= kMaxGenerationsAhead &&
         sequence < kWindow;
}

// The pool's blocks start as zeros, and return to it only when every bucket is empty.
void PendingOrders::widen_buckets(VersionTable& table) {
  table.buckets = reinterpret_cast<PendingOrder**>(bucket_pool_.allocate_block());
  table.bucket_mask = kWindow - 1;
  for (PendingOrder* chain : std::exchange(table.inline_buckets, {})) {
    while (chain != nullptr) {
      PendingOrder* version = std::exchange(chain, chain->next_in_bucket);
      version->next_in_bucket =
          std::exchange(table.get_bucket(version->descriptor.sequence), version);
    }
  }
}

void PendingOrders::narrow_buckets(VersionTable& table) {
  bucket_pool_.release_block(std::exchange(table.buckets, table.inline_buckets.data()));
  table.bucket_mask = VersionTable::kInlineBucketCount - 1;
}

PendingOrder& PendingOrders::create_version(VersionTable& table,
                                            const OrderDescriptor& descriptor) {
  if (table.version_count > table.bucket_mask && !table.is_wide()) widen_buckets(table);
  auto* version = new (version_pool_.allocate_block()) PendingOrder;
  version->next_in_bucket = std::exchange(table.get_bucket(descriptor.sequence), version);
  ++table.version_count;
  table.special_count += is_special(descriptor.sequence);
  ++version_count_;
  occupied_slots_.add_slot(get_slot(descriptor.session));
  version->descriptor = descriptor;
  return *version;
}

BlockPool& PendingOrders::get_payload_pool(std::size_t payload_size) {
  return payload_pools_[std::bit_width((payload_size - 1) / PendingOrder::kInlineSize) - 1];
}

void PendingOrders::store_payload(PendingOrder& version, ByteSpan payload) {
  version.payload_size = static_cast<std::uint16_t>(payload.size());
  std::byte* destination = version.inline_payload.data();
  if (payload.size() > PendingOrder::kInlineSize) [[unlikely]] {
    destination = version.external_payload = get_payload_pool(payload.size()).allocate_block();
  }
  copy_bytes(payload, destination);
}

bool PendingOrders::is_in_standby_window(const SessionCursor& committed, const Order& order) const {
  return committed.is_open && get_generation(order.session) == committed.generation &&
         order.sequence - committed.next_sequence < get_window_factor() * kWindow;
}

PendingOrder* PendingOrders::hold_order(const Order& order, const Digest& digest, bool is_signed,
                                        std::size_t exempt_bytes) {
  VersionTable& table = slots_[get_slot(order.session)];
  PendingOrder* version = nullptr;
  bool is_first = true;
  const auto is_duplicate = [&](PendingOrder& other) {
    is_first &= !other.is_held;
    if (other.descriptor.digest != digest || other.is_batch) return other.is_unsigned && !is_signed;
    version = &other;
    return other.is_held;
  };
  if (const PendingOrder* held = table.find_version(order.session, order.sequence, is_duplicate)) {
    if (held != version || version->age < PendingOrder::kEchoExpiryAge) return nullptr;
    version->age = 0;
    return version;
  }
  if (!is_signed) {
    if (table.unsigned_bytes + order.payload.size() >
        get_window_factor() * kMaxUnsignedBytes + exempt_bytes) {
      return nullptr;
    }
    table.unsigned_bytes += static_cast<std::uint32_t>(order.payload.size());
  }
  if (version == nullptr) version = &create_version(table, {order.session, order.sequence, digest});
  version->type = order.type;
  version->is_held = true;
  if (is_first) version->first_mask |= kOwnFirstBit;
  version->is_unsigned = !is_signed;
  store_payload(*version, order.payload);
  return version;
}

[[gnu::flatten]] PendingOrder* PendingOrders::add_unheld_version(ReplicaId source,
                                                                 const OrderDescriptor& descriptor,
                                                                 bool is_batch) {
  VersionTable& table = slots_[get_slot(descriptor.session)];
  const ReplicaMask source_bit = make_echo_bit(source);
  const auto is_own_unheld = [source_bit, is_batch](const PendingOrder& other) {
    return !other.is_held && other.is_batch == is_batch && (other.echo_mask & source_bit) != 0;
  };
  if (table.find_version(descriptor.session, descriptor.sequence, is_own_unheld) != nullptr) {
    return nullptr;
  }
  PendingOrder& version = create_version(table, descriptor);
  version.echo_mask = source_bit;
  version.is_batch = is_batch;
  return &version;
}

const PendingOrder* PendingOrders::find_held(const OrderDescriptor& descriptor) const {
  const SessionSlot slot = get_slot(descriptor.session);
  const PendingOrder* version = has_slot(slot) ? slots_[slot].find_version(descriptor) : nullptr;
  return version != nullptr && version->is_held ? version : nullptr;
}

void PendingOrders::release_version(VersionTable& table, PendingOrder& version) {
  --version_count_;
  --table.version_count;
  table.special_count -= is_special(version.descriptor.sequence);
  if (version.is_unsigned) [[likely]] {
    table.unsigned_bytes -= version.payload_size;
  }
  if (version.payload_size > PendingOrder::kInlineSize) [[unlikely]] {
    get_payload_pool(version.payload_size).release_block(version.external_payload);
  }
  version_pool_.release_block(&version);
}

template <class Predicate>
void PendingOrders::remove_from_bucket(VersionTable& table, std::uint64_t sequence,
                                       const Predicate& predicate) {
  for (PendingOrder** link = &table.get_bucket(sequence); *link != nullptr;) {
    PendingOrder& version = **link;
    if (predicate(version)) [[likely]] {
      *link = version.next_in_bucket;
      release_version(table, version);
    } else {
      link = &version.next_in_bucket;
    }
  }
}

template <class Predicate>
void PendingOrders::remove_from_table(VersionTable& table, const Predicate& predicate) {
  std::size_t unvisited_count = table.version_count;
  std::size_t sequence = table.first_sequence;
  while (unvisited_count > 0) {
    table.prefetch_bucket(sequence + VersionTable::kPrefetchDistance);
    remove_from_bucket(table, sequence++, [&](PendingOrder& version) {
      --unvisited_count;
      return predicate(version);
    });
  }
}

void PendingOrders::update_occupancy(SessionSlot slot, VersionTable& table) {
  occupied_slots_.remove_slot_if(slot, table.version_count == 0);
  if (table.is_wide() && table.version_count == 0) narrow_buckets(table);
}

bool PendingOrders::remove_resolved(const SessionCursor& committed, SessionId session,
                                    std::uint64_t sequence) {
  VersionTable& table = slots_[get_slot(session)];
  table.first_sequence = static_cast<std::uint32_t>(committed.next_sequence);
  table.is_stalled = table.is_aging = false;
  bool was_held = false;
  remove_from_bucket(table, sequence, [&](const PendingOrder& version) {
    if (!version.has_key(session, sequence)) [[unlikely]] {
      return version.has_key(session, make_event_sequence(sequence));
    }
    was_held |= version.is_held;
    return true;
  });
  // An open or a close ends a whole generation. Later entries of the batch wait for their own call.
  const bool is_close = !committed.is_open && committed.generation == get_generation(session) &&
                        committed.next_sequence == sequence + 1;
  if (sequence == 0 || is_close) [[unlikely]] {
    const std::uint64_t first_live_generation = get_generation(session) + (is_close ? 1 : 0);
    remove_from_table(table, [first_live_generation](const PendingOrder& version) {
      return get_generation(version.descriptor.session) < first_live_generation &&
             version.descriptor.session != kCommandSession;
    });
  }
  update_occupancy(get_slot(session), table);
  return was_held;
}

void PendingOrders::remove_firm(FirmId firm) {
  for (std::uint32_t number = 0; number < kSessionsPerFirm; ++number) {
    const SessionSlot slot = make_session_slot(firm, number);
    remove_from_table(slots_[slot], [](const PendingOrder& version) {
      return !is_event(version.descriptor.sequence);
    });
    update_occupancy(slot, slots_[slot]);
  }
}

void PendingOrders::remove_day_entries(SessionSlot slot, std::optional<SessionId> expired_session) {
  remove_from_table(slots_[slot], [&](const PendingOrder& version) {
    return version.type == EntryType::kDaySessionOpen ||
           (version.type == EntryType::kOrder && version.descriptor.session == expired_session);
  });
  update_occupancy(slot, slots_[slot]);
}

void PendingOrders::remove_batch_echoes() {
  for (auto slot = find_occupied_slot(0); slot; slot = find_occupied_slot(get_value(*slot) + 1)) {
    remove_from_table(slots_[*slot], [](const PendingOrder& version) { return version.is_batch; });
    update_occupancy(*slot, slots_[*slot]);
  }
}

bool PendingOrders::continue_expiry_scan(ExpiryMode mode) {
  for (std::size_t count = 0; expiry_index_ && count < kExpiryVersionsPerPass;) {
    const std::optional<SessionSlot> slot = find_occupied_slot(*expiry_index_);
    expiry_index_ = slot ? std::optional<std::size_t>(get_value(*slot) + 1) : std::nullopt;
    if (!slot) break;
    const bool is_aging = std::exchange(slots_[*slot].is_aging, true);
    count += slots_[*slot].version_count;
    remove_from_table(slots_[*slot], [is_aging, mode](PendingOrder& version) {
      version.age = is_aging || version.is_batch ? version.age + 1 : 0;
      return expire_version(version, mode);
    });
    update_occupancy(*slot, slots_[*slot]);
  }
  return expiry_index_.has_value();
}

void PendingOrders::clear_echoes() {
  for (auto slot = find_occupied_slot(0); slot; slot = find_occupied_slot(get_value(*slot) + 1)) {
    remove_from_table(slots_[*slot], [](PendingOrder& version) {
      version.clear_echoes();
      return !version.is_held || is_event(version.descriptor.sequence) ||
             version.age >= PendingOrder::kEchoExpiryAge;
    });
    update_occupancy(*slot, slots_[*slot]);
  }
}

}  // namespace slotlog::consensus
