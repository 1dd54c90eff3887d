#include "consensus/fetch_source.h"

namespace slotlog::consensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRequestDuration = 8ms;
constexpr Duration kMeasurementDuration = 50ms;
// After this time a peer is tried again, whatever its last rate.
constexpr Duration kMeasurementLifetime = 5s;

}  // namespace

double FetchSource::Measurement::get_rate() const {
  return static_cast<double>(byte_count) / static_cast<double>(duration.count() + 1);
}

// The budget adapts so that one request occupies the link for a fraction of the timeout, yet is
// long enough that the wait between requests costs little.
void FetchSource::add_request(std::size_t byte_count, Duration duration) {
  if (duration > std::max(context_.timeout / 2, kMinRequestDuration) + detector_.get_round_trip()) {
    request_budget_ = std::max(request_budget_ / 2, kMaxBatchRecordSize);
  } else if (byte_count >= request_budget_) {
    request_budget_ = std::min(request_budget_ * 2, kMaxFetchBytes);
  }
  current_ = {current_.byte_count + byte_count, current_.duration + duration, context_.get_time()};
  if (current_.duration >= kMeasurementDuration) measurements_[peer_] = std::exchange(current_, {});
}

bool FetchSource::is_other_peer_faster() const {
  const Measurement& own = measurements_[peer_];
  const Measurement& other = measurements_[get_other_peer()];
  if (!has_alternative() || own.end_time != context_.get_time()) return false;
  return own.end_time - other.end_time > kMeasurementLifetime ||
         other.get_rate() > 2 * own.get_rate();
}

void FetchSource::switch_peer(bool has_failed) {
  if (has_failed) measurements_[peer_] = {0, {}, context_.get_time()};
  current_ = {};
  peer_ = get_other_peer();
}

}  // namespace slotlog::consensus
