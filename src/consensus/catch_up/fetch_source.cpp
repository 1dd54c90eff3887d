#include "consensus/catch_up/fetch_source.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

constexpr int kReadTimeoutFactor = 4;
constexpr Duration kMinRequestDuration = 4ms;
constexpr Duration kMeasurementDuration = 50ms;
// A measurement is valid for this time, or for a multiple of its duration if that is longer.
constexpr Duration kMeasurementLifetime = 5s;
constexpr int kMinMeasurementsPerTrial = 8;
// The duration of a smaller request shows the peer's latency, not its rate.
constexpr std::size_t kMinMeasuredBytes = kMaxBatchRecordSize / 4;
// Asks for one batch. A slow peer still sends the responses to the requests that timed out.
constexpr std::size_t kProbeBudget = 1;

}  // namespace

FetchSource::FetchSource(Context& context, const FailureDetector& detector, ReplicaId peer)
    : context_(context), detector_(detector), peer_(peer) {
  std::memcpy(&last_request_id_, context.settings.start_nonce.data(), sizeof(last_request_id_));
}

void FetchSource::send_request(std::uint64_t first_batch_number, const Position& target) {
  is_abandoned_ = false;
  const Request request{++last_request_id_, was_unanswered_ ? kProbeBudget : request_budget_,
                        has_request(), context_.get_time()};
  (request.is_continuation ? next_ : request_) = request;
  context_.send_message(
      peer_, FetchRequest{request.id, request.is_continuation ? kContinueFetch : first_batch_number,
                          target, static_cast<std::uint32_t>(request.budget)});
}

bool FetchSource::has_timed_out() {
  return request_ && context_.clock.is_due(request_->start_time + get_request_timeout());
}

bool FetchSource::is_expected(const FetchResponse& response) const {
  return request_ && response.request_id == request_->id;
}

void FetchSource::skip_response(const FetchResponse& response) {
  if (!next_ || response.request_id != next_->id || !response.is_last) return;
  next_.reset();
  has_filled_budget_ = false;
}

bool FetchSource::add_response(const FetchResponse& response) {
  if (!response.records.empty()) silence_time_ = context_.get_time() + get_request_timeout();
  request_->byte_count += response.records.size();
  request_->is_committed = response.is_committed;
  return request_->byte_count <= kMaxFetchBytes + kMaxBatchRecordSize;
}

bool FetchSource::finish_request(bool is_answered) {
  const Request request = *std::exchange(request_, std::exchange(next_, std::nullopt));
  measure_request(request);
  if (is_answered) {
    read_timeout_.set_delay(
        std::max(read_timeout_.get_delay() * 3 / 4,
                 kReadTimeoutFactor * (context_.get_time() - request.start_time)));
  } else if (!is_silent()) {
    read_timeout_.double_delay();
  }
  was_unanswered_ = !is_answered && request.byte_count == 0;
  has_filled_budget_ = request.is_committed && request.byte_count >= request.budget;
  if (!has_filled_budget_) cancel_requests();
  if (request_) request_->start_time = context_.get_time();
  return request.byte_count == 0 && !request.is_continuation;
}

void FetchSource::cancel_requests() {
  request_.reset();
  next_.reset();
  has_filled_budget_ = false;
}

void FetchSource::handle_new_link() {
  cancel_requests();
  read_timeout_.reset_delay();
}

// The budget adapts so that two requests occupy the link for a fraction of the timeout, yet cover
// its round trip.
void FetchSource::measure_request(const Request& request) {
  const Duration duration = context_.get_time() - request.start_time;
  if (duration > std::max(context_.timeout / 4, kMinRequestDuration) + detector_.get_round_trip()) {
    request_budget_ = std::max(request_budget_ / 2, kMaxBatchRecordSize);
  } else if (request.byte_count >= request_budget_) {
    request_budget_ = std::min(request_budget_ * 2, kMaxFetchBytes);
  }
  if (request.byte_count < kMinMeasuredBytes) return;
  current_ = {current_.byte_count + request.byte_count, current_.duration + duration,
              context_.get_time()};
  if (current_.duration >= kMeasurementDuration) last_complete_ = std::exchange(current_, {});
}

Duration FetchSource::estimate_duration(std::size_t byte_count) const {
  const Measurement& last = last_complete_;
  const Duration lifetime =
      std::max(kMeasurementLifetime, kMinMeasurementsPerTrial * last.duration);
  if (last.byte_count == 0 || context_.get_time() > last.end_time + lifetime) return {};
  return last.duration * static_cast<std::int64_t>(byte_count) /
         static_cast<std::int64_t>(last.byte_count);
}

}  // namespace slotlog::consensus
