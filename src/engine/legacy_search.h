#pragma once

#include "engine/log_feed.h"

namespace slotlog::engine {

// Determines the LegacyBoundary of an engine whose files do not. It takes the value that both peers
// report, or else the one in a later close of a day. Without either it waits.
class LegacySearch {
 public:
  // It reads `feed` ahead of the applied index. The references must outlive this object.
  LegacySearch(Context& context, LogFeed& feed);

  // Returns the last legacy index once the search has ended.
  [[nodiscard]] std::optional<protocol::LogIndex> poll_search(Duration timeout);

 private:
  [[nodiscard]] std::optional<protocol::LogIndex> scan_entries(Duration timeout);
  [[nodiscard]] bool has_scanned_log() const;
  [[nodiscard]] std::filesystem::path get_legacy_path(std::uint64_t index) const;
  void report_wait(std::string reason);

  Context* context_;
  LogFeed* feed_;
  MonotonicTime peer_deadline_;
  std::uint64_t scanned_index_ = 0;
  std::string reported_reason_;
};

}  // namespace slotlog::engine
