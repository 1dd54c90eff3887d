#include "slotlog/output_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/quorum_value.h"
#include "client/engine_channel.h"
#include "client/log_source.h"
#include "client/resumption.h"
#include "config/config_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "link/polling_loop.h"

namespace slotlog {
namespace {

using client::EngineChannel;
using client::OutputStream;
using client::OutputStreamTable;
using Clock = std::chrono::steady_clock;

// How long wait() sleeps at most, without and with a link to every engine.
constexpr Duration kConnectPollInterval = std::chrono::milliseconds(2);
constexpr Duration kIdlePollInterval = std::chrono::milliseconds(100);
// Covers connecting, and an engine's reconnection after it has restored a snapshot.
constexpr Duration kStallGracePeriod = std::chrono::seconds(1);

// Only the log has the current gateway key: its rotation does not reach a gateway's cluster.toml.
crypto::SecretKey load_reader_key(const config::ClusterConfig& config, protocol::KeyOwner reader) {
  const link::PeerIdentity identity = config::make_identity(reader);
  return reader.role == protocol::KeyRole::kGateway
             ? config::read_key_file(config::get_key_path(config, identity))
             : config::load_secret_key(config, identity);
}

std::string describe_void_output(const OutputStream& stream) {
  return fmt::format(
      "sequence {} of {} does not continue output generation {}: `slotlog accept-build` has "
      "made the output from index {} on void",
      stream.get_next_sequence(), stream.get_source().description, stream.get_output_generation(),
      stream.get_first_void_index());
}

}  // namespace

class OutputReader::Implementation {
 public:
  explicit Implementation(const OutputReaderOptions& options)
      : config_(std::make_shared<config::LiveConfig>(client::choose_quorum_transport(
            config::load_cluster_config(options.cluster_directory)))),
        polling_loop_(poller_, {.mode = config_->get_config()->settings.idle_mode}),
        max_index_(options.is_durable ? protocol::LogIndex{} : OutputStream::kNoIndexLimit) {
    for (const protocol::ReplicaId engine : protocol::kReplicaIds) {
      channels_.emplace_back(config_, engine, streams_, merged_stream_, poller_,
                             options.is_durable);
    }
  }

  OutputStreamHandle open_stream(OutputStreamOptions options) {
    if (options.from_sequence == 0 || options.from_sequence > protocol::kMaxOutputSequence) {
      throw InputError(fmt::format("from_sequence is {}, expected 1 to {}", options.from_sequence,
                                   protocol::kMaxOutputSequence));
    }
    if (streams_.get_stream_count() >= protocol::kMaxOutputStreamsPerLink) {
      throw InputError(fmt::format("the OutputReader already has its maximum of {} streams",
                                   protocol::kMaxOutputStreamsPerLink));
    }
    if (!options.public_stream.empty() && options.key_name.empty()) {
      options.key_name =
          link::format_identity(client::select_public_stream_key(*config_->reload_config()));
    }
    const client::OutputSource source = client::select_output_source(options);
    client::check_resumption(
        config_->get_initial_config(), options.from_generation,
        client::find_previous_index(options),
        fmt::format("sequence {} of {}", options.from_sequence, source.description));
    OutputStreamTable::Slot& slot =
        streams_.add_stream(options, load_reader_key(*config_->reload_config(), source.reader));
    for (EngineChannel& channel : channels_) channel.open_stream(slot);
    return OutputStreamHandle{slot.stream.get_id()};
  }

  void close_stream(OutputStreamHandle handle) {
    for (EngineChannel& channel : channels_) channel.close_stream(get_stream(handle));
    streams_.remove_stream(handle);
  }

  void set_stream_paused(OutputStreamHandle handle, bool is_paused) {
    OutputStreamTable::Slot& slot = streams_.get_slot(handle);
    slot.stream.set_paused(is_paused);
    streams_.mark_changed(slot);
  }

  std::span<const OutputMessage> poll_messages() {
    throw_pending_error();
    run_pass(Clock::now());
    if (messages_.empty()) throw_pending_error();
    return messages_;
  }

  std::span<const OutputMessage> wait_for_messages(Duration timeout) {
    const auto check_messages = [this]() -> link::PassResult {
      const MonotonicTime now = Clock::now();
      const std::size_t work_count = run_pass(now);
      if (!messages_.empty() || has_status_changed_) return {.time = now, .has_event = true};
      const bool is_connected = std::ranges::all_of(channels_, &EngineChannel::is_connected);
      return {now, work_count, now + (is_connected ? kIdlePollInterval : kConnectPollInterval)};
    };
    throw_pending_error();
    polling_loop_.run_passes(check_messages, timeout);
    if (messages_.empty()) throw_pending_error();
    return messages_;
  }

  void request_wake() { polling_loop_.request_return(); }

  [[nodiscard]] const OutputStream& get_stream(OutputStreamHandle handle) const {
    return streams_.get_slot(handle).stream;
  }

  [[nodiscard]] std::uint64_t get_cluster_generation() const {
    return config_->get_initial_config().generation;
  }

  [[nodiscard]] std::vector<EngineStatistics> get_statistics() const {
    std::vector<EngineStatistics> statistics;
    for (const protocol::ReplicaId engine : protocol::kReplicaIds) {
      statistics.push_back(channels_[get_value(engine)].get_statistics());
      statistics.back().false_message_count = false_counts_[engine];
    }
    return statistics;
  }

  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

  [[nodiscard]] std::string describe_engines() const {
    std::vector<std::string> parts;
    for (const EngineChannel& channel : channels_) {
      parts.push_back(fmt::format("engine-{} is {}", parts.size(),
                                  get_engine_state_name(channel.get_engine_state(pass_time_))));
    }
    if (is_held_back_) {
      parts.push_back(
          fmt::format("two disks have the log only through index {}", get_value(max_index_)));
    }
    return fmt::to_string(fmt::join(parts, ", "));
  }

 private:
  // An error waits for the next call if its pass has messages of other streams.
  void throw_pending_error() {
    if (errors_.empty()) return;
    const RecoveryError error = errors_.front();
    errors_.pop_front();
    throw RecoveryError(error);
  }

  // Returns whether it has advanced.
  bool update_watermark() {
    const protocol::LogIndex index = get_second_highest(
        std::array{channels_[0].get_durable_index(), channels_[1].get_durable_index(),
                   channels_[2].get_durable_index()});
    if (index <= max_index_) return false;
    max_index_ = index;
    if (std::exchange(is_held_back_, false)) {
      streams_.visit_active_slots([this](OutputStreamTable::Slot& slot) {
        if (slot.stream.is_held_back()) streams_.mark_changed(slot);
      });
    }
    return true;
  }

  void update_stall(MonotonicTime now, bool waits_for_disk) {
    pass_time_ = now;
    const auto is_running = [now](const EngineChannel& channel) {
      return channel.get_engine_state(now) == protocol::EngineState::kRunning;
    };
    if (streams_.get_stream_count() == 0 ||
        (std::ranges::count_if(channels_, is_running) >= 2 && !waits_for_disk)) {
      stall_time_ = MonotonicTime::max();
    } else {
      stall_time_ = std::min(stall_time_, now + kStallGracePeriod);
    }
    has_status_changed_ |= std::exchange(is_stalled_, now >= stall_time_) != (now >= stall_time_);
  }

  std::size_t run_pass(MonotonicTime now) {
    messages_.clear();
    has_status_changed_ = false;
    merged_stream_.start_pass();
    poller_.poll_network();
    std::size_t work_count = 0;
    const auto serving_count = std::ranges::count_if(
        channels_, [now](const EngineChannel& channel) { return channel.is_serving(now); });
    for (EngineChannel& channel : channels_) {
      work_count += channel.poll_channel(now, serving_count < 2);
    }
    const bool has_watermark_advanced = update_watermark();
    for (OutputStreamTable::Slot* slot : streams_.get_changed_slots()) advance_stream(slot->stream);
    streams_.clear_changes();
    merged_stream_.accept_messages(messages_, false_counts_, max_index_);
    is_held_back_ |= merged_stream_.is_held_back();
    update_stall(now, is_held_back_ && !has_watermark_advanced);
    for (EngineChannel& channel : channels_) channel.flush();
    return work_count + (merged_stream_.has_work() ? 1 : 0);
  }

  void advance_stream(OutputStream& stream) {
    const OutputStreamStatus status = stream.get_status();
    const std::optional<OutputDay> day = stream.get_day();
    stream.accept_messages(messages_, false_counts_, max_index_);
    is_held_back_ |= stream.is_held_back();
    if (stream.get_status() != status && stream.get_first_void_index() != 0) {
      errors_.emplace_back(describe_void_output(stream),
                           Recovery{get_cluster_generation(), stream.get_first_void_index()});
    }
    has_status_changed_ |= stream.get_status() != status || stream.get_day() != day;
    for (EngineChannel& channel : channels_) channel.send_credit(stream);
  }

  std::shared_ptr<config::LiveConfig> config_;
  link::Poller poller_;
  link::PollingLoop polling_loop_;
  // In the durable mode, the watermark: the highest index that two engines' replicas have synced.
  protocol::LogIndex max_index_;
  // Whether a stream has had to wait for the present `max_index_`.
  bool is_held_back_ = false;
  OutputStreamTable streams_;
  client::MergedStream merged_stream_{streams_};
  std::vector<EngineChannel> channels_;
  OutputStream::FalseCounts false_counts_;
  // The results of the latest pass.
  std::vector<OutputMessage> messages_;
  bool has_status_changed_ = false;
  std::deque<RecoveryError> errors_;
  MonotonicTime pass_time_{};
  bool is_stalled_ = false;
  // When the output counts as stalled, unless two engines run by then.
  MonotonicTime stall_time_ = MonotonicTime::max();
};

OutputReader::OutputReader(const OutputReaderOptions& options)
    : implementation_(std::make_unique<Implementation>(options)) {}
OutputReader::OutputReader(OutputReader&&) noexcept = default;
OutputReader& OutputReader::operator=(OutputReader&&) noexcept = default;
OutputReader::~OutputReader() = default;

OutputStreamHandle OutputReader::open_stream(const OutputStreamOptions& options) {
  return implementation_->open_stream(options);
}

void OutputReader::close_stream(OutputStreamHandle stream) {
  implementation_->close_stream(stream);
}

void OutputReader::set_stream_paused(OutputStreamHandle stream, bool is_paused) {
  implementation_->set_stream_paused(stream, is_paused);
}

std::span<const OutputMessage> OutputReader::poll() { return implementation_->poll_messages(); }

std::span<const OutputMessage> OutputReader::wait(std::chrono::nanoseconds timeout) {
  return implementation_->wait_for_messages(timeout);
}

void OutputReader::wake() { implementation_->request_wake(); }

OutputStreamStatus OutputReader::get_status(OutputStreamHandle stream) const {
  return implementation_->get_stream(stream).get_status();
}

std::string OutputReader::explain_status(OutputStreamHandle stream) const {
  const OutputStream& state = implementation_->get_stream(stream);
  if (state.get_status() == OutputStreamStatus::kOpen) return "";
  if (state.get_first_void_index() != 0) return describe_void_output(state);
  if (state.get_status() == OutputStreamStatus::kNotRetained) {
    return fmt::format("two engines no longer have message {} of {}", state.get_next_sequence(),
                       state.get_source().description);
  }
  if (!state.has_ended() && state.has_conflicting_answers()) {
    return fmt::format("two engines differ on the end of {}, and the third has not answered",
                       state.get_source().description);
  }
  if (!state.has_ended() && state.has_two_answers()) {
    return fmt::format("fewer than two engines have sent message {} of {}",
                       state.get_next_sequence(), state.get_source().description);
  }
  std::string text = "fewer than two engines have answered";
  if (const client::OutputSource& source = state.get_source(); state.has_ended()) {
    text = fmt::format(
        "two engines {}rejected the key of {} {}, its number of streams or its cluster generation",
        protocol::is_public_output(source.output_id) ? "have no " + source.description + ", or "
                                                     : "",
        link::get_role_name(config::make_identity(source.reader).role), source.reader.id);
    if (source.reader.role == protocol::KeyRole::kReader &&
        !protocol::is_public_output(source.output_id)) {
      text += "; a reader reads a firm's output only while a drop-copy user of that firm names it";
    }
  }
  for (const EngineStatistics& engine : get_statistics()) {
    if (!engine.connect_error.empty()) text += "; " + engine.connect_error;
  }
  return text;
}

std::uint64_t OutputReader::get_next_sequence(OutputStreamHandle stream) const {
  return implementation_->get_stream(stream).get_next_sequence();
}

std::optional<std::uint64_t> OutputReader::get_last_sequence(OutputStreamHandle stream) const {
  return implementation_->get_stream(stream).get_last_sequence();
}

std::uint64_t OutputReader::get_cluster_generation() const {
  return implementation_->get_cluster_generation();
}

std::uint32_t OutputReader::get_output_generation(OutputStreamHandle stream) const {
  return implementation_->get_stream(stream).get_output_generation();
}

std::optional<OutputDay> OutputReader::get_day(OutputStreamHandle stream) const {
  return implementation_->get_stream(stream).get_day();
}

bool OutputReader::is_stalled() const { return implementation_->is_stalled(); }

std::string OutputReader::explain_stall() const {
  return is_stalled() ? "the output has stalled: " + implementation_->describe_engines() : "";
}

std::vector<EngineStatistics> OutputReader::get_statistics() const {
  return implementation_->get_statistics();
}

}  // namespace slotlog
