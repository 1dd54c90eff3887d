#include "admin/market_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/errors.h"
#include "config/market.h"

namespace slotlog::admin {

MarketClient::MarketClient(std::span<const std::unique_ptr<OperatorClient>> clients) {
  for (const auto& client : clients) partitions_.push_back({client.get()});
}

void MarketClient::run_step(const std::function<void(OperatorClient&)>& step) {
  run_indexed_step([&](std::size_t index) { step(*partitions_[index].client); });
}

void MarketClient::run_indexed_step(const std::function<void(std::size_t)>& step) {
  if (partitions_.size() == 1) return step(0);
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index].failure) continue;
    // The previous step may have waited the whole timeout for another partition.
    partitions_[index].client->restart_timeout();
    threads.emplace_back([this, &step, index] {
      try {
        step(index);
      } catch (const std::exception&) {
        partitions_[index].failure = std::current_exception();
      }
    });
  }
  threads.clear();
  if (std::ranges::all_of(
          partitions_, [](const Partition& partition) { return partition.failure != nullptr; })) {
    std::rethrow_exception(partitions_.front().failure);
  }
}

void MarketClient::rethrow_input_error() const {
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    try {
      if (partitions_[index].failure) std::rethrow_exception(partitions_[index].failure);
    } catch (const InputError& error) {
      throw InputError(fmt::format("partition {}: {}", index, error.what()));
    } catch (const std::exception&) {
      continue;
    }
  }
}

std::string MarketClient::describe_failure(std::size_t partition) const {
  try {
    if (const auto& failure = partitions_.at(partition).failure) std::rethrow_exception(failure);
  } catch (const std::exception& error) {
    return error.what();
  }
  return {};
}

bool MarketClient::is_complete() const {
  return std::ranges::all_of(
      partitions_, [](const Partition& partition) { return partition.failure == nullptr; });
}

bool MarketClient::has_logged_entry() const {
  return std::ranges::any_of(partitions_, [](const Partition& partition) {
    return partition.client->get_last_outcome().has_value();
  });
}

std::vector<std::unique_ptr<OperatorClient>> connect_partitions(OperatorOptions options) {
  std::vector<std::unique_ptr<OperatorClient>> clients;
  for (const auto& directory : config::list_partition_directories(options.cluster_directory)) {
    options.cluster_directory = directory;
    clients.push_back(std::make_unique<OperatorClient>(options));
  }
  return clients;
}

}  // namespace slotlog::admin
