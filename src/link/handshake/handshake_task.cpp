#include "link/handshake/handshake_task.h"

#include <fmt/chrono.h>

namespace slotlog::link {

HandshakeTask::HandshakeTask(boost::asio::io_context& context, std::shared_ptr<Handshake> handshake)
    : handshake_(std::move(handshake)),
      watcher_(context, handshake_->get_socket()),
      timer_(context),
      poll_timer_(context) {}

template <typename Step>
auto HandshakeTask::guard_step(Step step) {
  return [weak_self = weak_from_this(), step](const boost::system::error_code& /*error*/) {
    if (const auto self = weak_self.lock(); self && self->on_finished_) step();
  };
}

void HandshakeTask::start_task(Duration timeout, std::function<void()> on_finished) {
  on_finished_ = std::move(on_finished);
  timer_.expires_after(timeout);
  timer_.async_wait(guard_step([this, timeout] {
    handshake_->fail_handshake(
        FailureReason::kTimeout,
        fmt::format("the handshake did not finish within {}",
                    std::chrono::duration_cast<std::chrono::milliseconds>(timeout)));
    finish_task();
  }));
  // A socket is writable as soon as it is connected.
  watcher_.async_wait(DescriptorWatcher::wait_write, guard_step([this] { advance_task(); }));
}

void HandshakeTask::advance_task() {
  const ChannelStatus status = handshake_->advance_handshake();
  if (status == ChannelStatus::kPollAgain) {
    poll_timer_.expires_after(handshake_->get_poll_interval());
    poll_timer_.async_wait(guard_step([this] { advance_task(); }));
    return;
  }
  if (status != ChannelStatus::kWaitForRead) return finish_task();
  watcher_.async_wait(DescriptorWatcher::wait_read, guard_step([this] { advance_task(); }));
}

void HandshakeTask::finish_task() {
  watcher_.release();
  std::exchange(on_finished_, nullptr)();
}

}  // namespace slotlog::link
