#include "simulation/campaign/run_plan.h"

#include "adversary/behaviors/options.h"

namespace slotlog::simulation {
namespace {

using namespace std::chrono_literals;

template <class Value>
Value draw_choice(Random& random, std::initializer_list<Value> choices) {
  return random.draw_element(choices);
}

Profile draw_profile(Random& random) {
  const std::uint64_t percentile = random.draw_below(100);
  if (percentile < 5) return Profile::kFaultyClients;
  if (percentile < 40) return Profile::kCrashes;
  return percentile < 75 ? Profile::kByzantine : Profile::kUnbounded;
}

void draw_workload(Random& random, ClusterParameters& parameters) {
  parameters.correct_client_count = draw_choice(random, {1U, 2U, 3U});
  parameters.faulty_client_count = draw_choice(random, {0U, 0U, 1U, 2U});
  parameters.order_interval = draw_choice<Duration>(random, {400us, 1ms, 2ms, 5ms});
  parameters.max_outstanding_orders = draw_choice(random, {1, 4, 4, 16});
  if (random.draw_chance(3)) parameters.max_payload_size = protocol::kMaxPayloadSize;
  if (random.draw_chance(2)) {
    parameters.max_outstanding_orders = protocol::kSessionWindow;
    parameters.order_interval = 5ms;
  }
}

// The buffer and the staging bound are as small, relative to the uncommitted orders, as the limits
// of a production configuration allow.
void draw_storage(Random& random, ClusterParameters& parameters) {
  constexpr std::size_t kOrderOverhead = 128;
  const std::size_t uncommitted_bytes =
      (parameters.get_firm_count() + 1) *
      std::max<std::size_t>(parameters.max_outstanding_orders, 4) *
      (parameters.max_payload_size + kOrderOverhead);
  parameters.is_buffer_on_disk = random.draw_chance(20);
  parameters.max_sync_time = draw_choice<Duration>(random, {20us, 200us, 600us});
  parameters.checkpoint_interval_bytes = uncommitted_bytes * draw_choice(random, {1, 4});
  parameters.buffer_bytes = parameters.checkpoint_interval_bytes * draw_choice(random, {4, 64});
  parameters.settings.depth_limit_bytes = parameters.checkpoint_interval_bytes;
  parameters.settings.max_staged_bytes =
      parameters.checkpoint_interval_bytes * draw_choice(random, {2, 64});
  parameters.trim_percent = draw_choice(random, {0, 10, 100, 100});
  parameters.hold_duration = draw_choice<Duration>(random, {0ms, 0ms, 20ms});
  // Their load never ends, so without a hold each downloaded checkpoint can be out of date.
  if (parameters.faulty_client_count > 0) parameters.hold_duration = 20ms;
}

// Without checkpoints, a lone peer's batches commit only by their depth below a voted position.
void draw_catch_up(Random& random, RunPlan& plan) {
  ClusterParameters& parameters = plan.parameters;
  if (plan.profile == Profile::kFaultyClients || !random.draw_chance(20)) return;
  parameters.checkpoint_interval_bytes = std::numeric_limits<std::size_t>::max();
  parameters.settings.depth_limit_bytes /= draw_choice(random, {1, 8, 64});
}

void draw_links(Random& random, RunPlan& plan) {
  plan.healthy_links.max_delay = draw_choice<Duration>(random, {10us, 40us, 150us});
  plan.parameters.max_pass_delay = draw_choice<Duration>(random, {3us, 20us, 60us});
  plan.parameters.hashes_between_passes = plan.parameters.max_pass_delay == 60us;
  LinkConditions& links = plan.faulty_links = plan.healthy_links;
  if (plan.profile == Profile::kFaultyClients) return;
  links.loss_percent = draw_choice(random, {0, 0, 0, 1, 5, 15});
  links.reorder_percent = draw_choice(random, {0, 0, 1, 10});
  links.duplicate_percent = draw_choice(random, {0, 0, 2, 10});
  links.max_reorder_delay = draw_choice<Duration>(random, {100us, 2ms, 30ms});
}

// Fills the pipeline, the session windows and the largest messages. A run costs about 50 others.
void draw_heavy_load(Random& random, RunPlan& plan) {
  ClusterParameters& parameters = plan.parameters;
  const bool has_large_orders = random.draw_chance(30);
  parameters.correct_client_count = 4;
  parameters.max_outstanding_orders = has_large_orders ? 32 : protocol::kSessionWindow;
  parameters.max_payload_size = has_large_orders ? protocol::kMaxPayloadSize : 16;
  parameters.order_interval = has_large_orders ? 400us : 15us;
  parameters.burst_percent = has_large_orders ? 20 : 0;
  parameters.inbox_capacity = 8192;
  parameters.max_pass_delay = 3us;
  parameters.settings.max_timeout = 18ms;
  for (LinkConditions* links : {&plan.healthy_links, &plan.faulty_links}) {
    links->min_delay = links->max_delay = 200us;
    links->loss_percent = std::min<std::uint64_t>(links->loss_percent, 1);
  }
  plan.fault_phase_duration = 50ms;
}

void draw_liar(Random& random, RunPlan& plan) {
  plan.liar = random.draw_element(protocol::kReplicaIds);
  plan.has_twin = random.draw_chance(35);
  static const std::vector<std::string> kNames = adversary::list_behavior_names();
  const std::uint64_t behavior_count = random.draw_between(plan.has_twin ? 0 : 1, 3);
  for (std::uint64_t count = 0; count < behavior_count; ++count) {
    plan.behaviors.push_back(random.draw_element(kNames));
  }
  // These two turn a missing safety check into a fork most often.
  if (random.draw_chance(30)) plan.behaviors.emplace_back("sign-everything");
  if (random.draw_chance(plan.has_twin ? 80 : 30)) plan.behaviors.emplace_back("ignore-registers");
}

}  // namespace

RunPlan draw_run_plan(std::uint64_t seed) {
  Random random(seed);
  RunPlan plan{.profile = draw_profile(random)};
  ClusterParameters& parameters = plan.parameters;
  parameters.seed = random.draw_bits();
  parameters.settings.pair_path =
      draw_choice(random, {consensus::PairPath::kUnsigned, consensus::PairPath::kSigned});
  parameters.settings.min_probation = draw_choice<Duration>(random, {1ms, 4ms});
  parameters.settings.max_timeout = draw_choice<Duration>(random, {4ms, 6ms, 12ms, 30ms});
  parameters.settings.max_probation = 5 * parameters.settings.max_timeout;
  parameters.settings.disconnect_timeout = draw_choice<Duration>(random, {0ms, 8ms, 25ms});
  draw_workload(random, parameters);
  if (plan.profile == Profile::kFaultyClients) {
    parameters.faulty_client_count = draw_choice(random, {1U, 3U});
    // Three among seven or twelve.
    if (parameters.faulty_client_count == 3) {
      parameters.correct_client_count = draw_choice(random, {4U, 9U});
    }
  }
  draw_links(random, plan);
  plan.fault_phase_duration = random.draw_duration(40ms, 200ms);
  if (random.draw_chance(1)) draw_heavy_load(random, plan);
  draw_storage(random, parameters);
  plan.mean_fault_interval = draw_choice<Duration>(random, {1ms, 3ms, 8ms, 20ms});
  plan.waits_for_progress = random.draw_chance(50);
  plan.max_fault_duration = draw_choice<Duration>(random, {3ms, 10ms, 40ms});
  if (plan.profile == Profile::kByzantine ||
      (plan.profile == Profile::kUnbounded && random.draw_chance(80))) {
    draw_liar(random, plan);
  }
  if (random.draw_chance(25)) {
    plan.ending = plan.liar ? Ending::kLiarReinstalled : Ending::kReplicaDown;
  }
  plan.leaves_memnode_down = random.draw_chance(25);
  draw_catch_up(random, plan);
  parameters.settings.lane_count = draw_choice(random, {1U, 2U, 2U, 3U});
  parameters.settings.direct_order_count = draw_choice(random, {1U, 1U, 4U, 16U});
  parameters.has_flow_control = parameters.seed % 2 == 0;
  parameters.settings.acknowledges_early = random.draw_chance(70);
  return plan;
}

std::string describe_plan(const RunPlan& plan) {
  const ClusterParameters& parameters = plan.parameters;
  const bool is_signed = parameters.settings.pair_path == consensus::PairPath::kSigned;
  std::string text = fmt::format(
      "{}, {} lanes, {} pair path, {} durability, {} correct and {} faulty clients, {} B buffer, "
      "{}% "
      "trimming, "
      "{}% loss",
      kProfileNames.at(protocol::get_value(plan.profile)), parameters.settings.lane_count,
      is_signed ? "signed" : "unsigned", parameters.is_buffer_on_disk ? "disk" : "memory",
      parameters.correct_client_count, parameters.faulty_client_count, parameters.buffer_bytes,
      parameters.trim_percent, plan.faulty_links.loss_percent);
  if (!plan.liar) return text;
  return text + fmt::format(", liar r{}{} [{}]", get_value(*plan.liar),
                            plan.has_twin ? " with a twin" : "", fmt::join(plan.behaviors, " "));
}

}  // namespace slotlog::simulation
