#pragma once

#include "replica/ingress/request_handler.h"

namespace slotlog::replica {

// Reads one lane's firm links: it sweeps their rings for requests, and writes periodic Liveness
// messages to them.
class Ingress {
 public:
  // The references must outlive this object.
  Ingress(protocol::LaneId lane_id, consensus::Lane& lane, Channels& channels,
          ConnectionTable& connections, FirmLimits& limits, CreditController& credits,
          LatencySampler& latency_sampler, SharedStatus& shared_status);

  // Reads the next few links that have input. Returns a work count, 0 only if no link has any.
  std::size_t read_requests(MonotonicTime now);
  // Reads these links out of turn, and ignores those that have ended. Returns the same.
  std::size_t read_connections(std::span<const ConnectionId> ids, MonotonicTime now);
  // The work that no order waits for. Returns a work count.
  std::size_t maintain_links(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return std::min(retry_time_, maintenance_time_);
  }

 private:
  std::size_t adopt_links();
  void find_ready_links();
  void skip_links_over_share();
  void prefetch_ready_link(std::size_t index) const;
  std::size_t read_connection(Connection& connection);
  void continue_liveness_round();
  void visit_due_connections();
  [[nodiscard]] bool is_draining(Connection& connection) const;
  void visit_connection(std::size_t position);
  void send_report(Connection& connection);

  LaneChannel* channel_;
  SharedStatus* shared_status_;
  ConnectionTable* connections_;
  FirmLimits* limits_;
  CreditController* credits_;
  RequestHandler handler_;
  ring::ReadBuffer read_buffer_{protocol::kMaxClientMessageSize};

  MonotonicTime now_{};
  // When a link that has input can be read, and when maintain_links() is due.
  MonotonicTime retry_time_ = MonotonicTime::max();
  MonotonicTime maintenance_time_{};
  // The positions of the links that the last sweep found input on, and how many have been read.
  std::vector<std::size_t> ready_positions_;
  std::size_t read_count_ = 0;

  // A liveness round visits every connection, a few in each pass, from the last to the first.
  protocol::Liveness published_liveness_;
  protocol::Liveness reported_liveness_;
  // The flags and the leader of `reported_liveness_`, and whether the previous round had others.
  protocol::Liveness reported_state_;
  bool is_new_state_ = false;
  MonotonicTime next_round_time_{};
  std::size_t unvisited_count_ = 0;
};

}  // namespace slotlog::replica
