#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "link/polling_loop.h"
#include "replica/runtime/spin_group.h"

namespace slotlog::replica {

// A busy stage looks at inputs that are off the commit path only this often.
inline constexpr Duration kFullPassInterval = std::chrono::microseconds(8);

// One polled job of a replica. Several stages may share a thread.
class Stage {
 public:
  virtual ~Stage() = default;

  // Does a bounded amount of work. Returns 0 only if no input is left that it can handle now.
  virtual std::size_t run_pass(MonotonicTime now) = 0;
  // Without new input, the next pass is due at this time.
  [[nodiscard]] virtual MonotonicTime get_next_deadline() const { return MonotonicTime::max(); }
  // Whether another stage on the commit path has queued a message for this one.
  [[nodiscard]] virtual bool has_queued_input() const { return false; }
  // Whether this stage mostly waits for round trips that dwarf a wake-up, so that its thread spins
  // only if it has a core of its own.
  [[nodiscard]] virtual bool has_distant_peers() const { return false; }
  // Whether a firm is connected to this stage.
  [[nodiscard]] virtual bool has_clients() const { return false; }
};

// Runs stages in turn, and idles when none has work. An exception ends the thread. Unless it is a
// FirmCapacityError, it also requests the process's shutdown.
class StageThread {
 public:
  // `name` has at most 15 characters.
  StageThread(std::string name, const link::IdleOptions& idle_options);
  ~StageThread() { stop_thread(); }

  // For the stages' links, and for producers to wake the thread.
  [[nodiscard]] link::Poller& get_poller() { return poller_; }

  // Precedes start_thread(). `stage` must exist until stop_thread() has returned.
  void add_stage(Stage& stage) { stages_.push_back(&stage); }
  // The same for a stage that runs after the pass's datagrams have left, and so delays none of
  // them.
  void add_trailing_stage(Stage& stage) { trailing_stages_.push_back(&stage); }
  // Precedes start_thread(). The thread calls `hook` after each pass, with that pass's time.
  void set_pass_hook(std::function<void(MonotonicTime)> hook) { pass_hook_ = std::move(hook); }
  // Both precede start_thread(). `group` must exist until stop_thread() has returned.
  void pin_to_core(int core) { pinned_core_ = core; }
  void join_spin_group(SpinGroup& group);
  // May follow stop_thread(). Does nothing if the thread is running or has failed.
  void start_thread();
  void stop_thread();
  [[nodiscard]] bool has_capacity_error() const { return has_capacity_error_; }
  // Follows stop_thread(). Throws the exception that ended the thread, if any.
  void rethrow_failure() const;

 private:
  link::PassResult run_pass();
  void report_clients();

  std::string name_;
  link::Poller poller_;
  std::vector<Stage*> stages_;
  std::vector<Stage*> trailing_stages_;
  std::function<void(MonotonicTime)> pass_hook_;
  std::optional<int> pinned_core_;
  SpinGroup* spin_group_ = nullptr;
  bool has_clients_ = false;
  std::exception_ptr failure_;
  std::atomic<bool> has_capacity_error_ = false;
  std::thread thread_;
  link::PollingLoop polling_loop_;
};

}  // namespace slotlog::replica
