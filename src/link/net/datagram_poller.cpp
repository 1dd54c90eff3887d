#include "link/net/datagram_poller.h"

#include <algorithm>
#include <utility>

namespace slotlog::link {
namespace {

// A socket is busy after this many inputs with no longer interval between them.
constexpr std::size_t kBusyInputCount = 32;
constexpr Duration kMaxBusyInputInterval = std::chrono::milliseconds(2);

template <class Container, class Predicate>
void erase_matching(Container& container, const Predicate& predicate) {
  container.erase(std::remove_if(container.begin(), container.end(), predicate), container.end());
}

}  // namespace

DatagramSocket* DatagramPoller::open_dialer_socket(PacketIo& packet_io,
                                                   const ConnectionAddresses& addresses) {
  Entry* entry = add_entry(packet_io.open_dialer_socket(addresses), TrafficClass::kNodes);
  return entry != nullptr ? &entry->socket : nullptr;
}

DatagramSocket* DatagramPoller::open_acceptor_socket(PacketIo& packet_io,
                                                     const SocketAddress& local,
                                                     TrafficClass traffic_class) {
  for (Entry& entry : entries_) {
    if (entry.local == local && entry.socket.get_traffic_class() == traffic_class)
      return &entry.socket;
  }
  Entry* entry = add_entry(packet_io.open_acceptor_socket(local), traffic_class);
  if (entry == nullptr) return nullptr;
  entry->local = local;
  return &entry->socket;
}

DatagramPoller::Entry* DatagramPoller::add_entry(std::shared_ptr<PacketSocket> socket,
                                                 TrafficClass traffic_class) {
  if (!socket) return nullptr;
  entries_.push_back(
      {{.is_datagram_socket = true}, DatagramSocket(std::move(socket), traffic_class)});
  if (watch_socket(entries_.back())) return &entries_.back();
  entries_.pop_back();
  return nullptr;
}

bool DatagramPoller::watch_socket(Entry& entry) {
  entry.input_count = 0;
  const PacketSocket::Properties& properties = entry.socket.get_properties();
  const auto add_descriptor = [&](int descriptor) {
    return descriptor < 0 ||
           epoll_->add_descriptor(descriptor, EPOLLIN, static_cast<EpollWatch*>(&entry));
  };
  if (add_descriptor(properties.descriptor) && add_descriptor(properties.second_descriptor))
    return true;
  unwatch_socket(entry);
  return false;
}

void DatagramPoller::unwatch_socket(const Entry& entry) {
  const PacketSocket::Properties& properties = entry.socket.get_properties();
  epoll_->remove_descriptor(properties.descriptor);
  if (properties.second_descriptor >= 0) epoll_->remove_descriptor(properties.second_descriptor);
}

void DatagramPoller::close_unused_sockets() {
  erase_matching(busy_entries_, [](const Entry* entry) { return !entry->socket.has_receivers(); });
  entries_.remove_if([this](const Entry& entry) {
    if (!entry.socket.has_receivers()) unwatch_socket(entry);
    return !entry.socket.has_receivers();
  });
}

PacketInbox* DatagramPoller::get_inbox() {
  if (!inbox_) inbox_ = PacketInbox::create_inbox(wake_poller_);
  return inbox_.get();
}

bool DatagramPoller::poll_inbox(MonotonicTime now) {
  if (!inbox_ || !inbox_->has_input()) return false;
  inbox_->receive_packets(now);
  return true;
}

bool DatagramPoller::poll_busy_sockets(MonotonicTime now) {
  bool has_input = false;
  erase_matching(busy_entries_, [&](Entry* entry) {
    if (entry->socket.receive_datagrams(now)) {
      entry->input_time = now;
      has_input = true;
    }
    return now - entry->input_time > kMaxBusyInputInterval && watch_socket(*entry);
  });
  return has_input;
}

void DatagramPoller::handle_event(EpollWatch& watch, MonotonicTime now) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast): the flag identifies an Entry.
  auto& entry = static_cast<Entry&>(watch);
  if (!entry.socket.receive_datagrams(now)) return;
  if (now - std::exchange(entry.input_time, now) > kMaxBusyInputInterval) entry.input_count = 0;
  if (++entry.input_count >= kBusyInputCount && busy_entries_.size() < busy_entries_.capacity()) {
    unwatch_socket(entry);
    entry.input_count = 0;  // Its other descriptor may have an event in the same poll.
    busy_entries_.push_back(&entry);
  }
}

void DatagramPoller::stop_busy_polling() {
  erase_matching(busy_entries_, [this](Entry* entry) { return watch_socket(*entry); });
}

}  // namespace slotlog::link
