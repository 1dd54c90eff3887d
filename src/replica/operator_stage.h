#pragma once

#include <functional>

#include "replica/channels.h"
#include "replica/stage_thread.h"
#include "replica/status_report.h"

namespace slotlog::replica {

// Answers status requests, and writes the ordering stage's events to the process's log. It has no
// deadline, and relies on the periodic passes of a LinkStage on the same thread.
class OperatorStage final : public Stage {
 public:
  // `channel` must outlive this object.
  OperatorStage(ControlChannel& channel, std::function<StatusReport()> collect_report)
      : channel_(&channel), collect_report_(std::move(collect_report)) {}

  std::size_t run_pass(MonotonicTime now) override;

 private:
  std::size_t answer_request(link::Link& link);
  std::size_t log_events();

  ControlChannel* channel_;
  std::function<StatusReport()> collect_report_;
  std::vector<LinkLease> links_;
  ring::ReadBuffer read_buffer_{1024};
  ByteVector buffer_;
};

}  // namespace slotlog::replica
