#include "fetch/source_sets.h"

#include <algorithm>

namespace slotlog::fetch {
namespace {

bool is_subset(SourceSet subset, SourceSet superset) { return (subset & superset) == subset; }

}  // namespace

SourceSet SourceSets::get_current_set() const {
  return candidates_.empty() ? 0 : candidates_[attempt_count_ % candidates_.size()];
}

void SourceSets::add_sources(SourceSet sources) {
  if (is_subset(sources, sources_)) return;
  const SourceSet current_set = get_current_set();
  sources_ |= sources;
  update_candidates();
  const auto superset = std::ranges::find_if(
      candidates_, [current_set](SourceSet set) { return is_subset(current_set, set); });
  attempt_count_ = superset - candidates_.begin();
}

void SourceSets::exclude_refuted_set(SourceSet contributors) {
  refuted_sets_.push_back(contributors);
  update_candidates();
}

void SourceSets::exclude_current_set() {
  unavailable_sets_.push_back(get_current_set());
  update_candidates();
}

// In descending order, a set follows its supersets.
void SourceSets::update_candidates() {
  candidates_.clear();
  for (SourceSet set = sources_; set != 0; set = (set - 1) & sources_) {
    const auto is_superset = [set](SourceSet other) { return is_subset(set, other); };
    const auto is_contained = [set](SourceSet other) { return is_subset(other, set); };
    if (std::ranges::none_of(refuted_sets_, is_contained) &&
        std::ranges::none_of(unavailable_sets_, is_superset) &&
        std::ranges::none_of(candidates_, is_superset)) {
      candidates_.push_back(set);
    }
  }
}

}  // namespace slotlog::fetch
