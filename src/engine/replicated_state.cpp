#include "engine/replicated_state.h"

#include <fmt/format.h>

#include "client/route_fetcher.h"
#include "protocol/codec.h"
#include "storage/format/checksum.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

static_assert(kMaxOutputSize == kMaxOutputPayloadSize);
constexpr std::size_t kFullBatchBytes = 32 * 1024;

constexpr std::uint64_t kMarkIntervalNs = 1'000'000'000;
constexpr std::size_t kMaxMarkCount = 8;
constexpr std::uint64_t kExtensionFlag = std::uint64_t{1} << 63;
constexpr std::uint64_t kOtherCountsFlag = std::uint64_t{1} << 62;
constexpr const char* kUnknownFormatError = "the accepted snapshot has an unknown format";

// The state machine's bytes follow.
struct SnapshotHeader {
  // With kExtensionFlag a SnapshotExtension comes before those bytes, and with kOtherCountsFlag
  // then a list of OtherCounts.
  std::uint64_t index = 0;
  std::uint64_t output_checksum = 0;
  ByteSpan message_counts;
  ByteSpan registry;
};

// Omitted while it has the default value, so that such a state keeps its accepted digest.
struct SnapshotExtension {
  std::uint32_t state_version = 0;
  // The members of DayHistory.
  ByteSpan close_indexes;
  ByteSpan close_counts;
  ByteSpan previous_close_counts;
};

// Of a session number or a public stream.
struct OtherCounts {
  OutputId output_id = 0;
  std::uint64_t message_count = 0;
  std::uint64_t close_count = 0;
  std::uint64_t previous_close_count = 0;
};

struct SnapshotHeaders {
  SnapshotHeader header;
  SnapshotExtension extension;
  ByteSpan other_counts;
};

// The same bytes as an OutputBatch::FirmRecord.
struct BatchedMessage {
  OutputId output_id = 0;
  std::uint32_t record_size = 0;
  OutputRecord record;
};

ByteSpan encode_numbers(std::span<const std::uint64_t> numbers) { return std::as_bytes(numbers); }

std::vector<std::uint64_t> decode_numbers(ByteSpan bytes) {
  std::vector<std::uint64_t> numbers;
  visit_list<std::uint64_t>(bytes, [&](std::uint64_t number) { numbers.push_back(number); });
  return numbers;
}

// Advances `snapshot` to the state machine's bytes.
SnapshotHeaders read_headers(ByteSpan& snapshot) {
  SnapshotHeaders headers;
  auto& [header, extension, other_counts] = headers;
  if (!read_value(snapshot, header) ||
      ((header.index & kExtensionFlag) != 0 && !read_value(snapshot, extension)) ||
      ((header.index & kOtherCountsFlag) != 0 && !read_value(snapshot, other_counts))) {
    throw std::runtime_error(kUnknownFormatError);
  }
  header.index &= ~(kExtensionFlag | kOtherCountsFlag);
  return headers;
}

}  // namespace

SnapshotSummary read_snapshot_summary(ByteSpan snapshot) {
  const auto [header, extension, other_counts] = read_headers(snapshot);
  std::uint64_t message_count = 0;
  visit_list<std::uint64_t>(header.message_counts,
                            [&](std::uint64_t count) { message_count += count; });
  visit_list<OtherCounts>(
      other_counts, [&](const OtherCounts& counts) { message_count += counts.message_count; });
  return {header.index, extension.state_version, message_count};
}

bool is_day_close(const Entry& entry) {
  const std::optional<AdminCommand> command = decode_command(entry);
  return command && command->action == AdminAction::kCloseDay;
}

std::uint64_t extend_output_checksum(std::uint64_t checksum, OutputId output_id,
                                     const OutputRecord& record) {
  return storage::compute_checksum(record.payload,
                                   checksum + get_value(record.index) * kMaxFirmCount + output_id);
}

void ReplicatedState::apply_entry(const Entry& entry, LogIndex last_legacy_index) {
  if (entry.is_legacy && LogIndex{entry.index} > last_legacy_index) [[unlikely]] {
    Entry replayed_entry = entry;
    replayed_entry.is_legacy = false;
    return apply_entry(replayed_entry, last_legacy_index);
  }
  if (entry.timestamp_ns >= next_mark_time_ns_) [[unlikely]] {
    next_mark_time_ns_ = (entry.timestamp_ns / kMarkIntervalNs + 1) * kMarkIntervalNs;
    if (marks_.size() == kMaxMarkCount) marks_.pop_front();
    marks_.push_back(get_mark());
  }
  index_ = entry.index;
  timestamp_ns_ = entry.timestamp_ns;
  timer_before_tick_ =
      entry.kind == EntryKind::kTick ? state_machine_->get_timer_ns() : std::nullopt;
  if (entry.kind == EntryKind::kAdministration) return apply_command(entry);
  if (!rules_version_) [[unlikely]] {
    select_rules();
  }
  if (entry.kind == EntryKind::kHaltedOrder && !state_machine_->answers_halted_orders())
      [[unlikely]] {
    throw InputError(fmt::format(
        "index {} is a halted order, but answers_halted_orders() of this program is false: start a "
        "program that answers halted orders",
        index_));
  }
  if (!entry.engine_record.empty()) [[unlikely]] {
    registry_.apply_entry({kCommandSession, 0, EntryType::kTick, entry.engine_record},
                          LogIndex{index_});
  }
  state_machine_->apply_entry(entry, *this);
}

// The output of a day's close belongs to that day.
void ReplicatedState::apply_command(const Entry& entry) {
  if (const auto request = decode_command_payload(entry.signed_command)) {
    registry_.apply_command(request->signed_command, LogIndex{index_}, request->message);
    listener_->handle_registry(registry_);
  }
  select_rules();
  const bool is_close = is_day_close(entry);
  if (is_close) update_routing_map();
  state_machine_->apply_entry(entry, *this);
  if (!is_close) return;
  flush_output();
  days_.close_day(index_, message_counts_);
  listener_->handle_command(days_);
}

void ReplicatedState::update_routing_map() {
  if ((partition_settings_.partition > 0 || partition_settings_.hash_partition_count > 1 ||
       registry_.count_partitions() > 1) &&
      !state_machine_->checks_routing_keys()) {
    throw InputError(
        "this log is one of several partitions, but checks_routing_keys() of this program is "
        "false: "
        "start a program that rejects each order whose key fails owns_key()");
  }
  routing_map_ = client::make_routing_map(partition_settings_.hash_partition_count,
                                          registry_.get_routes().current);
}

void ReplicatedState::select_rules() {
  const std::uint32_t version = get_ledger().rules_version;
  if (rules_version_ == version) return;
  const auto [lowest, highest] = state_machine_->get_rules_versions();
  if (version < lowest || version > highest) {
    throw InputError(
        fmt::format("index {} needs rules version {}, but this program has the versions {} to {}",
                    index_, version, lowest, highest));
  }
  state_machine_->set_rules_version(version);
  rules_version_ = version;
}

std::vector<OutputMark> ReplicatedState::list_marks() const {
  std::vector<OutputMark> marks(marks_.begin(), marks_.end());
  marks.push_back(get_mark());
  return marks;
}

void ReplicatedState::flush_output() {
  if (batch_size_ == 0) return;
  const ByteSpan records = ByteSpan(batch_).first(std::exchange(batch_size_, 0));
  listener_->handle_command(OutputBatch{{records.data(), records.data() + records.size()}});
}

void ReplicatedState::save_snapshot(ByteVector& snapshot) const {
  snapshot.clear();
  const ByteVector registry = registry_.encode_registry();
  const SnapshotExtension extension{state_machine_->get_state_version(),
                                    encode_numbers(days_.close_indexes),
                                    encode_numbers(days_.close_counts.get_firm_values()),
                                    encode_numbers(days_.previous_close_counts.get_firm_values())};
  const bool has_extension = extension.state_version != 0 || !days_.close_indexes.empty();
  ByteVector other_counts;
  for (const OutputId id : message_counts_.list_ids()) {
    if (id < kMaxFirmCount) continue;
    append_value(other_counts,
                 OtherCounts{id, message_counts_.get_value(id), days_.close_counts.get_value(id),
                             days_.previous_close_counts.get_value(id)});
  }
  const std::uint64_t flags =
      (has_extension ? kExtensionFlag : 0) | (other_counts.empty() ? 0 : kOtherCountsFlag);
  append_value(snapshot,
               SnapshotHeader{index_ | flags, output_checksum_,
                              encode_numbers(message_counts_.get_firm_values()), registry});
  if (has_extension) append_value(snapshot, extension);
  if (!other_counts.empty()) append_value(snapshot, ByteSpan(other_counts));
  state_machine_->save_state(snapshot);
}

void ReplicatedState::restore_snapshot(ByteSpan snapshot, std::uint64_t restore_number,
                                       const ObjectDigest& output) {
  if (snapshot.empty())
    return listener_->handle_command(OutputRestart{.restore_number = restore_number});
  const auto [header, extension, other_counts] = read_headers(snapshot);
  std::optional<Registry> registry = Registry::decode_registry(header.registry);
  if (!registry) throw std::runtime_error(kUnknownFormatError);
  restore_machine(extension.state_version, snapshot);

  index_ = header.index;
  timestamp_ns_ = 0;
  rules_version_.reset();
  output_checksum_ = header.output_checksum;
  marks_.clear();
  message_counts_ = MessageCounts(decode_numbers(header.message_counts));
  days_ = {decode_numbers(extension.close_indexes),
           MessageCounts(decode_numbers(extension.close_counts)),
           MessageCounts(decode_numbers(extension.previous_close_counts))};
  visit_list<OtherCounts>(other_counts, [this](const OtherCounts& counts) {
    message_counts_[counts.output_id] = counts.message_count;
    days_.close_counts[counts.output_id] = counts.close_count;
    days_.previous_close_counts[counts.output_id] = counts.previous_close_count;
  });
  registry_ = std::move(*registry);
  update_routing_map();
  listener_->handle_registry(registry_);
  listener_->handle_command(OutputRestart{index_, restore_number, output, message_counts_, days_});
}

void ReplicatedState::restore_machine(std::uint32_t version, ByteSpan state) {
  const std::uint32_t own_version = state_machine_->get_state_version();
  if (version == own_version) return state_machine_->restore_state(state);
  if (version < own_version && state_machine_->upgrade_state(version, state)) return;
  throw InputError(fmt::format(
      "the accepted snapshot has state version {}, which this program (state version {}) {}",
      version, own_version,
      version > own_version ? "is too old to read" : "does not read in upgrade_state()"));
}

void ReplicatedState::send_message(std::uint32_t firm, ByteSpan payload) {
  if (firm >= kMaxFirmCount || !is_valid(OutputRecord{.payload = payload})) {
    throw std::invalid_argument(fmt::format(
        "send_message got firm {} and {} bytes, expected a firm below {} and 1 to {} bytes", firm,
        payload.size(), kMaxFirmCount, kMaxOutputSize));
  }
  append_message(firm, payload);
}

void ReplicatedState::send_session_message(const SessionIdentity& session, ByteSpan payload) {
  if (session.number >= kSessionsPerFirm) {
    throw std::invalid_argument(
        fmt::format("send_session_message got session number {}, expected one below {}",
                    session.number, kSessionsPerFirm));
  }
  send_message(session.firm, payload);
  append_message(make_session_output_id(session.firm, session.number), payload);
}

void ReplicatedState::publish_message(std::string_view stream, ByteSpan payload) {
  const std::optional<OutputId> output_id = public_streams_.find_id(stream);
  if (!output_id || !is_valid(OutputRecord{.payload = payload})) {
    throw std::invalid_argument(
        fmt::format("publish_message got stream '{}' and {} bytes, expected a name from "
                    "list_public_streams() and 1 to {} bytes",
                    stream, payload.size(), kMaxOutputSize));
  }
  append_message(*output_id, payload);
}

void ReplicatedState::append_message(OutputId output_id, ByteSpan payload) {
  const OutputRecord record{LogIndex{index_}, payload};
  ++message_counts_[output_id];
  output_checksum_ = extend_output_checksum(output_checksum_, output_id, record);

  const BatchedMessage message{output_id, static_cast<std::uint32_t>(get_encoded_size(record)),
                               record};
  const std::size_t end = batch_size_ + get_encoded_size(message);
  if (end > batch_.size()) batch_.resize(end);
  write_value(batch_.data() + std::exchange(batch_size_, end), message);
  if (batch_size_ >= kFullBatchBytes) flush_output();
}

}  // namespace slotlog::engine
