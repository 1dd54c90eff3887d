#include "replica/runtime/shared_registry.h"

namespace slotlog::replica {

using namespace protocol;

constexpr std::size_t kMaxRecentCommandCount = 1024;

void SharedRegistry::publish_registry(const Registry& registry) {
  RegistryPointer copy = std::make_shared<const Registry>(registry);
  {
    const std::lock_guard lock(mutex_);
    registry_.swap(copy);
    engine_ledger_ = registry.get_engine_ledger();
    if (recent_commands_.size() == kMaxRecentCommandCount) recent_commands_.pop_front();
    recent_commands_.push_back({.last_command = registry.get_last_command(),
                                .last_index = registry.get_last_index(),
                                .day = registry.get_day()});
  }
  command_count_.store(registry.get_command_count(), std::memory_order_release);
}

void SharedRegistry::publish_engine_ledger(const EngineLedger& ledger) {
  const std::lock_guard lock(mutex_);
  engine_ledger_ = ledger;
}

EngineLedger SharedRegistry::get_engine_ledger() const {
  const std::lock_guard lock(mutex_);
  return engine_ledger_;
}

RegistryPointer SharedRegistry::get_registry() const {
  const std::lock_guard lock(mutex_);
  return registry_;
}

std::optional<RegistryState> SharedRegistry::find_command(std::uint64_t number) const {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find(recent_commands_, number, [](const RegistryState& state) {
    return state.last_command.number;
  });
  return found == recent_commands_.end() ? std::nullopt : std::optional(*found);
}

}  // namespace slotlog::replica
