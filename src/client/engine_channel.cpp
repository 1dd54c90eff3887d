#include "client/engine_channel.h"

#include "config/key_owner.h"
#include "config/link_setup.h"

namespace slotlog::client {
namespace {

using namespace protocol;
using Slot = OutputStreamTable::Slot;

constexpr std::size_t kMaxReadsPerPoll = 16;
// The three copies of a backlog are compared while they are in the cache.
constexpr std::size_t kBytesPerPoll = 64 * 1024;
// With more streams than this, the channel changes to a link with large rings.
constexpr std::size_t kMaxSmallLinkStreamCount = 16;
static_assert(ring::get_record_footprint(1 + get_encoded_size(protocol::OpenOutput{}) +
                                         link::kSealBytes) *
                  protocol::kMaxOutputStreamsPerLink <
              link::kLargeOutputRings.to_acceptor_bytes);
// An engine that is replaying may not know a firm's key yet, so a refusal is not final.
constexpr Duration kRetryInterval = std::chrono::milliseconds(50);
// Each update visits all streams.
constexpr Duration kCheckUpdateInterval = std::chrono::seconds(1);
// After a network cut, an engine keeps the previous link for up to a few seconds. Its streams still
// count against the key's limit, so the engine may refuse to resume them.
constexpr Duration kMaxLinkOverlap = std::chrono::seconds(10);

}  // namespace

void EngineChannel::open_stream(Slot& slot) {
  if (!channel_) dial_engine(slot);
  if (streams_->get_stream_count() > kMaxSmallLinkStreamCount &&
      !std::exchange(has_large_rings_, true)) {
    drop_link();
    channel_->request_large_rings();
    dial_engine(slot);
  }
  // An engine with a limit on a firm's streams must refuse the newest.
  if (!reopen_queue_.is_empty()) return reopen_queue_.add_stream(slot.stream.get_id());
  send_open(slot);
}

void EngineChannel::send_open(Slot& slot) {
  const link::Link* link = get_link();
  if (link == nullptr) return;
  const OutputStream& stream = slot.stream;
  const OutputSource& source = stream.get_source();
  send_request(OpenOutput{stream.get_id(), source.output_id, source.reader,
                          stream.get_next_sequence(),
                          slot.reader_key.sign_message(
                              make_output_statement(source.output_id, link->get_channel_binding())),
                          is_durable_, stream.get_previous_index(), stream.get_output_generation(),
                          std::as_bytes(std::span(source.stream_name))});
}

void EngineChannel::close_stream(const OutputStream& stream) {
  send_request(CloseOutput{stream.get_id()});
}

void EngineChannel::send_credit(OutputStream& stream) {
  if (const auto credit = stream.take_credit(engine_)) send_request(*credit);
}

void EngineChannel::flush() {
  if (link::Link* link = get_link()) link->flush();
}

std::size_t EngineChannel::poll_channel(MonotonicTime now, bool is_required) {
  if (!channel_) return 0;
  if (channel_->adopt_link()) {
    consumed_bytes_ = credited_bytes_ = 0;
    engine_state_ = EngineState::kUnreachable;
    reopen_queue_.clear_streams();
    streams_->visit_active_slots(
        [this](Slot& slot) { reopen_queue_.add_stream(slot.stream.get_id()); });
    retry_time_ = now + kRetryInterval;
    overlap_end_time_ = now + kMaxLinkOverlap;
  }
  may_overlap_ = now < overlap_end_time_;
  if (now >= check_update_time_) {
    check_update_time_ = now + kCheckUpdateInterval;
    update_membership_check();
  }
  if (now >= retry_time_) {
    retry_time_ = now + kRetryInterval;
    retry_refused_streams();
  }
  link::Link* link = get_link();
  const std::size_t record_count = link == nullptr ? 0 : read_responses(*link);
  if (record_count != 0) response_time_ = now;
  return record_count + reopen_next_stream(now, is_required);
}

std::size_t EngineChannel::reopen_next_stream(MonotonicTime now, bool is_required) {
  const std::optional<std::uint64_t> id =
      is_connected() ? reopen_queue_.take_stream(now, is_required) : std::nullopt;
  if (!id) return 0;
  Slot* slot = streams_->find_slot(*id);
  if (slot != nullptr && !slot->stream.has_ended()) send_open(*slot);
  return 1;
}

EngineStatistics EngineChannel::get_statistics() const {
  if (!channel_) return {};
  const auto failure = channel_->get_connect_failure();
  return {.is_connected = is_connected(),
          .refused_records = channel_->get_refused_records(),
          .connect_error = failure ? describe_failure(*failure) : ""};
}

link::Credentials EngineChannel::make_credentials(const Slot& slot) const {
  return config::make_credentials(config_, config::make_identity(slot.stream.get_source().reader),
                                  slot.reader_key);
}

// The engines end the streams of a key that is no longer valid.
void EngineChannel::update_membership_check() {
  const Slot* slot = find_next_dialer();
  if (slot == nullptr) return;
  auto function = make_credentials(*slot).check_membership;
  const std::lock_guard lock(membership_check_->mutex);
  membership_check_->function = std::move(function);
}

void EngineChannel::dial_engine(const Slot& slot) {
  const auto config = config_->get_config();
  dialer_ = slot.stream.get_source().reader;
  const link::PeerIdentity identity = config::make_identity(dialer_);
  link::Credentials credentials = config::redirect_to_engines(*config, make_credentials(slot));
  if (credentials.check_membership) {
    const std::lock_guard lock(membership_check_->mutex);
    membership_check_->function =
        std::exchange(credentials.check_membership, [check = membership_check_](bool has_failed) {
          const std::lock_guard check_lock(check->mutex);
          return check->function(has_failed);
        });
  }
  if (channel_) return channel_->dial_with(credentials);
  // The credentials report only an address that differs from the initial one.
  link::ConnectorOptions options{
      .endpoint = config::get_engine_endpoint(config_->get_initial_config(),
                                              config->get_transport(identity.role), engine_),
      .peer = {link::Role::kEngine, get_value(engine_)},
      .link_index = link::kOutputLinkIndex,
      .network = {.packet_io = config::get_packet_io(*config, identity.role,
                                                     {link::Role::kReplica, get_value(engine_)})}};
  options.network.use_datagrams = config::make_network_options(config->settings).use_datagrams;
  channel_.emplace(credentials, options, *poller_);
}

void EngineChannel::retry_refused_streams() {
  const auto failure = channel_->get_connect_failure();
  if (failure && link::is_permanent(failure->reason)) return handle_rejection(failure->reason);
  if (channel_->needs_other_quota()) {
    const Slot* successor = find_next_dialer();
    if (successor != nullptr && successor->stream.get_source().reader != dialer_) {
      dial_engine(*successor);
    }
  }
  if (!reopen_queue_.is_empty() || !std::exchange(has_refusals_, false)) return;
  streams_->visit_active_slots([this](Slot& slot) {
    if (!slot.stream.is_refused_by(engine_)) return;
    reopen_queue_.add_stream(slot.stream.get_id());
    has_refusals_ = true;
  });
}

const Slot* EngineChannel::find_next_dialer() {
  const auto get_distance = [this](const Slot& slot) {
    const KeyOwner& reader = slot.stream.get_source().reader;
    return std::pair(reader <= dialer_, reader);
  };
  const Slot* successor = nullptr;
  streams_->visit_active_slots([&](const Slot& slot) {
    if (successor == nullptr || get_distance(slot) < get_distance(*successor)) successor = &slot;
  });
  return successor;
}

// If the engine rejects only the dialing key, another firm dials.
void EngineChannel::handle_rejection(link::FailureReason reason) {
  const bool is_about_firm = link::is_key_refusal(reason);
  const Slot* successor = find_next_dialer();
  streams_->visit_active_slots([&](Slot& slot) {
    if (!is_about_firm || slot.reader_key.get_public_key() == channel_->get_dialer_key()) {
      handle_refusal(slot);
    }
  });
  if (is_about_firm && successor != nullptr) dial_engine(*successor);
}

std::size_t EngineChannel::read_responses(link::Link& link) {
  const bool is_closed = link.is_closed();
  bool is_intact = !channel_->is_link_outdated();
  std::size_t record_count = 0;
  for (const std::uint64_t end = consumed_bytes_ + kBytesPerPoll;
       is_intact && record_count < kMaxReadsPerPoll && consumed_bytes_ < end; ++record_count) {
    const std::optional<ByteSpan> record = link.receive(read_buffer_);
    is_intact = link.get_refusal_counters().get_counts().lost_slots == 0;
    if (!record || !is_intact) break;
    consumed_bytes_ += link.get_record_footprint(record->size());
    is_intact = handle_record(*record);
    if (!is_intact) channel_->count_malformed_message();
  }
  if (!is_intact || (is_closed && record_count == 0)) {
    drop_link();
  } else if (consumed_bytes_ >= credited_bytes_ + link::kSmallOutputRings.to_dialer_bytes / 4) {
    credited_bytes_ = consumed_bytes_;
    send_request(RingCredit{consumed_bytes_});
  }
  return record_count;
}

void EngineChannel::drop_link() {
  channel_->drop_link();
  // The reports of a replaced liar would vote beside those of the next one.
  durable_index_ = {};
  merged_stream_->reset_copy(engine_);
  streams_->visit_active_slots([this](Slot& slot) { slot.stream.reset_copy(engine_); });
}

bool EngineChannel::handle_record(ByteSpan record) {
  bool is_valid = true;
  const auto handler = [&](const auto& response) { is_valid = handle_response(response); };
  for (ByteSpan message; is_valid && !record.empty();) {
    if (!read_value(record, message) || !dispatch_message<OutputResponse>(message, handler)) {
      return false;
    }
  }
  return is_valid;
}

bool EngineChannel::handle_response(const OutputChunk& chunk) {
  Slot* slot = streams_->find_slot(chunk.stream_id);
  if (slot == nullptr) return true;
  streams_->mark_changed(*slot);
  merged_stream_->separate_stream(*slot);
  return slot->stream.handle_chunk(engine_, chunk);
}

bool EngineChannel::handle_response(const OutputRefusal& refusal) {
  Slot* slot = streams_->find_slot(refusal.stream_id);
  if (slot == nullptr) return true;
  if (may_overlap_ && refusal.first_void_index == LogIndex{} &&
      slot->stream.try_defer_refusal(engine_)) {
    has_refusals_ = true;
  } else {
    handle_refusal(*slot, refusal.first_void_index);
  }
  return true;
}

void EngineChannel::handle_refusal(Slot& slot, LogIndex first_void_index) {
  merged_stream_->separate_stream(slot);
  slot.stream.handle_refusal(engine_, first_void_index);
  streams_->mark_changed(slot);
  has_refusals_ = true;
}

bool EngineChannel::handle_response(const OutputHeartbeat& heartbeat) {
  engine_state_ = heartbeat.state;
  durable_index_ = heartbeat.durable_index;
  return true;
}

}  // namespace slotlog::client
