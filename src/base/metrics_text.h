#pragma once

#include <fmt/format.h>

#include <string>

#include "base/latency_histogram.h"

namespace slotlog {

// Writes the Prometheus text format. Each sample belongs to the family that was started last.
class MetricsText {
 public:
  void start_family(std::string_view name, std::string_view help) {
    start_family(name, help, name.ends_with("_total") ? "counter" : "gauge");
  }

  template <class Value>
  void add_sample(const std::string& labels, Value value) {
    text_ += fmt::format("slotlog_{}{{{}}} {}\n", name_, labels, value);
  }

  template <class Value>
  void add_metric(std::string_view name, std::string_view help, Value value) {
    start_family(name, help);
    text_ += fmt::format("slotlog_{} {}\n", name, value);
  }

  // One sample per enumerator up to `last`, of which that of `current` is 1.
  template <class Enum>
  void add_states(std::string_view name, std::string_view help, Enum current, Enum last,
                  std::string_view (*get_name)(Enum)) {
    start_family(name, help);
    for (int number = 0; number <= static_cast<int>(last); ++number) {
      const auto state = static_cast<Enum>(number);
      add_sample(fmt::format(R"({}="{}")", name, get_name(state)), state == current ? 1 : 0);
    }
  }

  void add_histogram(std::string_view name, std::string_view help, const LatencyCounts& counts) {
    start_family(name, help, "histogram");
    std::uint64_t count = 0;
    for (std::size_t index = 0; index < counts.buckets.size(); ++index) {
      count += counts.buckets[index];
      const std::string bound =
          index < kLatencyBoundsUs.size() ? fmt::to_string(kLatencyBoundsUs[index] / 1e6) : "+Inf";
      text_ += fmt::format("slotlog_{}_bucket{{le=\"{}\"}} {}\n", name, bound, count);
    }
    text_ += fmt::format("slotlog_{0}_sum {1}\nslotlog_{0}_count {2}\n", name,
                         Seconds(counts.sum).count(), count);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  void start_family(std::string_view name, std::string_view help, std::string_view type) {
    name_ = name;
    text_ += fmt::format("# HELP slotlog_{0} {1}\n# TYPE slotlog_{0} {2}\n", name, help, type);
  }

  std::string_view name_;
  std::string text_;
};

}  // namespace slotlog
