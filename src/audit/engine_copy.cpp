#include "audit/engine_copy.h"

#include <spdlog/spdlog.h>

#include "client/log_source.h"
#include "config/link_setup.h"
#include "engine_store/copied_files.h"
#include "engine_store/engine_mirror.h"
#include "link/idle_strategy.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(20);
// Between searches for a complete snapshot, which visit every segment.
constexpr Duration kSearchInterval = std::chrono::milliseconds(100);
constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr Duration kWarningInterval = std::chrono::seconds(10);
// Output that no engine can supply delays the next snapshot for this long.
constexpr Duration kOutputTimeout = std::chrono::seconds(60);

void report_event(std::string_view text) { spdlog::warn("{}", text); }

// Whether the output up to `snapshot` is stored. It may end, or have a gap, at a segment that the
// engines have deleted. Without `mirror`, any missing index counts as such.
bool has_output(const engine::EngineStore& store, const engine::StoredSnapshot& snapshot,
                const engine::EngineMirror* mirror) {
  const MonotonicTime now = Clock::now();
  const auto is_deleted = [&](const ObjectDigest& index) {
    return mirror == nullptr || mirror->is_index_unavailable(index);
  };
  ObjectDigest previous;
  for (const auto& [name, is_complete] : store.find_segments(0, snapshot.get_index())) {
    const auto index = store.get_output().find_index(name.first_index);
    const bool awaits_output =
        !is_complete && (mirror == nullptr || !mirror->is_segment_declined(name.first_index, now));
    if (!index ? !is_deleted(name.index)
               : awaits_output || (index->previous != ObjectDigest{} &&
                                   index->previous != previous && !is_deleted(index->previous))) {
      return false;
    }
    previous = name.index;
  }
  return snapshot.digest.output == ObjectDigest{} || snapshot.digest.output == previous;
}

// 0 if there is none.
std::uint64_t find_complete_snapshot(const engine::EngineStore& store,
                                     const engine::EngineMirror* mirror) {
  std::uint64_t index = 0;
  for (const engine::StoredSnapshot& snapshot : store.get_manifest().snapshots) {
    if (snapshot.is_certified() && snapshot.is_complete && has_output(store, snapshot, mirror)) {
      index = snapshot.get_index();
    }
  }
  return index;
}

std::string describe_connect_failures(engine::ObjectClient& client) {
  std::vector<std::string> messages;
  for (const engine::ObjectClient::Source& source : client.get_sources()) {
    const auto failure = source.channel.get_connect_failure();
    if (failure) messages.push_back(client::describe_failure(*failure));
  }
  return fmt::to_string(fmt::join(messages, "; "));
}

}  // namespace

EngineCopy::EngineCopy(const config::ClusterConfig& config, std::uint32_t subscriber_id,
                       const std::filesystem::path& copy_directory)
    : store_(engine::get_copied_engine_directory(copy_directory), config, report_event),
      snapshot_index_(find_complete_snapshot(store_, nullptr)),
      config_(client::choose_quorum_transport(config)),
      credentials_(config::redirect_to_engines(
          config, config::load_credentials(config, {link::Role::kSubscriber, subscriber_id}))),
      thread_(std::bind_front(&EngineCopy::run_thread, this)) {}

void EngineCopy::set_ledger(const EngineLedger& ledger) {
  const std::lock_guard lock(mutex_);
  ledger_ = ledger;
}

EngineLedger EngineCopy::get_ledger() const {
  const std::lock_guard lock(mutex_);
  return ledger_;
}

void EngineCopy::run_thread(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    try {
      // A cluster without engines is not dialed.
      if (get_ledger().certificates[0].log_index != LogIndex{}) copy_files(stop_token);
      std::this_thread::sleep_for(kPollInterval);
    } catch (const std::runtime_error& error) {
      spdlog::warn("copying the engines' files failed, and is retried: {}", error.what());
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

void EngineCopy::copy_files(const std::stop_token& stop_token) {
  link::Poller poller;
  link::IdleStrategy idle_strategy(poller, {.mode = link::IdleMode::kSleep});
  engine::ObjectClient client(config_, credentials_, poller, report_event);
  engine::EngineMirror mirror(store_, client);
  MonotonicTime complete_time = Clock::now();
  MonotonicTime search_time = complete_time;
  MonotonicTime warning_time = complete_time + kWarningInterval;
  while (!stop_token.stop_requested()) {
    const MonotonicTime now = Clock::now();
    const EngineLedger ledger = get_ledger();
    poller.poll_network();
    std::size_t work_count = client.poll_sources(now);
    // One snapshot's output is finished before the next one may replace an older, complete one.
    const std::uint64_t index = store_.get_certified_snapshot().get_index();
    if (index == snapshot_index_ || now >= complete_time + kOutputTimeout) {
      mirror.expect_snapshot(ledger, index + 1);
    }
    work_count += mirror.poll_mirror(ledger, now);
    if (store_.get_certified_snapshot().get_index() != index) complete_time = now;
    store_.trim_snapshots(LogIndex{UINT64_MAX});
    store_.save_manifest();
    if (mirror.is_complete()) {
      snapshot_index_ = store_.get_certified_snapshot().get_index();
    } else if (now >= search_time) {
      search_time = now + kSearchInterval;
      snapshot_index_ = std::max(snapshot_index_.load(), find_complete_snapshot(store_, &mirror));
    }
    if (snapshot_index_ >= get_value(ledger.certificates[0].digest.index) ||
        client.has_reachable_source()) {
      warning_time = now + kWarningInterval;
    } else if (now >= warning_time) {
      spdlog::warn("no engine supplies snapshot {}: {}",
                   get_value(ledger.certificates[0].digest.index),
                   describe_connect_failures(client));
      warning_time = now + kWarningInterval;
    }
    idle_strategy.finish_pass(work_count, now + kPollInterval);
  }
}

}  // namespace slotlog::audit
