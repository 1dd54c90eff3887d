#include "bench/answer_meter.h"

#include <fmt/format.h>
#include <pthread.h>

#include <cmath>

#include "base/core_count.h"
#include "base/shutdown_signal.h"
#include "bench/answer_checker.h"
#include "config/market.h"
#include "protocol/engine_messages.h"
#include "slotlog/output_reader.h"

namespace slotlog::bench {
namespace {

using Clock = std::chrono::steady_clock;
// By partition and firm.
using HistoryTable = std::map<std::pair<std::uint32_t, std::uint32_t>, const SessionHistory*>;

// Half of what a reader can compare, so that it catches up after a stall.
constexpr double kTargetRatePerThread = 750'000;
constexpr std::size_t kMaxFirmsPerThread = protocol::kMaxOutputStreamsPerLink;
constexpr std::size_t kCoresPerThread = 8;
constexpr Duration kPollInterval = std::chrono::milliseconds(1);
constexpr Duration kPreallocatedLatency = std::chrono::milliseconds(10);

std::vector<std::vector<FirmLoad>> group_loads(const Workload& workload) {
  std::map<std::uint32_t, std::vector<const FirmLoad*>> partitions;
  for (const FirmLoad& load : workload.firms) partitions[load.partition].push_back(&load);
  const auto demand =
      static_cast<std::size_t>(std::ceil(workload.peak_rate / kTargetRatePerThread));
  const std::size_t demand_per_partition =
      std::min(demand, count_available_cores() / kCoresPerThread) / partitions.size();
  std::vector<std::vector<FirmLoad>> groups;
  for (const auto& [partition, loads] : partitions) {
    const std::size_t thread_count = std::min(
        std::max(demand_per_partition, loads.size() / kMaxFirmsPerThread + 1), loads.size());
    const std::size_t first_group = groups.size();
    groups.resize(first_group + thread_count);
    // The shares fall with the id, so alternating firms balances both the rates and the streams.
    for (std::size_t index = 0; const FirmLoad* load : loads) {
      groups[first_group + index++ % thread_count].push_back(
          {load->firm, load->expected_order_count, load->source->clone_source(), partition});
    }
  }
  return groups;
}

}  // namespace

// One thread's firms, all in one partition.
class AnswerMeter::Reader {
 public:
  Reader(AnswerMeter& meter, std::vector<FirmLoad> loads)
      : meter_(&meter),
        partition_(loads.front().partition),
        output_({.cluster_directory = config::get_partition_directory(
                     meter.options_.client.cluster_directory, partition_)}),
        windows_(meter.windows_.value()) {
    for (FirmLoad& load : loads) {
      Firm& firm = firms_.emplace_back(Firm{.id = load.firm,
                                            .unread_source = load.source->clone_source(),
                                            .source = std::move(load.source)});
      firm.next_arrival = firm.source->take_arrival();
      firm.latency.reserve_range(kPreallocatedLatency);
      output_.open_stream({.firm = firm.id});
    }
  }

  void wait_for_streams() {
    for (std::size_t index = 0; index < firms_.size(); ++index) {
      const OutputStreamHandle stream{index};
      const MonotonicTime deadline = Clock::now() + meter_->options_.timeout;
      while (output_.get_status(stream) != OutputStreamStatus::kOpen && !is_shutdown_requested()) {
        if (Clock::now() > deadline) {
          throw std::runtime_error(fmt::format("the output stream of firm {} did not open: {}",
                                               firms_[index].id, output_.explain_status(stream)));
        }
        static_cast<void>(output_.wait(kPollInterval));
      }
    }
  }

  void read_answers() {
    ::pthread_setname_np(::pthread_self(), "answer-reader");
    while (!meter_->is_stopping_.load(std::memory_order_relaxed)) {
      const std::span<const OutputMessage> answers =
          meter_->options_.is_spinning ? output_.poll() : output_.wait(kPollInterval);
      if (answers.empty()) continue;
      const Duration now = Clock::now() - meter_->start_time_.load();
      for (const OutputMessage& answer : answers) record_answer(answer, now);
      answer_count_.store(get_answer_count() + answers.size(), std::memory_order_relaxed);
      last_answer_ = now;
      if (now >= next_flush_) flush_windows(now);
    }
    windows_.flush_windows_before(last_answer_ + kWindowDuration);
  }

  // Any thread may call it.
  [[nodiscard]] std::uint64_t get_answer_count() const {
    return answer_count_.load(std::memory_order_relaxed);
  }

  // Follows read_answers() and EchoEngines::stop_engines().
  void add_results(Report& report, AnswerSummary& summary, LatencyHistogram& engine_latency,
                   const HistoryTable& histories) {
    PayloadFactory payloads(meter_->options_.seed);
    summary.answer_count += get_answer_count();
    report.elapsed = std::max(report.elapsed, last_answer_);
    for (Firm& firm : firms_) {
      report.add_latencies(firm.id, partition_, firm.latency);
      if (!summary.mismatch.empty()) continue;
      summary.mismatch = firm.checker.find_mismatch(*histories.at({partition_, firm.id}),
                                                    *firm.unread_source, payloads);
    }
    for (const auto& [index, offset] : samples_) {
      if (const auto time = meter_->engines_->find_apply_time(index, partition_)) {
        engine_latency.record_latency(*time - meter_->start_time_.load() - offset);
      }
    }
  }

 private:
  struct Firm {
    std::uint32_t id = 0;
    // For the verification.
    std::unique_ptr<ArrivalSource> unread_source;
    std::unique_ptr<ArrivalSource> source;
    // The oldest without an answer.
    std::optional<Arrival> next_arrival;
    AnswerChecker checker;
    LatencyHistogram latency;
  };

  void record_answer(const OutputMessage& answer, Duration now) {
    Firm& firm = firms_[static_cast<std::size_t>(answer.stream)];
    firm.checker.add_answer(answer.index, answer.payload);
    if (!firm.next_arrival) return;
    const Duration offset = firm.next_arrival->offset;
    firm.next_arrival = firm.source->take_arrival();
    firm.latency.record_latency(now - offset);
    windows_.record_latency(offset, now - offset);
    if (EchoEngines::is_sampled(answer.index)) samples_.emplace_back(answer.index, offset);
  }

  void flush_windows(Duration now) {
    next_flush_ = now + kWindowDuration;
    Duration answered_until = now;
    for (const Firm& firm : firms_) {
      if (firm.next_arrival) answered_until = std::min(answered_until, firm.next_arrival->offset);
    }
    windows_.flush_windows_before(answered_until);
  }

  AnswerMeter* meter_;
  std::uint32_t partition_;
  OutputReader output_;
  // Indexed by stream.
  std::vector<Firm> firms_;
  WindowRecorder windows_;
  // The index and the scheduled time of each sampled order.
  std::deque<std::pair<std::uint64_t, Duration>> samples_;
  Duration last_answer_{};
  Duration next_flush_{};
  std::atomic<std::uint64_t> answer_count_ = 0;
};

AnswerMeter::AnswerMeter(const GeneratorOptions& options, const Workload& workload,
                         EchoEngines& engines)
    : options_(options), engines_(&engines) {
  std::vector<std::vector<FirmLoad>> groups = group_loads(workload);
  windows_.emplace(count_windows(workload.duration), groups.size());
  for (std::vector<FirmLoad>& loads : groups) {
    readers_.push_back(std::make_unique<Reader>(*this, std::move(loads)));
    readers_.back()->wait_for_streams();
  }
  for (const std::unique_ptr<Reader>& reader : readers_) {
    threads_.push_back(std::async(std::launch::async, &Reader::read_answers, reader.get()));
  }
}

AnswerMeter::~AnswerMeter() { is_stopping_.store(true); }

void AnswerMeter::add_results(Report& report, std::span<const SessionHistory> histories) {
  std::uint64_t previous_count = 0;
  MonotonicTime deadline = Clock::now() + options_.timeout;
  while (previous_count < report.counts.committed && Clock::now() < deadline &&
         !wait_for_shutdown(kPollInterval)) {
    std::uint64_t count = 0;
    for (const std::unique_ptr<Reader>& reader : readers_) count += reader->get_answer_count();
    if (std::exchange(previous_count, count) != count) deadline = Clock::now() + options_.timeout;
  }
  is_stopping_.store(true);
  for (std::future<void>& thread : threads_) thread.get();
  engines_->stop_engines();

  HistoryTable history_table;
  for (const SessionHistory& history : histories) {
    history_table[{history.partition, history.identity.firm}] = &history;
  }
  const LatencyHistogram commit_latency = std::exchange(report.latency, {});
  report.firms.clear();
  for (PartitionReport& partition : report.partitions) partition.latency = {};
  LatencyHistogram engine_latency;
  AnswerSummary& summary = report.answers.emplace();
  for (const std::unique_ptr<Reader>& reader : readers_) {
    reader->add_results(report, summary, engine_latency, history_table);
  }
  report.stages = {{"commit", commit_latency}, {"engine", engine_latency}};
  const std::size_t window_count = report.windows.size();
  report.windows = windows_.value().take_summaries();
  report.windows.resize(window_count);
}

}  // namespace slotlog::bench
