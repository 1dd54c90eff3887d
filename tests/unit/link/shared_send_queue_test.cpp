#include "link/net/shared_send_queue.h"

#include <deque>
#include <thread>

#include "link/net/sender_thread.h"
#include "link/os/background_thread.h"
#include "unit/link/link_fixture.h"
#include "unit/link/memory_socket.h"

namespace slotlog::link {
namespace {

using namespace std::chrono_literals;

constexpr MonotonicTime kStart{1h};
constexpr MonotonicTime kLeaseEnd = kStart + 40us;

class SharedSendQueueTest : public testing::Test {
 protected:
  SharedSendQueueTest() {
    socket_->on_send = [this](const ByteVector&) { ++sent_count_; };
  }

  // The writer has a request.
  DatagramWriter& add_writer() {
    DatagramWriter& writer =
        writers_.emplace_back(DatagramDestination{.socket = socket_, .max_datagram_bytes = 1452},
                              crypto::Digest{}, ring_);
    writer.post_request({.end = 1});
    return writer;
  }
  bool serve_request() { return queue_.serve_request(kLeaseEnd, next_index_); }

  const ByteVector ring_ = ByteVector(16 * ring::kLineSize);
  std::shared_ptr<MemorySocket> socket_ = std::make_shared<MemorySocket>();
  std::atomic<std::size_t> sent_count_ = 0;
  std::deque<DatagramWriter> writers_;
  SharedSendQueue queue_;
  std::size_t next_index_ = 0;
};

TEST_F(SharedSendQueueTest, TakesRequestsOnlyDuringALease) {
  DatagramWriter& writer = add_writer();
  EXPECT_FALSE(queue_.delegate_request(writer, kStart));
  EXPECT_FALSE(serve_request());
  EXPECT_FALSE(queue_.delegate_request(writer, kLeaseEnd));
  EXPECT_TRUE(queue_.delegate_request(writer, kStart));
  EXPECT_EQ(sent_count_, 0);
  EXPECT_TRUE(serve_request());
  EXPECT_EQ(sent_count_, 1);
}

TEST_F(SharedSendQueueTest, FullQueueRefusesAndRemovedWriterIsNotServed) {
  serve_request();
  for (std::size_t count = 0; count < SharedSendQueue::kCapacity; ++count) {
    ASSERT_TRUE(queue_.delegate_request(add_writer(), kStart));
  }
  EXPECT_FALSE(queue_.delegate_request(add_writer(), kStart));
  queue_.remove_writer(writers_.front());
  while (serve_request()) {
  }
  EXPECT_EQ(sent_count_, SharedSendQueue::kCapacity - 1);
  EXPECT_TRUE(writers_.front().has_request());
}

TEST_F(SharedSendQueueTest, RequestThatArrivesDuringASendIsServedToo) {
  serve_request();
  DatagramWriter& writer = add_writer();
  socket_->on_send = [&](const ByteVector&) {
    if (++sent_count_ == 1) writer.post_request({.end = 2});
  };
  ASSERT_TRUE(queue_.delegate_request(writer, kStart));
  EXPECT_TRUE(serve_request());
  EXPECT_EQ(sent_count_, 2);
}

TEST_F(SharedSendQueueTest, RemovalWaitsForTheSendInProgress) {
  serve_request();
  std::atomic<bool> is_sending = false;
  socket_->on_send = [&](const ByteVector&) {
    is_sending = true;
    std::this_thread::sleep_for(20ms);
    ++sent_count_;
  };
  ASSERT_TRUE(queue_.delegate_request(add_writer(), kStart));
  const std::jthread sender([this] { serve_request(); });
  wait_until([&] { return is_sending.load(); });
  queue_.remove_writer(writers_.front());
  EXPECT_EQ(sent_count_, 1);
}

TEST_F(SharedSendQueueTest, SenderThreadServesItAfterItsOwnWriters) {
  auto& queue = get_process_service<SharedSendQueue>();
  queue.serve_request(MonotonicTime{} + 1ms, next_index_);
  DatagramWriter& queued_writer = add_writer();
  ASSERT_TRUE(queue.delegate_request(queued_writer, {}));
  SenderThread sender(1);
  sender.add_writer(add_writer());
  EXPECT_TRUE(sender.run_task());
  EXPECT_TRUE(queued_writer.has_request());
  EXPECT_TRUE(sender.run_task());
  EXPECT_FALSE(queued_writer.has_request());
  queue.remove_writer(queued_writer);
}

}  // namespace
}  // namespace slotlog::link
