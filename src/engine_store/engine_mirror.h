#pragma once

#include <list>
#include <set>

#include "engine_store/segment_fetch.h"

namespace slotlog::engine {

// Makes an EngineStore hold all that its certified snapshots name: their files, the chain of output
// and the imported output. A wiped engine, a repair and a standby all use it. Its methods block on
// the disk, and can be repeated after a std::system_error.
//
// A caller's pass is ObjectClient::poll_sources(), optionally expect_snapshot(), poll_mirror(), and
// then at intervals the store's trim functions and save_manifest().
class EngineMirror {
 public:
  // The references must outlive this object.
  EngineMirror(EngineStore& store, ObjectClient& client) : store_(&store), client_(&client) {}

  // Has the newest obtainable snapshot of `ledger` fetched, unless the store has or awaits a
  // certified one, from `min_index` on.
  void expect_snapshot(const protocol::EngineLedger& ledger, std::uint64_t min_index);
  // Returns a work count. `ledger` must be of the store's cluster generation.
  std::size_t poll_mirror(const protocol::EngineLedger& ledger, MonotonicTime now);
  // As of the latest poll. It ignores the segments that no source has any more.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // The same, but it also ignores what the reachable sources have failed to supply for 10 s, so
  // that a dead one delays nothing for longer.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }
  // The first index of the newest incomplete segment that the sources have failed to supply.
  [[nodiscard]] std::optional<std::uint64_t> find_unobtainable_index() const;
  // Whether the latest download of this index has failed or is overdue.
  [[nodiscard]] bool is_index_unavailable(const ObjectDigest& digest) const;
  // Whether all sources but one have declined a part of this incomplete segment, and its fetch has
  // failed or is overdue.
  [[nodiscard]] bool is_segment_declined(std::uint64_t first_index, MonotonicTime now) const;
  [[nodiscard]] ObjectClient& get_client() const { return *client_; }
  [[nodiscard]] std::uint64_t get_fetched_snapshot_count() const { return snapshot_count_; }
  // Rises whenever output may have become readable.
  [[nodiscard]] std::uint64_t get_fetched_segment_count() const { return segment_count_; }

  // Null until the list is stored, for which it must be called repeatedly. Empty for no digest and
  // for a list that no source has. The result is valid until remove_lists_except().
  [[nodiscard]] const SegmentList* poll_list(const ObjectDigest& digest);
  [[nodiscard]] ObjectDigest store_list(const SegmentList& list);
  void remove_lists_except(const std::set<crypto::Digest>& digests);

 private:
  struct Attempt {
    Attempt(const EngineStore& store, const SegmentIndex& index, ObjectClient& client,
            MonotonicTime now)
        : fetch(store.get_directory(), index, client),
          start_time(now),
          has_all_sources(client.are_all_reachable()) {}

    [[nodiscard]] bool is_overdue(MonotonicTime now) const {
      return fetch.has_single_source() && now >= start_time + kSingleSourceTimeout;
    }

    SegmentFetch fetch;
    MonotonicTime start_time;
    // They were reachable at that time.
    bool has_all_sources;
  };

  struct Failure {
    MonotonicTime retry_time;
    bool has_single_source = false;
  };

  // These four return whether their part is complete.
  bool fetch_snapshots();
  bool expect_imported_output(const protocol::EngineLedger& ledger);
  bool fetch_indexes(bool should_reread);
  bool select_segment(MonotonicTime now);
  [[nodiscard]] bool have_all_attempts_failed() const;
  void join_segments(const SegmentName& name);
  void plan_segments(const protocol::EngineLedger& ledger);
  [[nodiscard]] const Attempt* find_attempt(std::uint64_t first_index) const;
  void record_failure(const Attempt& attempt, MonotonicTime now);
  std::size_t advance_attempts(MonotonicTime now);
  // Adds to `work_count`, and returns whether the attempt has ended.
  bool advance_attempt(Attempt& attempt, MonotonicTime now, std::size_t& work_count);

  EngineStore* store_;
  ObjectClient* client_;
  bool is_complete_ = false;
  bool is_exhausted_ = false;
  // When an attempt last had a prospect of success.
  MonotonicTime attempt_time_ = MonotonicTime::clock::now();
  std::uint64_t snapshot_count_ = 0;
  std::uint64_t segment_count_ = 0;
  // The incomplete snapshots whose files have been looked for in the directory.
  std::set<crypto::Digest> checked_snapshots_;
  // When to look again for the snapshots and indexes that the directory did not supply.
  MonotonicTime reread_time_{};
  // The index at which the chain continues below the retained output.
  ObjectDigest trimmed_index_;
  std::map<crypto::Digest, SegmentList> lists_;
  // The store's version and the imported output that plan_segments() has seen.
  std::uint64_t planned_version_ = 0;
  ObjectDigest planned_import_;
  // Both are newest first.
  std::vector<ObjectDigest> missing_indexes_;
  std::vector<std::shared_ptr<const SegmentIndex>> incomplete_segments_;
  // Of the segments whose latest fetch failed, by first index.
  std::map<std::uint64_t, Failure> failures_;
  // A second one runs beside one that is overdue.
  std::list<Attempt> attempts_;
  // Doubles when an overdue snapshot is abandoned, because its only source may be correct.
  Backoff snapshot_timeout_{kSingleSourceTimeout, std::chrono::hours(24)};
};

}  // namespace slotlog::engine
