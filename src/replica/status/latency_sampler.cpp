#include "replica/status/latency_sampler.h"

namespace slotlog::replica {

using namespace protocol;

// A session's window maps to consecutive samples, and a firm's first session follows the previous
// firm's.
LatencySampler::Sample& LatencySampler::find_sample(SessionId session, std::uint64_t sequence) {
  constexpr std::uint64_t kSamplesPerWindow = kSessionWindow / kSampleInterval;
  constexpr std::uint64_t kSessionNumberStride = 31;
  const std::uint64_t row =
      get_value(get_firm(session)) + kSessionNumberStride * get_session_number(get_slot(session));
  return samples_[(row * kSamplesPerWindow + sequence / kSampleInterval % kSamplesPerWindow) %
                  samples_.size()];
}

void LatencySampler::start_sample(const Order& order, MonotonicTime now) {
  Sample& sample = find_sample(order.session, order.sequence);
  const bool is_resend = sample.session == order.session && sample.sequence == order.sequence;
  if (!is_resend) sample = {order.session, order.sequence, now};
}

void LatencySampler::finish_sample(const Acknowledgment& acknowledgment, MonotonicTime now) {
  Sample& sample = find_sample(acknowledgment.session, acknowledgment.sequence);
  if (sample.session != acknowledgment.session || sample.sequence != acknowledgment.sequence) {
    return;
  }
  sample.sequence = 0;
  histogram_.add_sample(now - sample.start_time);
}

}  // namespace slotlog::replica
