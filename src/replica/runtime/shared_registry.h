#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "config/key_owner.h"
#include "link/link.h"
#include "protocol/service_messages.h"
#include "protocol/session_table.h"

namespace slotlog::replica {

using RegistryPointer = std::shared_ptr<const protocol::Registry>;

// The committed registry, which the ordering stage publishes for the other threads.
class SharedRegistry {
 public:
  void publish_registry(const protocol::Registry& registry);
  void publish_engine_ledger(const protocol::EngineLedger& ledger);
  // Its engine ledger is that of its last command.
  [[nodiscard]] RegistryPointer get_registry() const;
  [[nodiscard]] protocol::EngineLedger get_engine_ledger() const;
  // The state after a recently published command, without an owner's record and key.
  [[nodiscard]] std::optional<protocol::RegistryState> find_command(std::uint64_t number) const;
  // Whether get_registry() would return a later one. One load.
  [[nodiscard]] bool has_replaced(const protocol::Registry& registry) const {
    return command_count_.load(std::memory_order_acquire) != registry.get_command_count();
  }

  // From the maintenance stage, whose table follows the committed log.
  void publish_order_progress(const protocol::SessionTable& table) {
    last_order_index_.store(table.get_last_order_index());
    scanned_index_.store(get_last_index(table.get_tip()));
  }
  // The last order of at least the log through an earlier result of get_scanned_index().
  [[nodiscard]] protocol::LogIndex get_last_order_index() const { return last_order_index_.load(); }
  [[nodiscard]] protocol::LogIndex get_scanned_index() const { return scanned_index_.load(); }

 private:
  // Polling threads read this line in every pass.
  alignas(ring::kLineSize) std::atomic<std::uint64_t> command_count_ = 0;
  alignas(ring::kLineSize) mutable std::mutex mutex_;
  RegistryPointer registry_ = std::make_shared<const protocol::Registry>();
  protocol::EngineLedger engine_ledger_;
  std::deque<protocol::RegistryState> recent_commands_;
  std::atomic<protocol::LogIndex> last_order_index_{};
  std::atomic<protocol::LogIndex> scanned_index_{};
};

[[nodiscard]] inline bool is_link_void(const protocol::Registry& registry, const link::Link& link) {
  return config::is_key_void(registry, link.get_peer(), link.get_peer_key());
}

}  // namespace slotlog::replica
