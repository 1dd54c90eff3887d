#include "audit/log_history.h"

#include <fmt/format.h>

#include <numeric>

#include "client/log_stream.h"
#include "client/quorum_follower.h"
#include "client/resumption.h"
#include "client/subscription.h"
#include "config/config_file.h"
#include "config/timestamp.h"

namespace slotlog::audit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kWaitInterval = std::chrono::milliseconds(100);

// Each read that does not continue the last one is a subscription, for which a replica seeks.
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

  void update_start() override {
    entries_ = {};
    find_start();
  }

  std::uint64_t read_timestamp(std::uint64_t index) override {
    return index == start_.index ? start_.timestamp_ns : read_entries(index).front().timestamp_ns;
  }

  void visit_entries(std::uint64_t first_index, const EntryVisitor& visitor) override {
    for (std::uint64_t index = first_index; index <= last_index_;) {
      const std::span<const Entry> entries = read_entries(index);
      if (!visitor(entries.first(std::min(entries.size(), last_index_ - index + 1)))) return;
      index += entries.size();
    }
  }

 private:
  std::uint64_t read_committed_index() {
    open_subscription(client::kUnreachedPosition);
    wait_until([this] { return subscriber_->get_committed_index().has_value(); });
    return subscriber_->get_committed_index().value_or(0);
  }

  void find_start() {
    std::uint64_t index = 1;
    client::StartSelector selector;
    for (int attempt = 1;; ++attempt) {
      try {
        const std::uint64_t timestamp_ns = read_entries(index).front().timestamp_ns;
        if (index > 1) start_ = {index, timestamp_ns};
        return;
      } catch (const IndexNotRetainedError& error) {
        if (attempt == client::kMaxStartAttempts) throw;
        index = std::max(index, selector.select_start_index(error));
        if (index <= last_index_) continue;
        // The log was trimmed beyond `last_index_` after that was read.
        if (index <= read_committed_index()) throw;
        // An installed checkpoint or a closed day can leave a log without entries.
        throw std::runtime_error("the log retains no entry");
      }
    }
  }

  // Returns one or more entries from `index` on, which are valid until the next read.
  std::span<const Entry> read_entries(std::uint64_t index) {
    if (entries_.empty() || index < entries_.front().index || index > entries_.back().index + 1) {
      open_subscription(index);
    }
    wait_until([&] { return !entries_.empty() && index <= entries_.back().index; });
    return entries_.subspan(index - entries_.front().index);
  }

  void open_subscription(std::uint64_t from_index) {
    options_.from_index = from_index;
    entries_ = {};
    subscriber_.reset();
    subscriber_ = std::make_unique<Subscriber>(options_);
  }

  void wait_until(const std::function<bool()>& condition) {
    const MonotonicTime deadline = Clock::now() + timeout_;
    while (!condition()) {
      if (Clock::now() >= deadline) {
        throw std::runtime_error(describe_timeout(*subscriber_, options_, timeout_));
      }
      entries_ = {};
      entries_ = subscriber_->wait(kWaitInterval);
    }
  }

  SubscriberOptions options_;
  Duration timeout_;
  Start start_;
  std::uint64_t last_index_ = 0;
  std::unique_ptr<Subscriber> subscriber_;
  // The result of its latest wait.
  std::span<const Entry> entries_;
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
  // Void entries can have the indexes of a gap, and their timestamps are too low.
  // The entries of a batch share a timestamp, so in one history `index` starts a batch.
  // A void batch can also start there, but has another timestamp than the one that was found.
  void check_predecessor(std::uint64_t index) override {
    std::uint64_t first_index = 0;
    std::uint64_t timestamp_ns = 0;
    archive_->visit_batches(protocol::LogIndex{index - 1},
                            [&](const protocol::DigestedBatch& batch) {
                              first_index = get_value(batch.record.header.first_index);
                              timestamp_ns = batch.record.header.timestamp_ns;
                              return first_index < index;
                            });
    if (first_index == index && timestamp_ns == read_timestamp(index)) return;
    throw std::runtime_error(fmt::format("{}: index {} does not continue the entries before it",
                                         archive_->get_directory().string(), index));
  }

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

std::uint64_t LogHistory::find_first_index(std::uint64_t since_ns, std::uint64_t from_index) {
  const std::uint64_t index = find_index(since_ns);
  if (index > std::max(from_index, get_start().index + 1) && index <= get_last_index()) {
    check_predecessor(index);
  }
  return std::max(index, from_index);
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
      client::reads_quorum(options) ? "a quorum"
                                    : fmt::format("replica-{}", options.replica.value()),
      index == client::kUnreachedPosition ? "its committed index" : fmt::format("index {}", index),
      Seconds(timeout).count(),
      !error.empty()       ? error
      : options.is_durable ? "it does not answer, or has not synced it"
                           : "it does not answer");
}

std::unique_ptr<LogHistory> open_replica_history(const SubscriberOptions& options,
                                                 Duration timeout) {
  return std::make_unique<ReplicaHistory>(options, timeout);
}

std::unique_ptr<LogHistory> open_archive_history(storage::Archive& archive) {
  return std::make_unique<ArchiveHistory>(archive);
}

}  // namespace slotlog::audit
