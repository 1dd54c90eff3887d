#include "link/net/packet_inbox.h"

#include <sched.h>

#include <array>
#include <atomic>
#include <mutex>
#include <random>

#include "link/net/datagram_batch.h"
#include "link/os/background_thread.h"

namespace slotlog::link {
namespace {

// Bound the time for which a flood holds the thread.
constexpr std::size_t kMaxPacketsPerRead = 64;
constexpr std::size_t kMaxBytesPerRead = std::size_t{256} << 10;

// It is held for one copy, which is far shorter than a sleep on a std::mutex.
class SpinLock {
 public:
  void lock() {
    while (is_locked_.exchange(true, std::memory_order_acquire)) ::sched_yield();
  }
  void unlock() { is_locked_.store(false, std::memory_order_release); }

 private:
  std::atomic<bool> is_locked_ = false;
};

struct InboxTable {
  struct alignas(ring::kLineSize) Entry {
    SpinLock lock;
    PacketInbox* inbox = nullptr;
  };

  // By inbox id. Entry 0 stays empty.
  std::array<Entry, UINT8_MAX + 1> entries;
  // Differs from that of an earlier process with the same identity.
  std::uint32_t group_id = std::random_device()() % (1U << BundleOffer::kGroupIdBits);
};

// get_process_service() makes a system call. A forked child does not use its parent's inboxes.
constinit std::atomic<InboxTable*> current_table = nullptr;

}  // namespace

std::unique_ptr<PacketInbox> PacketInbox::create_inbox(std::function<void()> wake_reader) {
  auto& table = get_process_service<InboxTable>();
  current_table = &table;
  auto inbox = std::make_unique<PacketInbox>(std::move(wake_reader));
  for (std::size_t id = 1; id < table.entries.size(); ++id) {
    InboxTable::Entry& entry = table.entries[id];
    const std::lock_guard lock(entry.lock);
    if (entry.inbox != nullptr) continue;
    entry.inbox = inbox.get();
    inbox->id_ = static_cast<std::uint8_t>(id);
    return inbox;
  }
  return nullptr;
}

bool PacketInbox::forward_packet(std::uint8_t inbox_id, ByteSpan packet) {
  InboxTable* table = current_table.load(std::memory_order_acquire);
  if (table == nullptr) return false;
  auto& [lock, inbox] = table->entries[inbox_id];
  const std::lock_guard guard(lock);
  if (inbox == nullptr || !inbox->writer_.write_record(packet)) {
    return false;
  }
  inbox->wake_reader_();
  return true;
}

PacketInbox::PacketInbox(std::function<void()> wake_reader)
    : reader_(*memory_, make_geometry(), counters_),
      buffer_(DatagramBatch::kMaxDatagramBytes),
      writer_(*memory_, make_geometry()),
      wake_reader_(std::move(wake_reader)) {}

ring::Geometry PacketInbox::make_geometry() {
  return ring::make_geometry(kRingBytes, DatagramBatch::kMaxDatagramBytes);
}

PacketInbox::~PacketInbox() {
  auto& [lock, inbox] = current_table.load()->entries[id_];
  const std::lock_guard guard(lock);
  if (inbox == this) inbox = nullptr;
}

BundleOffer PacketInbox::make_offer(std::uint16_t receiver_index) const {
  return {current_table.load()->group_id, {.inbox_id = id_, .receiver_index = receiver_index}};
}

void PacketInbox::receive_packets(MonotonicTime now) {
  std::size_t byte_count = 0;
  for (std::size_t count = 0;
       count < kMaxPacketsPerRead && byte_count < kMaxBytesPerRead && has_input(); ++count) {
    reader_.prefetch_body();
    reader_.prefetch_following();
    const ring::ReadResult result = reader_.read_record(buffer_);
    if (result.status == ring::ReadStatus::kEmpty) break;
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the record is in `buffer_`.
    MutableByteSpan packet(const_cast<std::byte*>(result.record.data()), result.record.size());
    byte_count += packet.size();
    if (const std::optional<PacketExtent> extent = peek_packet(packet)) {
      dispatcher_.dispatch_packet(extent->route.receiver_index, packet, now);
    }
  }
  dispatcher_.finish_input(now);
}

}  // namespace slotlog::link
