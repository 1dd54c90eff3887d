#include "unit/engine/engine_fixture.h"

#include <fstream>

#include "base/whole_file.h"
#include "config/config_file.h"
#include "config/layout.h"
#include "engine_store/file_format.h"
#include "engine_store/indexed_files.h"

namespace slotlog::engine {

using namespace protocol;
using namespace std::chrono_literals;

// Makes a snapshot span several chunks.
constexpr std::size_t kStatePaddingBytes = 300'000;

void SumMachine::apply_entry(const Entry& entry, OutputWriter& output) {
  sum += entry.index;
  ByteVector message(message_size / 2);
  message.resize(message_size, fill_byte);
  write_value(message.data(), entry.index == false_output_index ? 0 : sum);
  const auto firm = static_cast<std::uint32_t>(entry.index % kActiveFirmCount);
  if (!publishes) return output.send_message(firm, message);
  output.send_session_message({firm, static_cast<std::uint32_t>(entry.index % 4)}, message);
  const std::uint64_t index = entry.index == false_output_index ? 0 : entry.index;
  output.publish_message("indexes", std::as_bytes(std::span(&index, 1)));
}

void SumMachine::save_state(ByteVector& bytes) const {
  append_value(bytes, sum);
  bytes.resize(bytes.size() + kStatePaddingBytes);
}

void SumMachine::restore_state(ByteSpan bytes) {
  if (on_restore) on_restore();
  ASSERT_TRUE(read_value(bytes, sum));
  ASSERT_EQ(bytes.size(), kStatePaddingBytes);
}

EngineTest::EngineTest()
    : config_(cluster_.get_config()),
      options_{.cluster_directory = config_.directory, .snapshot_interval = kSnapshotInterval} {
  // Without addresses, the engines bind no port.
  config_.replica_addresses = config_.memnode_addresses = {};
  config_.settings.idle_mode = link::IdleMode::kSleep;
  config::save_cluster_config(config_);
  cluster_.on_subscriber_request = std::bind_front(&EngineTest::handle_request, this);
  for (const std::uint8_t engine : std::array<std::uint8_t, 2>{0, 1}) {
    const AttributedRecord record{ReplicaId{engine},
                                  EngineDeclaration{.snapshot_interval = kSnapshotInterval}};
    records_[engine + 1] = encode_record_payload(record);
    // Only its interval counts: no build has served yet.
    ledger_.apply_record(record, LogIndex{});
  }
  reader_.emplace(OutputReaderOptions{config_.directory});
}

void EngineTest::start_engine(std::uint32_t replica) {
  Host& host = hosts_.at(replica);
  host.engine.reset();
  host.machine.sum = 0;
  options_.replica = replica;
  host.engine.emplace(options_, host.machine);
}

void EngineTest::start_engines() {
  for (std::uint32_t replica = 0; replica < hosts_.size(); ++replica) start_engine(replica);
}

std::filesystem::path EngineTest::get_engine_directory(std::uint32_t replica) const {
  return config::get_engine_directory(config_, static_cast<ReplicaId>(replica));
}

std::vector<std::uint64_t> EngineTest::list_output_indexes(std::uint32_t replica) const {
  return list_file_indexes(get_engine_directory(replica) / "output", ".index");
}

std::filesystem::path EngineTest::get_output_path(std::uint32_t replica, std::uint64_t first_index,
                                                  std::string_view extension) const {
  return make_indexed_path(get_engine_directory(replica) / "output", first_index, extension);
}

std::filesystem::path EngineTest::get_snapshot_path(std::uint32_t replica,
                                                    std::uint64_t index) const {
  return get_file_path(get_engine_directory(replica), FileKind::kSnapshot, index);
}

std::vector<std::uint64_t> EngineTest::list_snapshots(std::uint32_t replica) const {
  return list_files(get_engine_directory(replica), FileKind::kSnapshot);
}

std::uint64_t EngineTest::read_retain_from_index(std::uint32_t replica) const {
  std::uint64_t index = 0;
  std::ifstream(config::get_retain_from_path(config_, static_cast<ReplicaId>(replica))) >> index;
  return index;
}

void EngineTest::stop_and_trim(std::uint64_t snapshot_index) {
  for (Host& host : hosts_) {
    host.engine.reset();
    host.first_index = snapshot_index + 1;
  }
}

void EngineTest::wipe_host(std::uint32_t replica, std::uint64_t snapshot_index) {
  hosts_.at(replica).engine.reset();
  hosts_.at(replica).first_index = snapshot_index + 1;
  std::filesystem::remove_all(get_engine_directory(replica));
}

void EngineTest::wait_for_reports(std::uint32_t replica, std::uint64_t report_count) {
  const std::uint64_t end_count = hosts_.at(replica).report_count + report_count;
  run_until([&] { return hosts_.at(replica).report_count >= end_count; });
}

void EngineTest::wait_until_healthy(std::uint32_t replica) {
  wait_for_reports(replica, 3);
  const protocol::EngineReport& report = hosts_.at(replica).report;
  run_until([&] { return report.state == EngineState::kRunning && report.peer_count == 2; });
}

void EngineTest::run_step() {
  cluster_.poll_cluster();
  for (const ReplicaId replica : kReplicaIds) {
    Host& host = hosts_[get_value(replica)];
    for (link::Link* link : cluster_.list_links(replica)) {
      if (!host.is_replica_silent) serve_log(*link, host);
    }
    if (host.engine) host.engine->run_for(0s);
  }
  for (const OutputMessage& message : reader_->wait(200us)) check_message(message);
}

// One interval at a time, so that no engine falls far enough behind to skip one.
void EngineTest::commit_up_to(std::uint64_t index) {
  const auto is_up_to_date = [this](const Host& host) {
    if (!host.engine) return true;
    const EngineStatus status = host.engine->get_status();
    return status.applied_index == last_index_ &&
           status.accepted_snapshot_index == std::max(last_index_ - last_index_ % kSnapshotInterval,
                                                      get_value(ledger_.import_index));
  };
  do {
    last_index_ = std::min(index, last_index_ + kSnapshotInterval);
    run_until([&] { return std::ranges::all_of(hosts_, is_up_to_date); });
  } while (last_index_ < index);
}

void EngineTest::read_to_end(OutputStreamHandle stream) {
  run_until([&] {
    return reader_->get_next_sequence(stream) > last_index_ / kActiveFirmCount ||
           reader_->get_status(stream) > OutputStreamStatus::kOpen;
  });
  EXPECT_EQ(reader_->explain_status(stream), "");
}

void EngineTest::read_output_without(std::uint32_t replica) {
  hosts_.at(replica).engine.reset();
  for (std::uint32_t firm = 0; firm < kActiveFirmCount; ++firm) {
    const OutputStreamHandle stream = reader_->open_stream({.firm = firm});
    read_to_end(stream);
    EXPECT_GE(message_counts_[stream], last_index_ / kActiveFirmCount);
  }
}

void EngineTest::expect_equal_states() {
  for (const Host& host : hosts_) {
    EXPECT_EQ(host.machine.sum, last_index_ * (last_index_ + 1) / 2);
    EXPECT_EQ(host.engine->compute_state_digest(), hosts_[0].engine->compute_state_digest());
  }
}

void EngineTest::handle_request(link::Link& link, ByteSpan bytes) {
  const SubscriberRequest request = decode_message<SubscriberRequest>(bytes).value();
  if (const auto* subscribe = std::get_if<Subscribe>(&request)) {
    cursors_[link.get_channel_binding()] = {.request = *subscribe};
  } else if (const auto* query = std::get_if<ProgressQuery>(&request)) {
    const auto cursor = cursors_.find(link.get_channel_binding());
    if (cursor != cursors_.end()) cursor->second.pending_query = *query;
  } else if (const auto* report = std::get_if<EngineReport>(&request)) {
    Host& host = hosts_.at(link.get_peer().id);
    host.report = *report;
    host.reason.assign(reinterpret_cast<const char*>(report->error.data()), report->error.size());
    host.report.error = {};
    ++host.report_count;
  } else if (std::holds_alternative<EngineLedgerQuery>(request)) {
    const Host& host = hosts_.at(link.get_peer().id);
    cluster_.send_message<SubscriberResponse>(
        link,
        EngineLedgerAnswer{.durable_index = LogIndex{host.max_durable_index}, .ledger = ledger_});
  } else if (const auto* submission = std::get_if<RecordSubmission>(&request)) {
    log_record({static_cast<ReplicaId>(link.get_peer().id),
                decode_message<EngineRecord>(submission->record).value()});
  } else if (std::holds_alternative<TimerDue>(request)) {
    ++hosts_.at(link.get_peer().id).tick_request_count;
  }
}

void EngineTest::log_record(const AttributedRecord& record) {
  if (!ledger_.is_new(record) ||
      (!logs_imports_ && std::holds_alternative<EngineImport>(record.record)) ||
      (!logs_digests_ && std::holds_alternative<EngineDigest>(record.record)))
    return;
  const LogIndex index{std::holds_alternative<EngineDeclaration>(record.record) ? 1
                                                                                : last_index_ + 1};
  if (std::holds_alternative<EngineImport>(record.record) && ledger_.import_index == LogIndex{}) {
    records_[++last_index_] = encode_record_payload(record);
  }
  ledger_.apply_record(record, index);
}

// The entries are so small that the first credit covers them all.
void EngineTest::serve_log(link::Link& link, const Host& host) {
  const auto cursor = cursors_.find(link.get_channel_binding());
  if (cursor == cursors_.end()) return;
  Subscribe& request = cursor->second.request;
  std::uint64_t& sent_bytes = cursor->second.sent_bytes;
  std::optional<std::uint64_t>& reported_durable_index = cursor->second.reported_durable_index;
  if (const auto query = std::exchange(cursor->second.pending_query, std::nullopt);
      query && host.answers_progress_queries) {
    cluster_.send_message<SubscriberResponse>(
        link, ProgressAnswer{query->time_ns, LogIndex{last_index_}});
  }
  const Host& reader = hosts_.at(link.get_peer().id);
  const std::uint64_t first_index =
      std::max(host.first_index, reader.reads_other_replicas ? 1 : reader.first_index);
  if (get_value(request.from_index) < first_index) {
    cluster_.send_message<SubscriberResponse>(link,
                                              LogError{request.stream_id, LogIndex{first_index}});
    cursors_.erase(cursor);
    return;
  }
  const std::uint64_t durable_index = std::min(last_index_, host.max_durable_index);
  const auto send_records = [&](ByteSpan records) {
    cluster_.send_message<SubscriberResponse>(
        link, LogData{request.stream_id, sent_bytes, LogIndex{last_index_}, records,
                      LogIndex{durable_index}});
    sent_bytes += records.size();
    reported_durable_index = durable_index;
  };
  for (std::uint64_t index = get_value(request.from_index);
       index <= std::min(last_index_, host.max_sent_index); ++index) {
    const FirmId firm{static_cast<std::uint32_t>(index % kActiveFirmCount)};
    const std::array payload{std::byte{1}};
    const Order order =
        records_.contains(index)
            ? Order{kCommandSession, make_event_sequence(index), EntryType::kTick, records_[index]}
            : Order{make_session_id(make_session_slot(firm, 0), 1), index, EntryType::kOrder,
                    payload};
    const ByteVector record = make_batch_record({.next_index = LogIndex{index}}, index,
                                                std::array{order}, std::array{BlockOrderCount{1}});
    send_records(record);
    request.from_index = LogIndex{index + 1};
  }
  if (reported_durable_index != durable_index) send_records({});
}

void EngineTest::check_message(const OutputMessage& message) {
  const std::uint64_t index = message.sequence * kActiveFirmCount - message.firm;
  EXPECT_EQ(message.index, index);
  EXPECT_EQ(decode_value<std::uint64_t>(message.payload.first(sizeof(std::uint64_t))),
            index * (index + 1) / 2);
  ++message_counts_[message.stream];
}

void flip_bit(const std::filesystem::path& path, std::uint64_t offset) {
  ByteVector bytes = read_whole_file(path).value();
  bytes.at(offset) ^= std::byte{4};
  replace_file_durably(path, bytes);
}

}  // namespace slotlog::engine
