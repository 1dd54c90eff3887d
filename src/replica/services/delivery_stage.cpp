#include "replica/services/delivery_stage.h"

namespace slotlog::replica {

std::size_t DeliveryStage::run_pass(MonotonicTime now) {
  next_deadline_ = MonotonicTime::max();
  std::size_t work_count = update_subscribers();
  // The ordering stage tells the writer only once per millisecond.
  if (channels_->writer.has_sync_demand(now)) {
    const protocol::LogIndex index = storage_->get_readable_index();
    if (std::exchange(noted_index_, index) != index) channels_->writer.note_commit();
  }
  for (SubscriberStream& subscriber : subscribers_) {
    work_count += subscriber.run_pass(now, read_buffer_);
    next_deadline_ = std::min(next_deadline_, subscriber.get_next_deadline());
  }
  return work_count;
}

std::size_t DeliveryStage::update_subscribers() {
  std::size_t change_count =
      std::erase_if(subscribers_, [this](const SubscriberStream& subscriber) {
        if (!subscriber.is_closed()) return false;
        engine_->handle_closed_link(subscriber.get_peer());
        subscriber.release_standby();
        return true;
      });
  while (LinkLease link = channel_->subscriber_links.take_lease()) {
    subscribers_.emplace_back(std::move(link), StreamReader(*storage_, history_thread_),
                              channels_->registry, channels_->catch_up, *status_, channels_->writer,
                              channels_->standby, extract_signer_, *engine_);
    ++change_count;
  }
  if (change_count != 0) channel_->has_subscribers.store(!subscribers_.empty());
  return change_count;
}

}  // namespace slotlog::replica
