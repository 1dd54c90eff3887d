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

DatagramSocket* DatagramPoller::open_dialer_socket(const ConnectionAddresses& addresses) {
  Entry* entry = add_entry(open_connected_udp_socket(addresses), TrafficClass::kNodes);
  return entry != nullptr ? &entry->socket : nullptr;
}

DatagramSocket* DatagramPoller::open_acceptor_socket(const SocketAddress& local,
                                                     TrafficClass traffic_class) {
  for (Entry& entry : entries_) {
    if (entry.local == local && entry.socket.get_traffic_class() == traffic_class)
      return &entry.socket;
  }
  Entry* entry = add_entry(open_steered_udp_socket(local), traffic_class);
  if (entry == nullptr) return nullptr;
  entry->local = local;
  return &entry->socket;
}

DatagramPoller::Entry* DatagramPoller::add_entry(std::shared_ptr<const UdpSocket> socket,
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
  return epoll_->add_descriptor(entry.socket.get_descriptor(), EPOLLIN,
                                static_cast<EpollWatch*>(&entry));
}

void DatagramPoller::close_unused_sockets() {
  erase_matching(busy_entries_, [](const Entry* entry) { return !entry->socket.has_receivers(); });
  entries_.remove_if([this](const Entry& entry) {
    if (!entry.socket.has_receivers()) epoll_->remove_descriptor(entry.socket.get_descriptor());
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
    epoll_->remove_descriptor(entry.socket.get_descriptor());
    busy_entries_.push_back(&entry);
  }
}

void DatagramPoller::stop_busy_polling() {
  erase_matching(busy_entries_, [this](Entry* entry) { return watch_socket(*entry); });
}

}  // namespace slotlog::link
