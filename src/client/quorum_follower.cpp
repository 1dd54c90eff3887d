#include "client/quorum_follower.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/quorum_value.h"

namespace slotlog::client {
namespace {

using protocol::kReplicaCount;

// A replica that is further behind is asked to skip ahead, so that it can replace a failed one.
constexpr std::uint64_t kMaxLagEntries = 1'000'000;
constexpr Duration kRewindInterval = std::chrono::seconds(1);
// After this, a replica that has not reported its start counts as the faulty one.
constexpr Duration kThirdAnswerTimeout = std::chrono::milliseconds(1000);

bool are_equal(const Entry& left, const Entry& right) {
  return left.timestamp_ns == right.timestamp_ns && left.session == right.session &&
         left.sequence == right.sequence && left.kind == right.kind &&
         left.is_legacy == right.is_legacy && left.is_before_0_4 == right.is_before_0_4 &&
         are_equal_bytes(left.payload, right.payload) &&
         are_equal_bytes(left.signed_command, right.signed_command) &&
         are_equal_bytes(left.engine_record, right.engine_record);
}

// Asks a source that has failed before `next_index`, or is far behind it, to continue there.
void skip_if_behind(LogSource& source, std::uint64_t next_index) {
  const std::uint64_t source_index = source.get_stream().get_next_index();
  if (source_index < next_index &&
      (next_index - source_index > kMaxLagEntries || source.get_failure())) {
    source.skip_to_index(next_index);
  }
}

// A source that is ahead is not read, so it cannot report that its replica has trimmed the index.
// If the second replica has, and the third is disconnected, this asks `replica` for it again once
// per second. Returns true if the caller must discard that source's unmatched entries.
bool rewind_if_unmatchable(std::span<LogSource> sources, std::size_t replica,
                           std::uint64_t next_index, MonotonicTime now) {
  LogSource& source = sources[replica];
  const auto has_trimmed = [&](const LogSource& other) {
    return other.is_connected() && other.get_stream().get_next_index() == next_index &&
           other.get_failure();
  };
  if (source.get_stream().get_next_index() <= next_index ||
      now < source.get_data_time() + kRewindInterval ||
      std::ranges::all_of(sources, &LogSource::is_connected) ||
      std::ranges::none_of(sources, has_trimmed)) {
    return false;
  }
  source.skip_to_index(next_index);
  return true;
}

}  // namespace

std::span<const Entry> QuorumFollower::poll_entries(MonotonicTime now) {
  entries_.clear();
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (unmatched_[replica].empty()) read_source(replica, now);
    if (sources_[replica].discard_if_disconnected(next_index_) ||
        rewind_if_unmatchable(sources_, replica, next_index_, now)) {
      unmatched_[replica] = {};
    }
  }
  while (const Entry* entry = find_agreed_entry()) accept_entry(*entry);
  update_committed_index();
  if (entries_.empty()) check_quorum_failures(sources_, next_index_);
  if (next_index_ == from_index_) check_quorum_start(sources_, next_index_);
  return entries_;
}

MonotonicTime QuorumFollower::get_next_deadline(MonotonicTime now) const {
  MonotonicTime deadline = MonotonicTime::max();
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    if (!unmatched_[replica].empty()) continue;
    deadline = std::min(deadline, sources_[replica].get_next_deadline(now));
  }
  return deadline;
}

bool QuorumFollower::is_connected() const {
  return std::ranges::count_if(sources_, &LogSource::is_connected) >= 2;
}

void QuorumFollower::read_source(std::size_t replica, MonotonicTime now) {
  LogSource& source = sources_[replica];
  const std::span<const Entry> entries = source.poll_entries(now);
  const std::uint64_t source_index = source.get_stream().get_next_index();
  if (source_index >= next_index_) unmatched_[replica] = entries.last(source_index - next_index_);
  skip_if_behind(source, next_index_);
}

const Entry* QuorumFollower::find_agreed_entry() const {
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const std::span<const Entry> left = unmatched_[replica];
    const std::span<const Entry> right = unmatched_[(replica + 1) % kReplicaCount];
    if (!left.empty() && !right.empty() && are_equal(left.front(), right.front())) {
      return &left.front();
    }
  }
  return nullptr;
}

void QuorumFollower::accept_entry(const Entry& entry) {
  entries_.push_back(entry);
  ++next_index_;
  const bool has_three_copies = std::ranges::none_of(unmatched_, &std::span<const Entry>::empty);
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    std::span<const Entry>& copies = unmatched_[replica];
    if (copies.empty()) continue;
    if (has_three_copies && !are_equal(copies.front(), entry)) ++false_entry_counts_[replica];
    copies = copies.subspan(1);
  }
}

// A liar can repeat a lagging replica's report. So the second highest counts only once it has
// reached the first reports of all replicas, or those that two replicas confirmed to be current.
// A recovering replica has lost its votes, so its report counts only if no replica is intact.
void QuorumFollower::update_committed_index() {
  const std::optional<std::uint64_t> index = get_second_highest(list_committed_indexes(sources_));
  const auto count_reached = [&](auto get_report) {
    return std::ranges::count_if(sources_, [&](const LogSource& source) {
      const std::optional<std::uint64_t> report = std::invoke(get_report, source.get_stream());
      return report && report <= index;
    });
  };
  if (committed_index_ || count_reached(&LogStream::get_first_report) == kReplicaCount ||
      count_reached(&LogStream::get_recovering_report) == kReplicaCount ||
      count_reached(&LogStream::get_confirmed_index) >= 2) {
    committed_index_ = std::max(committed_index_, index);
  }
}

std::array<std::optional<std::uint64_t>, kReplicaCount> list_committed_indexes(
    std::span<const LogSource> sources) {
  std::array<std::optional<std::uint64_t>, kReplicaCount> reports;
  std::ranges::transform(sources, reports.begin(), [](const LogSource& source) {
    return source.get_stream().get_committed_index();
  });
  return reports;
}

std::uint64_t StartSelector::select_start_index(const IndexNotRetainedError& error) {
  const auto* quorum_error = dynamic_cast<const QuorumTrimError*>(&error);
  const std::uint64_t start = error.get_first_index();
  if (quorum_error == nullptr) return start;
  if (upper_bound_ <= start) *this = {};
  const std::uint64_t highest_start = quorum_error->get_highest_first_index();
  upper_bound_ = attempt_count_ == 0 ? highest_start : std::min(upper_bound_, highest_start);
  return ++attempt_count_ >= kMaxStartAttempts / 2 ? upper_bound_ : start;
}

void check_quorum_failures(std::span<const LogSource> sources, std::uint64_t next_index) {
  Answers<std::uint64_t> starts;
  std::vector<std::string> messages;
  bool may_get_answer = false;
  Duration waiting_time = Duration::max();
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    const LogSource& source = sources[replica];
    const std::uint64_t source_index = source.get_stream().get_next_index();
    if (source_index > next_index) {
      starts[replica] = next_index;
    } else if (auto failure = source.get_failure(); failure && source_index == next_index) {
      starts[replica] = failure->first_index;
      if (failure->first_index) waiting_time = std::min(waiting_time, failure->age);
      messages.push_back(std::move(failure->message));
    } else {
      may_get_answer |= source.is_connected() || !source.get_channel().get_connect_failure();
    }
  }
  if (messages.size() < 2) return;
  const std::string message = fmt::to_string(fmt::join(messages, "; "));
  const std::uint64_t highest_start = std::ranges::max(starts).value_or(0);
  if (highest_start <= next_index) throw SubscriptionError(message);
  const std::optional<std::uint64_t> start = decide_value(starts);
  if (!start && may_get_answer && waiting_time < kThirdAnswerTimeout) return;
  // Without the third replica, an entry needs both of the others.
  throw QuorumTrimError(message, start.value_or(highest_start), highest_start);
}

void check_quorum_start(std::span<const LogSource> sources, std::uint64_t next_index) {
  std::optional<LogSource::Failure> trimming_failure;
  bool has_unreachable_source = false;
  for (const LogSource& source : sources) {
    if (source.get_stream().get_next_index() != next_index) continue;
    if (auto failure = source.get_failure(); failure && failure->first_index) {
      trimming_failure = std::move(failure);
    } else if (!source.is_connected() && source.get_channel().get_connect_failure()) {
      has_unreachable_source = true;
    }
  }
  if (trimming_failure && has_unreachable_source) throw_failure(*trimming_failure);
}

}  // namespace slotlog::client
