#include "replica/runtime/standby_progress.h"

#include <algorithm>

namespace slotlog::replica {

void StandbyProgress::add_report(const void* link, std::uint32_t subscriber_id,
                                 const protocol::StandbyReport& report, MonotonicTime now) {
  const std::scoped_lock lock(mutex_);
  index_ = std::max(index_, report.durable_index);
  std::erase_if(standbys_, [now](const Standby& standby) { return standby.expiry_time <= now; });
  auto previous = std::ranges::find(standbys_, link, &Standby::link);
  if (previous == standbys_.end()) {
    previous = std::ranges::find_if(standbys_, [subscriber_id](const Standby& standby) {
      return standby.link == nullptr && standby.subscriber_id == subscriber_id;
    });
  }
  if (previous != standbys_.end()) standbys_.erase(previous);
  if (!report.is_stopping) standbys_.push_back({link, subscriber_id, now + kSilenceTimeout});
}

void StandbyProgress::remove_link(const void* link, bool is_key_void) {
  const std::scoped_lock lock(mutex_);
  const auto standby = std::ranges::find(standbys_, link, &Standby::link);
  if (standby == standbys_.end()) return;
  standby->link = nullptr;
  if (is_key_void) standbys_.erase(standby);
}

protocol::LogIndex StandbyProgress::get_index(MonotonicTime now) const {
  const std::scoped_lock lock(mutex_);
  const bool expects_standby = std::ranges::any_of(
      standbys_, [now](const Standby& standby) { return now < standby.expiry_time; });
  return expects_standby ? index_ : protocol::LogIndex{UINT64_MAX};
}

}  // namespace slotlog::replica
