#include "engine/stream_gate.h"

#include "config/key_owner.h"

namespace slotlog::engine {
namespace {

constexpr long kMaxStreamsPerFirm = 256;
// Two full links, or more than the connections of one gateway.
constexpr long kMaxStreamsPerOtherKey = 2 * protocol::kMaxOutputStreamsPerLink;
// Five times a signature check. The burst lets a firm open 2,500 streams at once.
constexpr Duration kOpenCharge = std::chrono::microseconds(400);
constexpr Duration kMaxBurst = std::chrono::seconds(1);

bool is_within_budget(const std::map<StreamGate::Reader, MonotonicTime>& end_times,
                      StreamGate::Reader reader, MonotonicTime now) {
  const auto found = end_times.find(reader);
  return found == end_times.end() || found->second <= now + kMaxBurst;
}

void charge_check(MonotonicTime& end_time, MonotonicTime now) {
  end_time = std::max(end_time, now) + kOpenCharge;
}

}  // namespace

bool StreamGate::has_budget(Reader reader, MonotonicTime now) const {
  return is_within_budget(charge_end_times_, reader, now);
}

protocol::OpenOutput StreamGate::copy_request(protocol::OpenOutput request) const {
  request.stream_name = context_->public_streams.find_name(request.output_id, request.stream_name);
  return request;
}

bool StreamGate::may_send_requests(Reader dialer, const LinkUsage& usage, MonotonicTime now) const {
  return now >= usage.last_failure_time + kGuaranteedOpenInterval ||
         is_within_budget(failure_charge_end_times_, dialer, now);
}

StreamGate::Permit StreamGate::admit_stream(const protocol::OpenOutput& request, Reader dialer,
                                            LinkUsage& usage, ByteSpan channel_binding,
                                            MonotonicTime now) {
  const Reader reader = request.reader;
  const auto key = context_->find_public_key(config::make_identity(reader));
  if (!key || !crypto::verify_signature(
                  *key, protocol::make_output_statement(request.output_id, channel_binding),
                  request.signature)) {
    charge_check(charge_end_times_[dialer], now);
    charge_check(failure_charge_end_times_[dialer], now);
    usage.last_failure_time = now;
    return nullptr;
  }
  charge_check(charge_end_times_[reader], now);
  if (!may_read_output(reader, request.output_id) ||
      (protocol::is_public_output(request.output_id) && request.stream_name.empty())) {
    return nullptr;
  }
  Permit& permit = permits_[reader];
  if (!permit || *permit != *key) permit = std::make_shared<const crypto::PublicKey>(*key);
  const long max_count =
      reader.role == protocol::KeyRole::kFirm ? kMaxStreamsPerFirm : kMaxStreamsPerOtherKey;
  return permit.use_count() <= max_count ? permit : nullptr;
}

std::uint32_t StreamGate::get_output_generation() const {
  return static_cast<std::uint32_t>(context_->get_void_output().size());
}

protocol::LogIndex StreamGate::find_first_void_index(const protocol::OpenOutput& request) const {
  const protocol::LogIndex index = request.previous_index;
  std::uint32_t generation = 0;
  for (const auto& [acceptance_index, first_void_index] : context_->get_void_output()) {
    if (++generation > request.output_generation &&
        (index == protocol::kUnknownMessageIndex ||
         (index >= first_void_index && index < acceptance_index))) {
      return first_void_index;
    }
  }
  // A recovery has removed the acceptance under which the reader received its messages.
  const bool is_lost = request.output_generation > generation && index != protocol::LogIndex{};
  return protocol::LogIndex{is_lost ? 1U : 0U};
}

bool StreamGate::is_key_valid(Reader reader, const crypto::PublicKey& key) const {
  return context_->find_public_key(config::make_identity(reader)) == key;
}

}  // namespace slotlog::engine
