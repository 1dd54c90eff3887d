#include "cli/submit_pipeline.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/hex.h"
#include "base/text_encoding.h"

namespace slotlog::cli {
namespace {

using std::chrono::milliseconds;

// Room for the largest order in hexadecimal, with surrounding whitespace.
constexpr std::size_t kMaxLineLength = 4 * kMaxOrderSize;
// Bounds the refusals that wait behind an unresolved order.
constexpr std::size_t kMaxUnprintedCount = 4096;
// One thread serves stdin and the client. It waits on one for this long before it checks the other.
constexpr Duration kBusyWaitInterval = milliseconds(1);
constexpr Duration kIdleWaitInterval = milliseconds(5);
constexpr Duration kMaxCloseDuration = std::chrono::seconds(2);

std::string_view trim_hex_line(std::string_view line) {
  constexpr std::string_view kWhitespace = " \t\r";
  line.remove_prefix(std::min(line.find_first_not_of(kWhitespace), line.size()));
  return line.substr(0, line.find_last_not_of(kWhitespace) + 1);
}

// Correct replicas also cause torn and overrun records, so those alone are only debug output.
void log_replica_faults(const std::vector<ReplicaStatistics>& replicas) {
  for (std::size_t id = 0; id < replicas.size(); ++id) {
    const auto [torn, stale, overrun, malformed] = replicas[id].refused_records;
    const std::uint64_t false_count = replicas[id].false_acknowledgment_count;
    spdlog::log(stale + malformed + false_count > 0 ? spdlog::level::warn : spdlog::level::debug,
                "refused from replica-{}: {} torn, {} stale, {} overrun, {} malformed, {} false "
                "acknowledgments",
                id, torn, stale, overrun, malformed, false_count);
  }
}

}  // namespace

SubmitPipeline::SubmitPipeline(const SubmitOptions& options)
    : options_(options),
      client_(options.client),
      reader_(STDIN_FILENO, kMaxLineLength),
      wait_start_time_(std::chrono::steady_clock::now()) {}

MonotonicTime SubmitPipeline::get_time() const {
  return std::chrono::steady_clock::now() - output_duration_;
}

ExitCode SubmitPipeline::run_to_end() {
  while (payload_ || !reader_.is_finished() || report_.get_unprinted_count() > 0) {
    if (!session_) open_session();
    const bool needs_input = submit_lines(get_time()) && !reader_.is_finished();
    client_.flush();
    output_duration_ += report_.print_resolved_orders();
    const bool is_idle = !payload_ && report_.get_unprinted_count() == 0;
    const bool has_read = needs_input && read_input(is_idle ? kIdleWaitInterval : Duration());
    collect_outcomes(has_read || is_idle ? Duration() : kBusyWaitInterval);
  }
  close_session();
  log_replica_faults(client_.get_statistics().replicas);

  if (report_.get_refused_count() + report_.get_unknown_count() == 0) return ExitCode::kSuccess;
  spdlog::error("of {} orders, {} were refused and {} are unknown; {}", report_.get_next_number(),
                report_.get_refused_count(), report_.get_unknown_count(),
                report_.get_first_reason());
  return ExitCode::kFailure;
}

void SubmitPipeline::open_session() {
  try {
    session_ = client_.open_session(options_.session);
  } catch (const NoFreeSessionError& error) {
    open_error_ = error.what();
  }
}

void SubmitPipeline::close_session() {
  if (!session_ || client_.get_outstanding_count(*session_) > 0) return;
  client_.close_session(*session_);
  const MonotonicTime deadline = get_time() + std::min(options_.timeout, kMaxCloseDuration);
  while (client_.get_status(*session_) == SessionStatus::kClosing && client_.is_available() &&
         get_time() < deadline) {
    client_.wait(kIdleWaitInterval);
  }
}

bool SubmitPipeline::submit_lines(MonotonicTime now) {
  while (report_.get_unprinted_count() < kMaxUnprintedCount) {
    if (!payload_ && !parse_next_line()) return true;
    if (payload_ && !submit_payload(now)) return false;
  }
  return false;
}

bool SubmitPipeline::parse_next_line() {
  std::optional<std::string_view> line = reader_.take_line();
  if (!line) return false;
  // Concatenated files have a mark in a later line, which only in hexadecimal cannot be an order's.
  if (report_.get_next_number() == 0 || (options_.is_hex && line->starts_with('\xEF'))) {
    line = skip_byte_order_mark(*line, "stdin");
  }
  const std::string_view text = options_.is_hex ? trim_hex_line(*line) : *line;
  const std::size_t size = options_.is_hex ? text.size() / 2 : text.size();
  std::string_view error;
  if (line->size() > kMaxLineLength || size > kMaxOrderSize) {
    error = describe_status(SubmitStatus::kOversizedOrder);
  } else if (text.empty()) {
    error = describe_status(SubmitStatus::kEmptyOrder);
  } else if (!options_.is_hex) {
    payload_ = std::as_bytes(std::span(text));
  } else if (const auto output = std::span(decoded_payload_).first(size);
             decode_hex(text, output)) {
    payload_ = output;
  } else {
    error = "invalid hex: expected an even number of the digits 0-9, a-f and A-F";
  }
  if (!error.empty()) report_.add_refused_order(std::string(error));
  is_payload_queued_ = false;
  return true;
}

bool SubmitPipeline::submit_payload(MonotonicTime now) {
  const SubmitStatus status = session_
                                  ? client_.submit(*session_, *payload_, report_.get_next_number())
                                  : SubmitStatus::kBackPressure;
  if (status == SubmitStatus::kAccepted) {
    report_.add_sent_order(now + options_.timeout);
    wait_start_time_ = now;
    has_timed_out_ = false;
  } else {
    // An outage refuses the orders that arrive during it, but not one that was waiting before.
    is_payload_queued_ |= status == SubmitStatus::kBackPressure;
    const bool may_wait =
        status != SubmitStatus::kSessionEnded && status != SubmitStatus::kHalted &&
        (is_payload_queued_ || client_.get_status(*session_) == SessionStatus::kOpening);
    if (may_wait && now < wait_start_time_ + options_.timeout) return false;
    has_timed_out_ |= may_wait;
    report_.add_refused_order(explain_refusal(status));
  }
  payload_.reset();
  return true;
}

std::string SubmitPipeline::explain_refusal(SubmitStatus status) const {
  if (!session_) return open_error_;
  const std::string reason = client_.explain_refusal(*session_);
  return reason.empty() ? std::string(describe_status(status)) : reason;
}

bool SubmitPipeline::read_input(Duration timeout) {
  if (reader_.read_input({})) return true;
  const bool has_read = timeout > Duration() && reader_.read_input(timeout);
  if (!has_timed_out_) wait_start_time_ = get_time();
  return has_read;
}

void SubmitPipeline::collect_outcomes(Duration timeout) {
  client_.wait(timeout);
  for (const Outcome& outcome : client_.get_outcomes()) {
    if (outcome.is_committed) {
      report_.mark_committed(outcome.user_data, outcome.index);
    } else {
      report_.mark_unknown(outcome.user_data, client_.explain_refusal(outcome.session));
    }
  }
  if (client_.get_outcomes().empty()) report_.expire_orders(get_time());
  if (session_ && client_.get_disconnect_index(*session_) != disconnect_index_) {
    disconnect_index_ = client_.get_disconnect_index(*session_);
    spdlog::warn("the session was silent too long, and index {} is its disconnect entry",
                 disconnect_index_);
  }
}

}  // namespace slotlog::cli
