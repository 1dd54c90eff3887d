#include "bench/echo_engines.h"

#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include "admin/status_query.h"
#include "base/quorum_value.h"
#include "base/shutdown_signal.h"
#include "config/market.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kStatusTimeout = std::chrono::seconds(1);
// The size of one heap of a glibc arena.
constexpr int kHeapPaddingBytes = 64 << 20;

}  // namespace

class EchoEngines::Machine final : public StateMachine {
 public:
  explicit Machine(std::size_t max_answer_size) : max_answer_size_(max_answer_size) {}

  void apply_entry(const Entry& entry, OutputWriter& output) override {
    if (entry.kind != EntryKind::kOrder) return;
    output.send_message(entry.session.firm,
                        entry.payload.first(std::min(entry.payload.size(), max_answer_size_)));
    if (!is_sampled(entry.index)) return;
    apply_times_.resize(entry.index / kSampleInterval, MonotonicTime::max());
    apply_times_.push_back(Clock::now());
  }
  void save_state(std::vector<std::byte>& /*bytes*/) const override {}
  void restore_state(std::span<const std::byte> /*bytes*/) override {}
  // Its orders have no key.
  [[nodiscard]] bool checks_routing_keys() const override { return true; }

  [[nodiscard]] ApplyTimes take_apply_times() { return std::move(apply_times_); }

 private:
  std::size_t max_answer_size_;
  ApplyTimes apply_times_;
};

EchoEngines::EchoEngines(const config::ClusterConfig& config, const admin::HostRunner& run_on_host,
                         std::size_t max_answer_size)
    : configs_(config::load_market(config.directory)), apply_times_(configs_.size()) {
  // By default glibc grows a thread's heap with one mprotect() per page. Here the engines, the
  // readers and the generator share the address space, so they would wait for each other's calls.
  ::mallopt(M_TOP_PAD, kHeapPaddingBytes);
  for (std::uint32_t replica = 0; replica < protocol::kReplicaCount; ++replica) {
    const auto start_thread = [&] {
      for (std::size_t partition = 0; partition < configs_.size(); ++partition) {
        threads_.push_back(std::async(std::launch::async, &EchoEngines::run_engine, this, partition,
                                      replica, max_answer_size));
      }
    };
    run_on_host ? run_on_host(replica, start_thread) : start_thread();
  }
}

void EchoEngines::run_engine(std::size_t partition, std::uint32_t replica,
                             std::size_t max_answer_size) try {
  ::pthread_setname_np(::pthread_self(), "engine-apply");
  Machine machine(max_answer_size);
  Engine engine({.cluster_directory = configs_[partition].directory, .replica = replica}, machine);
  while (!is_stopping_.load()) engine.run_for(kPollInterval);
  apply_times_[partition].at(replica) = machine.take_apply_times();
} catch (const std::exception& error) {
  spdlog::error("engine-{} has failed: {}", replica, error.what());
  request_shutdown();
}

void EchoEngines::wait_until_running(Duration timeout) const {
  const MonotonicTime deadline = Clock::now() + timeout;
  const auto is_running = [](const admin::Json& engine) { return engine["state"] == "running"; };
  for (auto config = configs_.begin();
       config != configs_.end() && !wait_for_shutdown(kPollInterval);) {
    const admin::Json engines = admin::query_cluster_status(*config, kStatusTimeout)["engines"];
    if (std::count_if(engines.begin(), engines.end(), is_running) == protocol::kReplicaCount) {
      ++config;
    } else if (Clock::now() > deadline) {
      throw std::runtime_error(fmt::format("the engines are not running after {:.0f} s: {}",
                                           Seconds(timeout).count(), engines.dump()));
    }
  }
}

void EchoEngines::stop_engines() {
  is_stopping_.store(true);
  threads_.clear();
}

std::optional<MonotonicTime> EchoEngines::find_apply_time(std::uint64_t index,
                                                          std::uint32_t partition) const {
  std::array<MonotonicTime, protocol::kReplicaCount> times;
  std::ranges::transform(apply_times_.at(partition), times.begin(), [&](const ApplyTimes& samples) {
    const std::uint64_t sample_index = index / kSampleInterval;
    return sample_index < samples.size() ? samples[sample_index] : MonotonicTime::max();
  });
  const MonotonicTime time = get_second_highest(times);
  return time == MonotonicTime::max() ? std::nullopt : std::optional(time);
}

}  // namespace slotlog::bench
