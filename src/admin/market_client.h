#pragma once

#include <exception>

#include "admin/operator_client.h"

namespace slotlog::admin {

// Runs the steps of one operation in all partitions of a market at once. A partition in which a
// step fails takes part in no later one, so the others complete the operation without it.
class MarketClient {
 public:
  // `clients` are by partition, and must outlive this object.
  explicit MarketClient(std::span<const std::unique_ptr<OperatorClient>> clients);
  // For one log. A step's exception then reaches the caller unchanged.
  explicit MarketClient(OperatorClient& client) : partitions_{{&client}} {}

  [[nodiscard]] std::size_t get_partition_count() const { return partitions_.size(); }
  // Of the first partition.
  [[nodiscard]] const config::ClusterConfig& get_config() const {
    return partitions_.front().client->get_config();
  }
  [[nodiscard]] link::PeerIdentity get_identity() const {
    return partitions_.front().client->get_identity();
  }

  // Calls `step` concurrently. Throws the first exception if no partition remains.
  void run_step(const std::function<void(OperatorClient&)>& step);
  // The same, and returns the results of the remaining partitions; at least one.
  template <class Step>
  auto collect_results(const Step& step) {
    using Result = std::invoke_result_t<Step, OperatorClient&>;
    std::vector<std::optional<Result>> slots(partitions_.size());
    run_indexed_step(
        [&](std::size_t index) { slots[index] = std::invoke(step, *partitions_[index].client); });
    std::vector<Result> results;
    for (std::optional<Result>& slot : slots) {
      if (slot) results.push_back(*std::move(slot));
    }
    return results;
  }
  // For a step that precedes any change: it also throws the InputError of a single partition, and
  // that of check_market_directory().
  template <class Step>
  auto query_partitions(const Step& step) {
    auto results = collect_results(step);
    rethrow_input_error();
    check_market_directory();
    return results;
  }
  // See OperatorClient::check_market_directory().
  void check_market_directory() const {
    for (const Partition& partition : partitions_) partition.client->check_market_directory();
  }

  // Why a step failed in `partition`; empty if none has.
  [[nodiscard]] std::string describe_failure(std::size_t partition) const;
  [[nodiscard]] bool is_complete() const;
  // Whether an entry of this operation is known to have committed in any partition.
  [[nodiscard]] bool has_logged_entry() const;

 private:
  struct Partition {
    OperatorClient* client = nullptr;
    std::exception_ptr failure;
  };

  void run_indexed_step(const std::function<void(std::size_t)>& step);
  void rethrow_input_error() const;

  std::vector<Partition> partitions_;
};

// One client for each partition of the market in `options.cluster_directory`.
[[nodiscard]] std::vector<std::unique_ptr<OperatorClient>> connect_partitions(
    OperatorOptions options);

}  // namespace slotlog::admin
