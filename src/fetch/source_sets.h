#pragma once

#include <vector>

#include "fetch/download.h"

namespace slotlog::fetch {

// The combinations of sources that may still yield one object. Wrong bytes from several sources do
// not show which one is faulty, so each largest combination without all of them gets an attempt.
class SourceSets {
 public:
  explicit SourceSets(SourceSet sources) : sources_(sources) { update_candidates(); }

  // The sources of the current attempt. Empty if no combination remains.
  [[nodiscard]] SourceSet get_current_set() const;
  [[nodiscard]] bool has_alternative() const { return candidates_.size() > 1; }

  // The current attempt goes on, with the result of get_current_set().
  void add_sources(SourceSet sources);

  // Each of these ends the current attempt.
  void exclude_refuted_set(SourceSet contributors);
  void exclude_current_set();
  void select_next_set() { ++attempt_count_; }

 private:
  void update_candidates();

  SourceSet sources_;
  // No candidate contains one of these.
  std::vector<SourceSet> refuted_sets_;
  // No candidate is contained in one of these.
  std::vector<SourceSet> unavailable_sets_;
  std::vector<SourceSet> candidates_;
  std::size_t attempt_count_ = 0;
};

}  // namespace slotlog::fetch
