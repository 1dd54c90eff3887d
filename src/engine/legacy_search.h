#pragma once

#include "engine/log_feed.h"

namespace slotlog::engine {

// Determines the LegacyBoundary of an engine whose files do not. It takes the value that both peers
// report, or else the one in a later close of a day, or else that of the only peer with files.
// Without a source it waits, unless the log has, or once had, only entries of 0.2.0.
class LegacySearch {
 public:
  // It reads `feed` ahead of the applied index. The references must outlive this object.
  LegacySearch(Context& context, LogFeed& feed);

  // Returns the last legacy index once the search has ended.
  [[nodiscard]] std::optional<protocol::LogIndex> poll_search(Duration timeout);

 private:
  [[nodiscard]] std::optional<protocol::LogIndex> scan_entries(Duration timeout);
  [[nodiscard]] bool has_scanned_log() const;
  void report_wait(std::string reason);
  protocol::LogIndex adopt_index(protocol::LogIndex index, std::string_view source);

  Context* context_;
  LogFeed* feed_;
  // An empty file. An earlier search has found only entries of 0.2.0 in the log.
  std::filesystem::path assumption_path_;
  MonotonicTime peer_deadline_;
  std::uint64_t scanned_index_ = 0;
  // A release after 0.2.0 has logged an entry.
  bool has_later_release_ = false;
  std::string reported_reason_;
};

}  // namespace slotlog::engine
