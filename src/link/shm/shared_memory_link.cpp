#include "link/shm/shared_memory_link.h"

#include <array>
#include <utility>

#include "link/os/socket.h"
#include "link/shm/unix_messages.h"

namespace slotlog::link {

struct SharedMemoryLink::ControlWords {
  std::uint64_t sleep;
  std::uint64_t heartbeat;
  std::uint32_t exit;
};

// At one offset in all regions, the lines of hundreds of links would compete for one cache set.
SharedMemoryLink::ControlWords& SharedMemoryLink::get_control_words(MutableByteSpan region) const {
  const std::size_t line =
      std::to_integer<std::size_t>(get_channel_binding()[0]) % kControlLineCount;
  return *reinterpret_cast<ControlWords*>(region.last((line + 1) * ring::kLineSize).data());
}

SharedMemoryLink::SharedMemoryLink(Connection::Handle connection, const LinkParameters& parameters,
                                   Side side)
    : Link(std::move(connection), parameters,
           parameters.is_between_replicas ? ring::StoreMode::kCached : ring::StoreMode::kStreaming),
      own_sleep_word_(get_control_words(get_connection().get_inbound_region()).sleep),
      peer_sleep_word_(get_control_words(get_connection().get_outbound_region()).sleep) {
  allow_descriptor_passing(get_connection().get_socket(), false);
  const MutableByteSpan dialer_region = side == Side::kDialer
                                            ? get_connection().get_inbound_region()
                                            : get_connection().get_outbound_region();
  get_connection().watch_unix_peer(side, get_control_words(dialer_region).heartbeat);
}

void SharedMemoryLink::enable_exit_notification() {
  exit_notifier_ = std::make_unique<ExitNotifier>(
      get_control_words(get_connection().get_outbound_region()).exit);
}

bool SharedMemoryLink::has_peer_exited() const {
  return ExitNotifier::has_exit_mark(get_control_words(get_connection().get_inbound_region()).exit);
}

void SharedMemoryLink::flush_raw_slots(ring::Position /*position*/, std::size_t /*slot_count*/) {
  transmit_output();
}

void SharedMemoryLink::transmit_output() {
  // Poller::arm makes up for the missing hardware fence.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const std::uint64_t sleep = peer_sleep_word_.load(std::memory_order_relaxed);
  if (sleep == 0 || sleep == last_woken_sleep_) return;
  last_woken_sleep_ = sleep;
  // A full socket already holds a wake-up, and the monitor detects a closed one.
  send_unix_message(get_connection().get_socket(), std::array{std::byte{}});
}

void SharedMemoryLink::handle_socket_event(std::uint32_t /*epoll_events*/) {
  std::array<std::byte, 64> wake_ups;
  const UnixMessage message =
      receive_unix_message(get_connection().get_socket(), wake_ups, /*expects_region=*/false);
  if (message.status == UnixMessage::Status::kFailed) get_connection().close();
  charge_input(kSocketEventWork);
}

void SharedMemoryLink::set_reader_sleeping(bool is_sleeping) {
  own_sleep_word_.store(is_sleeping ? ++sleep_count_ : 0, std::memory_order_relaxed);
}

}  // namespace slotlog::link
