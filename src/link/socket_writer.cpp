#include "link/socket_writer.h"

#include <utility>

namespace slotlog::link {
namespace {

// A socket is busy once it sends this many times within the window.
constexpr std::size_t kBusySendCount = 20;
constexpr Duration kRateWindow = std::chrono::milliseconds(2);

}  // namespace

SocketWriter::SocketWriter(int socket, SendFunction send_bytes, std::size_t max_sender_threads)
    : send_bytes_(std::move(send_bytes)) {
  if (max_sender_threads > 0) thread_.emplace(socket, send_bytes_, max_sender_threads);
}

std::size_t SocketWriter::write_bytes(ByteSpan bytes) {
  if (!thread_) return send_bytes_(bytes);
  // A direct send must not overtake queued bytes.
  if (thread_->is_active() || thread_->get_queued_size() > 0) return thread_->enqueue_bytes(bytes);
  count_direct_send();
  return send_bytes_(bytes);
}

void SocketWriter::count_direct_send() {
  const MonotonicTime now = MonotonicTime::clock::now();
  if (now >= rate_window_end_) {
    rate_window_end_ = now + kRateWindow;
    direct_send_count_ = 0;
  }
  if (++direct_send_count_ == kBusySendCount) thread_->request_activation();
}

}  // namespace slotlog::link
