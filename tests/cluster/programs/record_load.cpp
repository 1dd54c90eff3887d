// Submits one shard of the standard workload, and records every order and its outcome. It runs
// until SIGTERM, and then waits for the outstanding orders.

#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "base/shutdown_signal.h"
#include "bench/arrival_queue.h"
#include "bench/client_set.h"
#include "bench/payload_factory.h"
#include "cli/command.h"
#include "config/config_file.h"
#include "load_record.h"

namespace slotlog {
namespace {

constexpr Duration kDrainTimeout = std::chrono::seconds(30);
constexpr Duration kMaxWait = std::chrono::milliseconds(1);
constexpr std::size_t kMaxSubmissionsPerPass = 64;

std::int64_t get_unix_time_ns() {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

bool is_network_cluster(const ClientOptions& options) {
  return config::load_cluster_config(options.cluster_directory).get_transport(link::Role::kFirm) !=
         config::Transport::kSharedMemory;
}

class LoadRecorder {
 public:
  LoadRecorder(const ClientOptions& options, std::vector<bench::FirmLoad> loads, std::uint64_t seed,
               const std::filesystem::path& output_path, bool shares_links)
      : clients_(options, /*has_client_per_session=*/!shares_links, is_network_cluster(options)),
        payloads_(seed),
        queue_(loads.size()),
        file_(output_path) {
    for (bench::FirmLoad& load : loads) {
      clients_.open_session(load.firm);
      firms_.push_back({std::move(load)});
    }
  }

  void open_sessions() {
    for (std::size_t index = 0; index < firms_.size(); ++index) {
      const Client& client = clients_.get_client(index);
      while (!is_shutdown_requested() &&
             client.get_status(clients_.get_handle(index)) == SessionStatus::kOpening) {
        clients_.poll_clients(kMaxWait);
      }
    }
  }

  void run_load(bool is_spinning, Duration pass_interval) {
    start_time_ns_ = get_unix_time_ns();
    for (std::size_t index = 0; index < firms_.size(); ++index) queue_next_arrival(index);
    while (!is_shutdown_requested()) {
      const Duration offset(get_unix_time_ns() - start_time_ns_);
      submit_due_orders(offset);
      const Duration idle_time = std::min(queue_.get_first_offset() - offset, kMaxWait);
      record_outcomes(is_spinning ? Duration{} : idle_time);
      std::this_thread::sleep_for(pass_interval);
    }
    const MonotonicTime deadline = MonotonicTime::clock::now() + kDrainTimeout;
    while ((outstanding_count_ > 0 || !blocked_.empty()) &&
           MonotonicTime::clock::now() < deadline) {
      std::erase_if(blocked_, [this](std::size_t index) { return submit_order(index); });
      record_outcomes(kMaxWait);
    }
  }

 private:
  struct Firm {
    bench::FirmLoad load;
    bench::Arrival arrival{};
    // Set while `arrival` has a record and is under back pressure.
    std::optional<std::uint64_t> record_number{};
    std::uint64_t order_count = 0;
    std::uint64_t outcome_count = 0;
  };

  void queue_next_arrival(std::size_t index) {
    Firm& firm = firms_[index];
    const std::optional<bench::Arrival> arrival = firm.load.source->take_arrival();
    if (!arrival) return queue_.remove_session(index);
    firm.arrival = *arrival;
    queue_.set_offset(index, arrival->offset);
  }

  void submit_due_orders(Duration offset) {
    std::erase_if(blocked_, [this](std::size_t index) {
      if (!submit_order(index)) return false;
      queue_next_arrival(index);
      return true;
    });
    for (std::size_t count = 0;
         count < kMaxSubmissionsPerPass && queue_.get_first_offset() <= offset; ++count) {
      const std::size_t index = queue_.get_first_index();
      if (submit_order(index)) {
        queue_next_arrival(index);
      } else {
        queue_.remove_session(index);
        blocked_.push_back(index);
      }
    }
  }

  // Returns false under back pressure. The record says kSent before the order can be in a ring.
  bool submit_order(std::size_t index) {
    Firm& firm = firms_[index];
    const ByteSpan payload = payloads_.make_payload({.firm = firm.load.firm}, firm.order_count,
                                                    firm.arrival.payload_size);
    if (!firm.record_number) {
      firm.record_number =
          file_.append_record({.fingerprint = compute_fingerprint(payload),
                               .schedule_time_ns = start_time_ns_ + firm.arrival.offset.count(),
                               .firm = firm.load.firm});
    }
    OrderRecord& record = file_.get_record(*firm.record_number);
    record.submit_time_ns = get_unix_time_ns();
    record.status = OrderStatus::kSent;
    const SubmitStatus status = clients_.submit_order(index, payload, *firm.record_number);
    if (status == SubmitStatus::kBackPressure) {
      record.status = OrderStatus::kWaiting;
      return false;
    }
    if (status == SubmitStatus::kAccepted) {
      ++outstanding_count_;
    } else {
      record.outcome_time_ns = record.submit_time_ns;
      record.status = OrderStatus::kRefused;
    }
    firm.record_number.reset();
    ++firm.order_count;
    return true;
  }

  void record_outcomes(Duration timeout) {
    clients_.poll_clients(timeout);
    const std::int64_t time_ns = get_unix_time_ns();
    clients_.visit_outcomes([&](std::size_t index, const Outcome& outcome) {
      --outstanding_count_;
      OrderRecord& record = file_.get_record(outcome.user_data);
      Firm& firm = firms_[index];
      if (outcome.sequence != ++firm.outcome_count || record.firm != firm.load.firm ||
          record.status != OrderStatus::kSent) {
        throw std::runtime_error(fmt::format(
            "outcome {} of firm {} has the sequence {}, and names a record of firm {} in status {}",
            firm.outcome_count, firm.load.firm, outcome.sequence, record.firm,
            static_cast<int>(record.status)));
      }
      if (!outcome.is_committed) return;
      record.index = outcome.index;
      record.outcome_time_ns = time_ns;
      std::atomic_ref(record.status).store(OrderStatus::kCommitted, std::memory_order_release);
    });
  }

  bench::ClientSet clients_;
  bench::PayloadFactory payloads_;
  bench::ArrivalQueue queue_;
  RecordFile<OrderRecord> file_;
  std::vector<Firm> firms_;
  std::vector<std::size_t> blocked_;
  std::size_t outstanding_count_ = 0;
  std::int64_t start_time_ns_ = 0;
};

class RecordLoadCommand final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(client_options_.cluster_directory);
    parser.add_option("--output", output_path_, "The record file to create").set_required();
    parser.add_option("--rate", workload_.rate, "Orders per second of all shards")
        .set_range(1, 1e8);
    parser.add_option("--first-firm", workload_.first_firm, "The lowest and busiest firm");
    parser.add_option("--firms", workload_.firm_count, "The firms of all shards")
        .set_range(1, protocol::kMaxFirmCount);
    parser.add_option("--seed", workload_.seed, "Two runs of one firm need different seeds");
    parser.add_option("--shards", shard_count_, "The number of processes")
        .set_range(1, protocol::kMaxFirmCount);
    parser.add_option("--shard", shard_, "This process, from 0");
    parser.add_flag("--share-links", shares_links_, "Use one Client, not one per firm");
    parser.add_flag("--spin", is_spinning_, "Never sleep between orders");
    parser
        .add_option("--pass-interval", pass_interval_,
                    "Seconds of sleep after each pass, so that more orders share a packet")
        .set_range(0, 1);
  }

  cli::ExitCode run() override {
    install_shutdown_handler();
    workload_.duration = bench::kMaxWorkloadDuration;
    auto shards = bench::partition_firms(make_poisson_workload(workload_).firms, shard_count_);
    if (shard_ >= shards.size()) {
      throw InputError("--shard must be below both --shards and --firms");
    }
    LoadRecorder recorder(client_options_, std::move(shards[shard_]), workload_.seed, output_path_,
                          shares_links_);
    recorder.open_sessions();
    std::cerr << "ready\n";
    recorder.run_load(is_spinning_, pass_interval_);
    return cli::ExitCode::kSuccess;
  }

 private:
  ClientOptions client_options_;
  bench::PoissonOptions workload_;
  std::filesystem::path output_path_;
  std::uint32_t shard_count_ = 1;
  std::uint32_t shard_ = 0;
  bool shares_links_ = false;
  bool is_spinning_ = false;
  Duration pass_interval_{};
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::RecordLoadCommand command;
  return slotlog::cli::run_program("Submits and records the standard workload, for tests", command,
                                   argument_count, arguments);
}
