#pragma once

#include "admin/successor_cluster.h"
#include "cli/spare_options.h"

namespace slotlog::cli {

// The options of `init` and `promote` that describe the new nodes. Its methods throw InputError.
class PlacementOptions {
 public:
  // The options write to `plan`, which must outlive this object.
  explicit PlacementOptions(admin::ClusterPlan& plan) : plan_(&plan) {}

  void add_options(OptionParser& parser);
  void check_options() const;
  // Equal for two runs only if they describe the same nodes.
  [[nodiscard]] std::string describe_options() const;
  // Adds the transport, the spares and the settings.
  [[nodiscard]] admin::ClusterPlan complete_plan(admin::ClusterPlan plan) const;
  // One for each partition of the predecessor. With `lost_partition`, the others keep their nodes.
  [[nodiscard]] std::vector<admin::SuccessorPlan> plan_successors(
      const std::filesystem::path& predecessor_directory, const std::filesystem::path& archive_path,
      std::optional<std::uint32_t> lost_partition = {}) const;

 private:
  admin::ClusterPlan* plan_;
  SpareOptions spares_;
  std::optional<std::string> transport_;
  std::optional<std::uint64_t> buffer_size_;
  std::vector<std::string> assignments_;
};

}  // namespace slotlog::cli
