#pragma once

#include <deque>

#include "replica/runtime/channels.h"
#include "replica/runtime/core_swapper.h"
#include "replica/runtime/stage_thread.h"
#include "replica/runtime/thread_plan.h"

namespace slotlog::replica {

// A replica's threads, by the stage that each runs.
class ThreadSet {
 public:
  ThreadSet(std::size_t lane_count, const ThreadPlan& plan, link::IdleMode idle_mode);

  // Precedes start_threads().
  StageThread* add_sync_thread(link::IdleMode idle_mode);
  [[nodiscard]] StagePollers get_pollers() const;
  void start_threads();
  void stop_threads();
  [[nodiscard]] bool has_capacity_error() const;
  // Follows stop_threads(). Throws the first exception that ended a thread, if any.
  void rethrow_failure() const;

 private:
  StageThread* add_thread(std::string name, const link::IdleOptions& idle_options);
  void dedicate_cores(const ThreadPlan& plan, link::IdleMode idle_mode);
  void connect_core_swapper(std::size_t lane_thread_count);

  SpinGroup spin_group_;
  CoreSwapper core_swapper_;
  std::deque<StageThread> threads_;

 public:
  StageThread* const ordering;
  // By lane. Several lanes may share a thread.
  std::vector<StageThread*> lanes;
  StageThread* const verifier;
  std::vector<StageThread*> signers;
  StageThread* const log_service;
  StageThread* const engine_delivery;
  StageThread* const subscriber_delivery;
  StageThread* const maintenance;
  StageThread* const writer;
  StageThread* const control;
};

}  // namespace slotlog::replica
