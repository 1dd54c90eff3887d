#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/line_reader.h"
#include "cli/command.h"
#include "cli/submit_report.h"
#include "slotlog/client.h"

namespace slotlog::cli {

struct SubmitOptions {
  ClientOptions client;
  SessionOptions session;
  bool is_hex = false;
  Duration timeout = std::chrono::seconds(10);
};

// Submits the lines of stdin through one session and reports their outcomes on stdout.
class SubmitPipeline {
 public:
  explicit SubmitPipeline(const SubmitOptions& options);

  ExitCode run_to_end();

 private:
  // The monotonic time, less the time spent waiting for stdout, during which nothing is polled.
  [[nodiscard]] MonotonicTime get_time() const;

  void open_session();
  void close_session();

  // Returns whether it stopped because stdin has no whole line.
  bool submit_lines(MonotonicTime now);
  // Returns false if stdin has no whole line. Refuses an invalid line.
  bool parse_next_line();
  // Returns false if payload_ must wait.
  bool submit_payload(MonotonicTime now);
  [[nodiscard]] std::string explain_refusal(SubmitStatus status) const;

  // Returns whether stdin had input within `timeout`.
  bool read_input(Duration timeout);
  void collect_outcomes(Duration timeout);

  SubmitOptions options_;
  Client client_;
  std::optional<SessionHandle> session_;
  // Why session_ is empty.
  std::string open_error_;
  std::uint64_t disconnect_index_ = 0;
  LineReader reader_;
  SubmitReport report_;

  // The valid order that is next in the input.
  std::optional<ByteSpan> payload_;
  std::array<std::byte, kMaxOrderSize> decoded_payload_{};
  // Whether payload_ met back pressure while the cluster was available.
  bool is_payload_queued_ = false;
  // The later of the last accepted order and the last time that stdin was empty. Lines that queue
  // behind a stalled session thus time out together.
  MonotonicTime wait_start_time_;
  // A line has waited in vain since the last accepted order, so an empty stdin renews no timeout.
  bool has_timed_out_ = false;
  Duration output_duration_{};
};

}  // namespace slotlog::cli
