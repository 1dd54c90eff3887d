#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "protocol/output_id.h"

namespace slotlog::engine {

using protocol::OutputId;

// One value for each OutputId. An insertion invalidates all references.
template <class Value>
class OutputMap {
 public:
  OutputMap() = default;
  // `firm_values` is indexed by firm.
  explicit OutputMap(std::vector<Value> firm_values) : firm_values_(std::move(firm_values)) {}

  Value& operator[](OutputId id) {
    if (id >= protocol::kMaxFirmCount) return other_values_[id];
    if (id >= firm_values_.size()) firm_values_.resize(id + 1);
    return firm_values_[id];
  }

  // The default value for an absent `id`.
  [[nodiscard]] Value get_value(OutputId id) const {
    if (id < protocol::kMaxFirmCount) return id < firm_values_.size() ? firm_values_[id] : Value{};
    const auto found = other_values_.find(id);
    return found == other_values_.end() ? Value{} : found->second;
  }

  [[nodiscard]] const std::vector<Value>& get_firm_values() const { return firm_values_; }

  // In ascending order. It includes the firms below the highest one that has a value.
  [[nodiscard]] std::vector<OutputId> list_ids() const {
    std::vector<OutputId> ids;
    for (OutputId firm = 0; firm < firm_values_.size(); ++firm) ids.push_back(firm);
    for (const auto& entry : other_values_) ids.push_back(entry.first);
    std::ranges::sort(ids);
    return ids;
  }

 private:
  std::vector<Value> firm_values_;
  boost::unordered_flat_map<OutputId, Value> other_values_;
};

using MessageCounts = OutputMap<std::uint64_t>;

}  // namespace slotlog::engine
