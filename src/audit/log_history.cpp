#include "audit/log_history.h"

#include <fmt/format.h>

#include <numeric>

#include "client/log_stream.h"
#include "client/resumption.h"
#include "config/config_file.h"
#include "config/timestamp.h"

namespace slotlog::audit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kWaitInterval = std::chrono::milliseconds(100);
// The start of a log that is being trimmed may move between two subscriptions.
constexpr int kMaxStartAttempts = 16;

// Each read is a subscription of its own, for which a replica seeks.
class ReplicaHistory final : public LogHistory {
 public:
  ReplicaHistory(SubscriberOptions options, Duration timeout)
      : options_(std::move(options)), timeout_(timeout) {
    options_.from_generation = config::load_cluster_config(options_.cluster_directory).generation;
    last_index_ = read_committed_index();
    if (last_index_ > 0) find_start();
  }

  [[nodiscard]] Start get_start() const override { return start_; }
  [[nodiscard]] std::uint64_t get_last_index() const override { return last_index_; }

  std::uint64_t read_timestamp(std::uint64_t index) override {
    if (index == start_.index) return start_.timestamp_ns;
    if (index < cache_index_ || index - cache_index_ >= cached_timestamps_.size()) {
      cached_timestamps_.clear();
      cache_index_ = index;
      visit_entries(index, [this](std::span<const Entry> entries) {
        for (const Entry& entry : entries) cached_timestamps_.push_back(entry.timestamp_ns);
        return false;
      });
    }
    return cached_timestamps_.at(index - cache_index_);
  }

  void visit_entries(std::uint64_t first_index, const EntryVisitor& visitor) override {
    if (first_index > last_index_) return;
    read_log(first_index, [&](const Subscriber& subscriber, std::span<const Entry> entries) {
      if (entries.empty()) return true;
      const std::size_t remaining_count = last_index_ - entries.front().index + 1;
      return visitor(entries.first(std::min(entries.size(), remaining_count))) &&
             subscriber.get_next_index() <= last_index_;
    });
  }

 private:
  std::uint64_t read_committed_index() {
    std::uint64_t index = 0;
    read_log(client::kUnreachedPosition, [&](const Subscriber& subscriber, auto /*entries*/) {
      index = subscriber.get_committed_index().value_or(0);
      return !subscriber.get_committed_index();
    });
    return index;
  }

  void find_start() {
    std::uint64_t index = 1;
    for (int attempt = 1;; ++attempt) {
      try {
        const std::uint64_t timestamp_ns = read_timestamp(index);
        if (index > 1) start_ = {index, timestamp_ns};
        return;
      } catch (const IndexNotRetainedError& error) {
        if (attempt == kMaxStartAttempts) throw;
        index = std::max(index, error.get_first_index());
        if (index <= last_index_) continue;
        // The log was trimmed beyond `last_index_` after that was read.
        if (index <= read_committed_index()) throw;
        // An installed checkpoint or a closed day can leave a log without entries.
        throw std::runtime_error("the log retains no entry");
      }
    }
  }

  // Calls `handler` after each wait, while it returns true.
  void read_log(std::uint64_t from_index,
                const std::function<bool(const Subscriber&, std::span<const Entry>)>& handler) {
    options_.from_index = from_index;
    Subscriber subscriber(options_);
    for (MonotonicTime progress_time = Clock::now();;) {
      const std::span<const Entry> entries = subscriber.wait(kWaitInterval);
      if (!handler(subscriber, entries)) return;
      if (!entries.empty()) progress_time = Clock::now();
      if (Clock::now() - progress_time >= timeout_) {
        throw std::runtime_error(describe_timeout(subscriber, options_, timeout_));
      }
    }
  }

  SubscriberOptions options_;
  Duration timeout_;
  Start start_;
  std::uint64_t last_index_ = 0;
  // Those of the latest read, from `cache_index_` on.
  std::vector<std::uint64_t> cached_timestamps_;
  std::uint64_t cache_index_ = 0;
};

class ArchiveHistory final : public LogHistory {
 public:
  // The chain does not prove the timestamp of the archive's start. The first entry's is no lower.
  explicit ArchiveHistory(storage::Archive& archive) : archive_(&archive) {
    start_.index = get_value(protocol::get_last_index(archive.get_start()));
    if (start_.index > 0)
      start_.timestamp_ns = archive.read_timestamp(archive.get_start().next_index);
  }

  [[nodiscard]] Start get_start() const override { return start_; }
  [[nodiscard]] std::uint64_t get_last_index() const override {
    return get_value(protocol::get_last_index(archive_->get_tip()));
  }

  std::uint64_t read_timestamp(std::uint64_t index) override {
    return index == get_start().index ? get_start().timestamp_ns
                                      : archive_->read_timestamp(protocol::LogIndex{index});
  }

  void visit_entries(std::uint64_t first_index, const EntryVisitor& visitor) override {
    std::vector<Entry> entries;
    archive_->visit_batches(
        protocol::LogIndex{first_index}, [&](const protocol::DigestedBatch& batch) {
          entries.clear();
          return client::decode_entries(batch.record, first_index, entries) && visitor(entries);
        });
  }

 private:
  storage::Archive* archive_;
  Start start_;
};

}  // namespace

std::uint64_t LogHistory::find_index(std::uint64_t timestamp_ns) {
  std::uint64_t low = get_start().index + 1;
  if (timestamp_ns <= get_start().timestamp_ns) return low;
  for (std::uint64_t high = get_last_index() + 1; low < high;) {
    const std::uint64_t middle = std::midpoint(low, high);
    if (read_timestamp(middle) < timestamp_ns) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

void LogHistory::check_retention(std::uint64_t timestamp_ns) const {
  const Start start = get_start();
  if (start.index == 0 || start.timestamp_ns < timestamp_ns) return;
  throw std::runtime_error(fmt::format(
      "this log is complete only after index {} at {}, not since {}; read earlier entries from an "
      "archive that has them, with --archive",
      start.index, config::format_timestamp(start.timestamp_ns),
      config::format_timestamp(timestamp_ns)));
}

std::string describe_timeout(const Subscriber& subscriber, const SubscriberOptions& options,
                             Duration timeout) {
  const std::string error = subscriber.get_connect_error();
  const std::uint64_t index = subscriber.get_next_index();
  return fmt::format(
      "{} has not sent {} for {} s: {}",
      options.requires_two_replicas ? "a quorum" : fmt::format("replica-{}", options.replica),
      index == client::kUnreachedPosition ? "its committed index" : fmt::format("index {}", index),
      Seconds(timeout).count(), error.empty() ? "it does not answer" : error);
}

std::unique_ptr<LogHistory> open_replica_history(const SubscriberOptions& options,
                                                 Duration timeout) {
  return std::make_unique<ReplicaHistory>(options, timeout);
}

std::unique_ptr<LogHistory> open_archive_history(storage::Archive& archive) {
  return std::make_unique<ArchiveHistory>(archive);
}

}  // namespace slotlog::audit
