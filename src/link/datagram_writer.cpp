#include "link/datagram_writer.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "link/packet_codec.h"

namespace slotlog::link {
namespace {

// A socket is busy once it sends this many times within the window.
constexpr std::size_t kBusySendCount = 20;
constexpr Duration kRateWindow = std::chrono::milliseconds(2);

// Beyond this backlog of full datagrams, the stream's segmentation offload is faster.
constexpr std::size_t kMaxQueuedDatagrams = 3;
static_assert((kMaxQueuedDatagrams + 1) * DatagramWriter::kMaxDatagramBytes <=
              SenderThread::kQueueBytes);
constexpr std::size_t kBatchSize = 8;

// Returns the longest prefix of `packets` that holds whole packets and at most `max_size` bytes.
ByteSpan take_datagram(ByteSpan packets, std::size_t max_size) {
  const ByteSpan limit = packets.first(std::min(packets.size(), max_size));
  std::size_t size = 0;
  for (std::size_t count = 0; count < kMaxPacketsPerDatagram; ++count) {
    size += get_packet_size(limit.subspan(size));
  }
  return packets.first(size);
}

}  // namespace

DatagramWriter::DatagramWriter(int socket, std::size_t max_datagram_bytes,
                               std::size_t max_sender_threads)
    : socket_(socket), max_datagram_bytes_(max_datagram_bytes) {
  if (max_sender_threads == 0) return;
  thread_.emplace(std::bind_front(&DatagramWriter::send_datagrams, this), max_sender_threads);
}

bool DatagramWriter::has_capacity() const {
  return !thread_ || thread_->get_queued_size() <= kMaxQueuedDatagrams * max_datagram_bytes_;
}

void DatagramWriter::write_packet(ByteSpan packet) {
  if (thread_) {
    // A direct send must not overtake queued packets.
    if (thread_->is_active() || thread_->get_queued_size() > 0)
      return thread_->enqueue_bytes(packet);
    count_direct_send();
  }
  send_datagrams(packet);
}

void DatagramWriter::send_datagrams(ByteSpan packets) const {
  while (!packets.empty()) {
    std::array<iovec, kBatchSize> vectors{};
    std::array<mmsghdr, kBatchSize> messages{};
    unsigned count = 0;
    for (; count < kBatchSize && !packets.empty(); ++count) {
      const ByteSpan datagram = take_datagram(packets, max_datagram_bytes_);
      vectors[count] = {const_cast<std::byte*>(datagram.data()), datagram.size()};
      messages[count].msg_hdr = {.msg_iov = &vectors[count], .msg_iovlen = 1};
      packets = packets.subspan(datagram.size());
    }
    ::sendmmsg(socket_, messages.data(), count, MSG_DONTWAIT);
  }
}

void DatagramWriter::count_direct_send() {
  const MonotonicTime now = MonotonicTime::clock::now();
  if (now >= rate_window_end_) {
    rate_window_end_ = now + kRateWindow;
    direct_send_count_ = 0;
  }
  if (++direct_send_count_ == kBusySendCount) thread_->request_activation();
}

}  // namespace slotlog::link
