#pragma once

#include <string>
#include <string_view>

#include "config/cluster_config.h"

namespace slotlog::gateway {

// Names one SoupBinTCP session for each trading day. Operator recovery may drop acknowledged orders
// and so renumber the output. The names change then too, so that no client resumes across it, and
// likewise with the output generation.
class SessionNames {
 public:
  explicit SessionNames(const config::ClusterConfig& config);

  [[nodiscard]] std::string get_name(std::uint32_t day_number,
                                     std::uint32_t output_generation = 0) const;
  // The same name in output generation 0. Only the engines know the current one.
  [[nodiscard]] std::string remove_output_generation(std::string name) const;
  // Whether `name` has this cluster's id and generation.
  [[nodiscard]] bool is_of_generation(std::string_view name) const;

 private:
  std::string prefix_;
  std::string suffix_;
};

}  // namespace slotlog::gateway
