#pragma once

#include <functional>
#include <span>

#include "bench/generator.h"

namespace slotlog::bench {

// What run_generators() calls on each Generator or GatewayGenerator.
struct GeneratorCalls {
  template <class AnyGenerator>
  explicit GeneratorCalls(AnyGenerator& generator)
      : run_load([&generator] { generator.run_load(); }), get_counts([&generator] {
          return OrderCounts{generator.get_committed_count(), generator.get_refused_count()};
        }) {}

  std::function<void()> run_load;
  std::function<OrderCounts()> get_counts;
};

struct RunCallbacks {
  // Called once all sessions are open, before the first order.
  std::function<void()> on_open = [] {};
  // Called next, with the time of offset 0.
  std::function<void(MonotonicTime)> on_start = [](MonotonicTime) {};
  // Called about once a second during the run.
  std::function<void()> on_progress = [] {};
};

// Whether the generator threads can have cores of their own.
[[nodiscard]] bool has_cores_for_spinning();

// Runs each generator on a thread, and logs their progress. Returns a report with what `shared` has
// recorded, to which the caller adds each generator's results. Rethrows a thread's exception.
[[nodiscard]] Report run_generators(std::span<const GeneratorCalls> generators,
                                    SharedRunState& shared, const RunCallbacks& callbacks);

}  // namespace slotlog::bench
