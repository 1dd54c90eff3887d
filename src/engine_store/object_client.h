#pragma once

#include <map>

#include "client/replica_channel.h"
#include "engine_store/engine_store.h"
#include "fetch/fetcher.h"

namespace slotlog::engine {

// A download that all sources but one have declined stops delaying others after this time.
inline constexpr Duration kSingleSourceTimeout = std::chrono::seconds(10);

// Fetches objects by digest from engines' ObjectServers, and keeps their latest marks.
class ObjectClient {
 public:
  struct Source {
    protocol::ReplicaId engine{};
    client::ReplicaChannel channel;
    std::vector<protocol::OutputMark> marks;
    MonotonicTime heartbeat_time = MonotonicTime::min();
  };

  using GetRefusalCounters = std::function<ring::RefusalCounters&(const link::PeerIdentity&)>;

  // It dials each engine but its own with `credentials`, which are those of an engine or a
  // subscriber after config::redirect_to_engines(). `poller` must outlive this object.
  ObjectClient(const config::ClusterConfig& config, const link::Credentials& credentials,
               link::Poller& poller, ReportEvent report_event,
               GetRefusalCounters get_counters = {});
  ObjectClient(ObjectClient&&) = delete;

  // Returns a work count. It cancels the objects for which poll_object() is no longer called.
  std::size_t poll_sources(MonotonicTime now);
  // Sends the requests of new downloads.
  void send_requests();
  [[nodiscard]] std::span<Source> get_sources() { return sources_; }
  [[nodiscard]] bool is_reachable(const Source& source) const;
  [[nodiscard]] bool has_reachable_source() const { return get_reachable_sources() != 0; }
  [[nodiscard]] bool are_all_reachable() const;
  [[nodiscard]] bool is_idle() const { return objects_.empty() && fetcher_.is_idle(); }

  // The caller polls the result's outcome.
  [[nodiscard]] std::shared_ptr<fetch::DigestDownload> start_download(const fetch::ObjectName& name,
                                                                      std::uint64_t size);
  // Repeats the download, with delays, for as long as it is called. Returns verified bytes. `index`
  // is that of a snapshot.
  [[nodiscard]] std::optional<ByteVector> poll_object(FileKind kind, const ObjectDigest& digest,
                                                      std::uint64_t index = 0);
  // These describe the latest attempt of poll_object(). This one is true for a second.
  [[nodiscard]] bool has_failed(FileKind kind, const ObjectDigest& digest) const;
  // The same, but also while the next attempt runs.
  [[nodiscard]] bool has_latest_attempt_failed(FileKind kind, const ObjectDigest& digest) const;
  // All sources were reachable, and lacked it.
  [[nodiscard]] bool is_absent(FileKind kind, const ObjectDigest& digest) const;
  // It has run for `timeout`, and all sources but one have declined it.
  [[nodiscard]] bool is_overdue(FileKind kind, const ObjectDigest& digest,
                                Duration timeout = kSingleSourceTimeout) const;

 private:
  // A faulty engine can name another object's digest as its list, with any size.
  using ObjectKey = std::tuple<FileKind, crypto::Digest, std::uint64_t>;

  struct Object {
    std::shared_ptr<fetch::DigestDownload> download;
    MonotonicTime start_time{};
    MonotonicTime poll_time{};
    MonotonicTime retry_time{};
    bool has_all_sources = false;
    bool has_failed = false;
    bool is_lacking = false;
    bool is_absent = false;
  };

  // An initial Object if it is not being polled.
  [[nodiscard]] const Object& get_object(FileKind kind, const ObjectDigest& digest) const;
  [[nodiscard]] fetch::SourceSet get_reachable_sources() const;
  std::vector<fetch::Source> create_senders();
  std::size_t read_messages(std::size_t number);

  ReportEvent report_event_;
  GetRefusalCounters get_counters_;
  std::vector<Source> sources_;
  MonotonicTime now_ = MonotonicTime::clock::now();
  fetch::Fetcher fetcher_;
  std::map<ObjectKey, Object> objects_;
  ByteVector send_buffer_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
};

}  // namespace slotlog::engine
