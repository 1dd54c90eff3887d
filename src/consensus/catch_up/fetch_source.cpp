#include "consensus/catch_up/fetch_source.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

constexpr int kReadTimeoutFactor = 4;
constexpr Duration kMinRequestDuration = 4ms;
constexpr Duration kMeasurementDuration = 50ms;
// After this time a peer is tried again, whatever its last rate. Each trial discards the latest
// response, so the time is also at least that of several measurements.
constexpr Duration kMeasurementLifetime = 5s;
constexpr int kMinMeasurementsPerTrial = 8;

}  // namespace

FetchSource::FetchSource(Context& context, const FailureDetector& detector)
    : context_(context), detector_(detector), peer_(context.peers[0]) {
  std::memcpy(&last_request_id_, context.settings.start_nonce.data(), sizeof(last_request_id_));
}

void FetchSource::send_request(std::uint64_t first_batch_number, const Position& target) {
  const Request request{++last_request_id_, request_budget_, has_request(), context_.get_time()};
  (request.is_continuation ? next_ : request_) = request;
  context_.send_message(
      peer_, FetchRequest{request.id, request.is_continuation ? kContinueFetch : first_batch_number,
                          target, static_cast<std::uint32_t>(request.budget)});
}

bool FetchSource::has_timed_out() {
  return request_ &&
         (is_silent() || context_.clock.is_due(request_->start_time + 2 * context_.timeout +
                                               read_timeout_.get_delay()));
}

bool FetchSource::is_expected(ReplicaId source, const FetchResponse& response) const {
  return request_ && source == peer_ && response.request_id == request_->id;
}

bool FetchSource::add_response(const FetchResponse& response) {
  request_->byte_count += response.records.size();
  return request_->byte_count <= kMaxFetchBytes + kMaxBatchRecordSize;
}

bool FetchSource::finish_request(bool is_answered) {
  const Request request = *std::exchange(request_, std::exchange(next_, std::nullopt));
  measure_request(request);
  // Both peers share the timeout, so a correct one's responses undo what a liar added to it.
  if (is_answered) {
    read_timeout_.set_delay(
        std::max(read_timeout_.get_delay() * 3 / 4,
                 kReadTimeoutFactor * (context_.get_time() - request.start_time)));
  } else if (!is_silent()) {
    read_timeout_.double_delay();
  }
  has_filled_budget_ = request.byte_count >= request.budget;
  if (!has_filled_budget_) cancel_requests();
  if (request_) request_->start_time = context_.get_time();
  return request.byte_count == 0 && !request.is_continuation;
}

void FetchSource::cancel_requests() {
  request_.reset();
  next_.reset();
  has_filled_budget_ = false;
}

double FetchSource::Measurement::get_rate() const {
  return static_cast<double>(byte_count) / static_cast<double>(duration.count() + 1);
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
  current_ = {current_.byte_count + request.byte_count, current_.duration + duration,
              context_.get_time()};
  if (current_.duration >= kMeasurementDuration) measurements_[peer_] = std::exchange(current_, {});
}

bool FetchSource::is_other_peer_faster() const {
  const Measurement& own = measurements_[peer_];
  const Measurement& other = measurements_[get_other_peer()];
  if (!has_alternative() || own.end_time != context_.get_time()) return false;
  return own.end_time - other.end_time >
             std::max(kMeasurementLifetime, kMinMeasurementsPerTrial * own.duration) ||
         other.get_rate() > 2 * own.get_rate();
}

void FetchSource::switch_peer(bool has_failed) {
  if (has_failed) measurements_[peer_] = {0, {}, context_.get_time()};
  current_ = {};
  peer_ = get_other_peer();
  cancel_requests();
}

}  // namespace slotlog::consensus
