#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "config/cluster_config.h"

namespace slotlog::gateway {

// The session that continues one of a site before a promotion.
struct ContinuedSession {
  std::string name;
  // The output of the earlier entries is the same in both.
  std::uint64_t first_void_index = 0;
};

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
  // Nothing unless `name` is of a generation before a promotion, and of output generation 0.
  [[nodiscard]] std::optional<ContinuedSession> find_continued_session(std::string_view name) const;

 private:
  struct Predecessor {
    std::string prefix;
    std::string suffix;
    std::uint64_t first_void_index = 0;
  };

  // The oldest first.
  std::vector<Predecessor> predecessors_;
  std::string prefix_;
  std::string suffix_;
};

}  // namespace slotlog::gateway
