#include "gateway/packet_reader.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

namespace slotlog::gateway {

void PacketReader::handle_events(std::uint32_t epoll_events) {
  is_readable_ = true;
  has_peer_closed_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
}

std::size_t PacketReader::count_unconsumed_bytes() const {
  int size = 0;
  return end_ - begin_ + (::ioctl(socket_, FIONREAD, &size) == 0 ? size : 0);
}

bool PacketReader::has_final_packet() {
  if (has_final_packet_) return true;
  const std::size_t size = count_unconsumed_bytes();
  if (searched_bytes_ == consumed_bytes_ + size) return false;
  searched_bytes_ = consumed_bytes_ + size;
  has_final_packet_ = find_final_packet(size);
  return has_final_packet_;
}

bool PacketReader::find_final_packet(std::size_t unconsumed_bytes) {
  constexpr std::array kContinuingTypes{PacketType::kUnsequencedData, PacketType::kClientHeartbeat,
                                        PacketType::kDebug};
  ByteVector input(buffer_.get() + begin_, buffer_.get() + end_);
  const std::size_t buffered_size = input.size();
  input.resize(unconsumed_bytes);
  const ssize_t size =
      ::recv(socket_, input.data() + buffered_size, input.size() - buffered_size, MSG_PEEK);
  input.resize(buffered_size + std::max<ssize_t>(size, 0));
  for (ByteSpan rest = input;;) {
    const auto result = parse_packet(rest);
    const auto* packet = std::get_if<Packet>(&result);
    if (packet == nullptr) return std::holds_alternative<InvalidPacketLength>(result);
    if (std::ranges::count(kContinuingTypes, packet->type) == 0) return true;
    if (packet->type == PacketType::kUnsequencedData && packet->payload.empty()) return true;
    rest = rest.subspan(kPacketHeaderSize + packet->payload.size());
  }
}

bool PacketReader::receive_input() {
  std::memmove(buffer_.get(), buffer_.get() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  const ssize_t size = ::recv(socket_, buffer_.get() + end_, kCapacity - end_, 0);
  if (size <= 0) {
    is_readable_ = false;
    return size < 0 && errno == EAGAIN;
  }
  end_ += size;
  // A short read has drained the socket, but no further event announces the end of the input.
  is_readable_ = end_ == kCapacity || has_peer_closed_;
  return true;
}

}  // namespace slotlog::gateway
