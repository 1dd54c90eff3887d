#pragma once

#include "slotlog/client.h"
#include "slotlog/routing_map.h"

namespace slotlog {

// `sequence` and `index` count within `partition`.
struct MarketOutcome : Outcome {
  std::uint32_t partition = 0;
};

// Submits each order to the partition of its routing key. It has a Client for each partition of the
// market in ClientOptions::cluster_directory, and fetches the RoutingMap from the replicas, again
// after each close. A partition that is down delays no other. The methods without a comment are
// those of Client, applied to every partition.
class MarketClient {
 public:
  // Throws InputError for a missing or invalid cluster.toml.
  explicit MarketClient(const ClientOptions& options);
  MarketClient(MarketClient&&) noexcept;
  MarketClient& operator=(MarketClient&&) noexcept;
  ~MarketClient();

  // Opens a session in each partition. All have the returned handle.
  SessionHandle open_session(const SessionOptions& options);
  void close_session(SessionHandle session);
  void abort_session(SessionHandle session);
  // Throws InputError unless the session has ended in every partition.
  void release_session(SessionHandle session);

  // Returns kBackPressure while it lacks the map of the partition's trading day, and kUnavailable
  // for a partition that the directory lacks. An order that is in flight at a close can reach its
  // key's former partition, whose engines reject it.
  [[nodiscard]] SubmitStatus submit(SessionHandle session, std::string_view routing_key,
                                    std::span<const std::byte> payload,
                                    std::uint64_t user_data = 0);
  void flush();
  std::size_t poll();
  // A new map also ends it.
  std::size_t wait(std::chrono::nanoseconds timeout);
  void wake();
  void watch_descriptor(int descriptor);
  // In submission order within each session and partition.
  [[nodiscard]] std::span<const MarketOutcome> get_outcomes() const;

  // Nothing until the first map has arrived, which needs a session. Only poll() and wait() change
  // the result.
  [[nodiscard]] std::optional<std::uint32_t> find_partition(std::string_view routing_key) const;
  // Why the session accepts no orders with this key now. Empty if it does.
  [[nodiscard]] std::string explain_refusal(SessionHandle session,
                                            std::string_view routing_key) const;
  [[nodiscard]] std::uint32_t get_partition_count() const;
  // For a session's status, identity and history there. Throws InputError unless `partition` is
  // below get_partition_count().
  [[nodiscard]] const Client& get_client(std::uint32_t partition) const;

 private:
  class Implementation;
  detail::ProcessOwned<Implementation> implementation_;
};

}  // namespace slotlog
