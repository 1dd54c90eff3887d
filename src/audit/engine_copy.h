#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "engine_store/engine_store.h"
#include "link/identity.h"

namespace slotlog::audit {

// Copies the engines' certified snapshots and output on a thread of its own, so that neither the
// engines nor their files delay the copy of the log.
class EngineCopy {
 public:
  // Throws InputError for the files of another cluster.
  EngineCopy(const config::ClusterConfig& config, std::uint32_t subscriber_id,
             const std::filesystem::path& copy_directory);

  // `ledger` is that of the copy's durable log. Nothing that it has not certified is stored.
  void set_ledger(const protocol::EngineLedger& ledger);
  // The newest snapshot that is stored with all the output before it that an engine still had; 0 if
  // there is none.
  [[nodiscard]] std::uint64_t get_snapshot_index() const { return snapshot_index_; }

 private:
  void run_thread(const std::stop_token& stop_token);
  void copy_files(const std::stop_token& stop_token);
  [[nodiscard]] protocol::EngineLedger get_ledger() const;

  engine::EngineStore store_;
  mutable std::mutex mutex_;
  protocol::EngineLedger ledger_;
  std::atomic<std::uint64_t> snapshot_index_;
  config::ClusterConfig config_;
  link::Credentials credentials_;
  std::jthread thread_;
};

}  // namespace slotlog::audit
