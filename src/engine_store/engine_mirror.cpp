#include "engine_store/engine_mirror.h"

#include <fmt/format.h>

#include <boost/range/adaptor/reversed.hpp>

#include "base/whole_file.h"
#include "engine_store/replica_reserve.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr std::size_t kMaxIndexDownloadCount = 16;
constexpr std::size_t kMaxAttemptCount = 2;
// A faulty engine chooses the size of its own list. This holds 130,000 segments.
constexpr std::uint64_t kMaxListBytes = 8 * kMebibyte;
// Covers the restart of a peer.
constexpr Duration kExhaustionTimeout = std::chrono::seconds(10);
constexpr Duration kRereadInterval = std::chrono::seconds(5);
constexpr Duration kMinRetryDelay = std::chrono::seconds(1);
// Failed fetches, which read their whole segment, get the inverse of this as their share of time.
constexpr int kRetryDelayFactor = 4;

}  // namespace

void EngineMirror::expect_snapshot(const EngineLedger& ledger, std::uint64_t min_index) {
  const auto is_overdue = [this](const EngineDigest& digest) {
    return client_->is_overdue(FileKind::kSnapshot, digest.snapshot, snapshot_timeout_.get_delay());
  };
  const auto is_unavailable = [&](const EngineDigest& digest) {
    return client_->has_failed(FileKind::kSnapshot, digest.snapshot) || is_overdue(digest);
  };
  std::optional<EngineDigest> failed;
  for (const StoredSnapshot& snapshot : store_->get_manifest().snapshots) {
    if (!snapshot.is_certified() || snapshot.get_index() < min_index) continue;
    if (snapshot.is_complete || !is_unavailable(snapshot.digest)) return;
    failed = snapshot.digest;
  }
  for (const EngineCertificate& certificate : ledger.certificates) {
    if (certificate.log_index == LogIndex{} || get_value(certificate.digest.index) < min_index ||
        is_unavailable(certificate.digest)) {
      continue;
    }
    if (failed && get_value(failed->index) > store_->get_manifest().certified_index) {
      store_->remove_snapshot(get_value(failed->index));
      if (is_overdue(*failed)) snapshot_timeout_.double_delay();
    }
    return store_->expect_snapshot(certificate);
  }
}

std::size_t EngineMirror::poll_mirror(const EngineLedger& ledger, MonotonicTime now) {
  const std::uint64_t version = store_->get_version();
  is_complete_ = is_exhausted_ = false;
  // A read error may end, and all peers may have had it too.
  const bool should_reread = now >= reread_time_;
  if (should_reread) {
    reread_time_ = now + kRereadInterval;
    checked_snapshots_.clear();
  }
  // A failure leaves it false.
  bool is_complete = fetch_snapshots();
  bool has_indexes = expect_imported_output(ledger);
  const bool has_snapshots_and_list = is_complete && has_indexes;
  if (planned_version_ != store_->get_version()) plan_segments(ledger);
  has_indexes &= fetch_indexes(should_reread);
  store_->get_output().set_awaits_index(!has_indexes);
  is_complete &= select_segment(now) && has_indexes;
  const std::size_t work_count = advance_attempts(now) + (store_->get_version() - version);
  client_->send_requests();
  is_complete_ = is_complete && version == store_->get_version();
  if (!has_snapshots_and_list || version != store_->get_version() || !have_all_attempts_failed()) {
    attempt_time_ = now;
  }
  is_exhausted_ = is_complete_ || now >= attempt_time_ + kExhaustionTimeout;
  return work_count;
}

bool EngineMirror::have_all_attempts_failed() const {
  return client_->has_reachable_source() &&
         std::ranges::all_of(missing_indexes_,
                             [this](const ObjectDigest& index) {
                               return client_->has_latest_attempt_failed(FileKind::kIndex, index);
                             }) &&
         std::ranges::all_of(incomplete_segments_, [this](const auto& index) {
           return failures_.contains(index->name.first_index);
         });
}

std::optional<std::uint64_t> EngineMirror::find_unobtainable_index() const {
  for (const auto& [name, is_complete] :
       boost::adaptors::reverse(store_->get_manifest().segments)) {
    if (!is_complete && (failures_.contains(name.first_index) ||
                         client_->is_absent(FileKind::kIndex, name.index))) {
      return name.first_index;
    }
  }
  return std::nullopt;
}

bool EngineMirror::is_index_unavailable(const ObjectDigest& digest) const {
  return client_->has_latest_attempt_failed(FileKind::kIndex, digest) ||
         client_->is_overdue(FileKind::kIndex, digest);
}

bool EngineMirror::is_segment_declined(std::uint64_t first_index, MonotonicTime now) const {
  const Attempt* attempt = find_attempt(first_index);
  const auto failure = failures_.find(first_index);
  return (attempt != nullptr && attempt->is_overdue(now)) ||
         (failure != failures_.end() && failure->second.has_single_source);
}

// Only the newest one counts, because the peers may have deleted the others.
bool EngineMirror::fetch_snapshots() {
  bool is_complete = true;
  // A copy, because completing one changes the list.
  for (const StoredSnapshot& snapshot : std::vector(store_->get_manifest().snapshots)) {
    if (!snapshot.is_certified()) continue;
    is_complete = snapshot.is_complete;
    if (is_complete) continue;
    const ObjectDigest& object = snapshot.digest.snapshot;
    check_reserve_for_snapshot(store_->get_directory(), store_->get_disk_reserve_bytes(),
                               object.size);
    std::optional<ByteVector> bytes;
    if (checked_snapshots_.insert(object.digest).second) {
      bytes = read_snapshot(store_->get_directory(), snapshot.digest);
    }
    if (!bytes) {
      bytes = client_->poll_object(FileKind::kSnapshot, object, snapshot.get_index());
      if (!bytes) continue;
      snapshot_timeout_.reset_delay();
      ++snapshot_count_;
    }
    checked_snapshots_.clear();
    // It replaces the uncertified segments by those of its chain.
    store_->get_output().set_awaits_index(true);
    store_->complete_snapshot(snapshot.get_index(), *bytes);
    store_->save_manifest();
    planned_import_ = {};
  }
  return is_complete;
}

bool EngineMirror::fetch_indexes(bool should_reread) {
  bool is_complete = true;
  std::size_t download_count = 0;
  for (const ObjectDigest& digest : missing_indexes_) {
    std::optional<SegmentIndex> index;
    if (should_reread || !client_->is_absent(FileKind::kIndex, digest))
      index = store_->find_index_file(digest);
    if (!index) {
      const std::optional<ByteVector> bytes = client_->poll_object(FileKind::kIndex, digest);
      if (bytes) index = decode_segment_index(*bytes);
    }
    if (index) {
      store_->add_index(*index);
      if (!store_->get_output().find_index(digest.digest)) trimmed_index_ = digest;
      planned_version_ = 0;
    }
    is_complete &= client_->is_absent(FileKind::kIndex, digest);
    if (!is_index_unavailable(digest) && ++download_count == kMaxIndexDownloadCount) break;
  }
  return is_complete;
}

// A listed segment that crosses a boundary has other output too, so its engine first splits it.
bool EngineMirror::expect_imported_output(const EngineLedger& ledger) {
  if (ledger.imported_output == planned_import_) return true;
  const SegmentList* list = poll_list(ledger.imported_output);
  if (list == nullptr) return false;
  bool is_listed = true;
  for (const SegmentName& name : *list) {
    const std::span<const StoredSegment> held =
        store_->find_segments(name.first_index, name.last_index);
    if (name.last_index > store_->get_manifest().certified_index ||
        std::ranges::any_of(held, [&](const StoredSegment& segment) {
          return (segment.name.first_index < name.first_index ||
                  segment.name.last_index > name.last_index) &&
                 store_->get_output().find_index(segment.name.first_index);
        })) {
      is_listed = false;
    } else {
      join_segments(name);
      store_->keep_surplus_output(name);
      store_->expect_segment(name);
    }
  }
  if (is_listed && !list->empty()) planned_import_ = ledger.imported_output;
  return is_listed;
}

// Engines can agree on a segment that both of its holders have split since they logged it.
void EngineMirror::join_segments(const SegmentName& name) {
  std::vector<WrittenSegment> pieces;
  for (const auto& [held, is_complete] : store_->find_segments(name.first_index, name.last_index)) {
    if (held.first_index == name.first_index && held.last_index == name.last_index) return;
    const auto index = store_->get_output().find_index(held.first_index);
    if (!index || !is_complete) continue;
    pieces.push_back(
        {*index, get_file_path(store_->get_directory(), FileKind::kOutput, held.first_index)});
  }
  if (pieces.empty()) return;
  const WrittenSegment joined =
      rewrite_imported_segments(store_->get_directory(), name.first_index, name.last_index, pieces);
  if (joined.index.name == name) {
    store_->add_segments({&joined, 1});
  } else {
    std::filesystem::remove(joined.path);
  }
}

void EngineMirror::plan_segments(const EngineLedger& ledger) {
  const Manifest& manifest = store_->get_manifest();
  const StoredSnapshot snapshot = store_->get_certified_snapshot();
  const std::uint64_t start_index =
      std::max(manifest.trimmed_index, get_value(ledger.import_index));
  planned_version_ = store_->get_version();
  missing_indexes_.clear();
  incomplete_segments_.clear();
  // What the chain says about the next older segment, if it is known and needed.
  ObjectDigest expected_index = snapshot.digest.output;
  const auto add_missing_index = [this](const ObjectDigest& digest) {
    if (digest != ObjectDigest{} && digest != trimmed_index_) missing_indexes_.push_back(digest);
  };
  for (const auto& [name, is_complete] : boost::adaptors::reverse(manifest.segments)) {
    const auto index = store_->get_output().find_index(name.first_index);
    if (!index) missing_indexes_.push_back(name.index);
    if (index && !is_complete) incomplete_segments_.push_back(index);
    if (name.last_index > snapshot.get_index()) continue;
    if (name.index != expected_index) add_missing_index(expected_index);
    expected_index = index && name.first_index - 1 > start_index ? index->previous : ObjectDigest{};
  }
  add_missing_index(expected_index);
  std::erase_if(failures_, [&](const auto& entry) {
    const StoredSegment* segment = store_->find_segment(entry.first);
    return segment == nullptr || segment->is_complete;
  });
}

const EngineMirror::Attempt* EngineMirror::find_attempt(std::uint64_t first_index) const {
  const auto found = std::ranges::find(attempts_, first_index, [](const Attempt& attempt) {
    return attempt.fetch.get_name().first_index;
  });
  return found == attempts_.end() ? nullptr : &*found;
}

// A segment without a failure goes first, so that a liar cannot fill the time with repeats. The
// first overdue attempt is never abandoned, because its only source may be correct.
bool EngineMirror::select_segment(MonotonicTime now) {
  bool is_complete = true;
  bool is_searching = std::ranges::all_of(
      attempts_, [now](const Attempt& attempt) { return attempt.is_overdue(now); });
  const SegmentIndex* next = nullptr;
  for (const std::shared_ptr<const SegmentIndex>& index : incomplete_segments_) {
    const auto failure = failures_.find(index->name.first_index);
    const bool has_failed = failure != failures_.end();
    // The answer shows whether a source still has the segment.
    if (has_failed) static_cast<void>(client_->poll_object(FileKind::kIndex, index->name.index));
    is_complete &= client_->is_absent(FileKind::kIndex, index->name.index);
    if (is_searching && find_attempt(index->name.first_index) == nullptr &&
        (!has_failed || (next == nullptr && now >= failure->second.retry_time))) {
      next = index.get();
      is_searching = has_failed;
    }
    if (!is_searching && !is_complete) break;
  }
  if (next == nullptr) return is_complete;
  if (attempts_.size() == kMaxAttemptCount) {
    record_failure(attempts_.back(), now);
    attempts_.pop_back();
  }
  attempts_.emplace_back(*store_, *next, *client_, now);
  return is_complete;
}

void EngineMirror::record_failure(const Attempt& attempt, MonotonicTime now) {
  failures_[attempt.fetch.get_name().first_index] = {
      now + std::max(kMinRetryDelay, kRetryDelayFactor * (now - attempt.start_time)),
      attempt.fetch.has_single_source()};
  if (attempt.fetch.has_written()) ++segment_count_;
}

std::size_t EngineMirror::advance_attempts(MonotonicTime now) try {
  std::size_t work_count = 0;
  for (auto attempt = attempts_.begin(); attempt != attempts_.end();) {
    const bool has_ended = advance_attempt(*attempt, now, work_count);
    attempt = has_ended ? attempts_.erase(attempt) : std::next(attempt);
    work_count += has_ended ? 1 : 0;
  }
  return work_count;
} catch (const std::system_error&) {
  attempts_.clear();
  throw;
}

bool EngineMirror::advance_attempt(Attempt& attempt, MonotonicTime now, std::size_t& work_count) {
  const SegmentName name = attempt.fetch.get_name();
  const StoredSegment* listed = store_->find_segment(name.first_index);
  if (listed == nullptr || listed->name != name || listed->is_complete) return true;
  check_replica_reserve(store_->get_directory(), store_->get_disk_reserve_bytes());
  work_count += attempt.fetch.poll_fetch();
  if (!attempt.fetch.has_ended()) return false;
  const std::optional<Extent>& extent = attempt.fetch.get_missing_extent();
  if (!extent) {
    store_->set_segment_complete(name.first_index, true);
    ++segment_count_;
    return true;
  }
  if (!failures_.contains(name.first_index)) {
    store_->report_event(fmt::format(
        "cannot read messages {} to {} of {} from {}, and no peer has supplied them",
        extent->first_sequence, extent->end_sequence - 1, describe_output(extent->output_id),
        get_file_path(store_->get_directory(), FileKind::kOutput, name.first_index).string()));
  }
  if (attempt.has_all_sources && client_->are_all_reachable()) {
    store_->get_output().set_state(name.first_index, StoredOutput::State::kLost);
  }
  record_failure(attempt, now);
  return true;
}

const SegmentList* EngineMirror::poll_list(const ObjectDigest& digest) {
  static const SegmentList kEmptyList;
  if (digest.size == 0 || digest.size > kMaxListBytes) return &kEmptyList;
  if (const auto list = lists_.find(digest.digest); list != lists_.end()) return &list->second;
  const std::filesystem::path path = get_list_path(store_->get_directory(), digest.digest);
  std::optional<ByteVector> bytes = read_object(path, 0, digest);
  if (!bytes) {
    bytes = client_->poll_object(FileKind::kList, digest);
    if (!bytes) return client_->is_absent(FileKind::kList, digest) ? &kEmptyList : nullptr;
    replace_file_durably(path, *bytes);
  }
  return &(lists_[digest.digest] = decode_segment_list(*bytes));
}

ObjectDigest EngineMirror::store_list(const SegmentList& list) {
  const ByteVector bytes = encode_segment_list(list);
  const ObjectDigest digest = compute_object_digest(bytes);
  if (!lists_.contains(digest.digest)) {
    replace_file_durably(get_list_path(store_->get_directory(), digest.digest), bytes);
    lists_[digest.digest] = list;
  }
  return digest;
}

void EngineMirror::remove_lists_except(const std::set<crypto::Digest>& digests) {
  std::erase_if(lists_, [&](const auto& entry) {
    if (digests.contains(entry.first)) return false;
    std::filesystem::remove(get_list_path(store_->get_directory(), entry.first));
    return true;
  });
}

}  // namespace slotlog::engine
