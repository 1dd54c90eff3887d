#pragma once

#include <map>
#include <optional>

#include "adversary/behaviors/random.h"
#include "protocol/codec.h"
#include "simulation/model/address.h"
#include "simulation/model/trace.h"

namespace slotlog::simulation {

using adversary::Random;

struct Envelope {
  Address source;
  Address destination;
  ByteVector bytes;
  // Set on the link between two lanes.
  std::optional<protocol::LaneId> lane;
  Duration queue_delay{};
};

struct LinkConditions {
  Duration min_delay = std::chrono::microseconds(5);
  Duration max_delay = std::chrono::microseconds(20);
  std::uint64_t loss_percent = 0;
  // These messages, and every duplicate, take up to `max_reorder_delay` longer, and others pass
  // them. A link delivers the rest in order.
  std::uint64_t reorder_percent = 0;
  std::uint64_t duplicate_percent = 0;
  Duration max_reorder_delay{};
};

// Authenticated links between all processes. A message can outlive its sender and its receiver, and
// then reaches the receiver's next incarnation.
class Network {
 public:
  using Receiver = std::function<void(Envelope)>;
  // Returns whether the message is sent on.
  using Filter = std::function<bool(const Envelope&)>;

  Network(Scheduler& scheduler, Random& random, const Trace& trace)
      : scheduler_(&scheduler), random_(&random), trace_(&trace) {}

  void add_receiver(Address address, Receiver receiver);
  // A message to a replica also goes to its twin.
  void send_message(Address source, Address destination, ByteSpan message,
                    std::optional<protocol::LaneId> lane = {});
  // Delivers a message that a filter held back or copied, whatever the state of its link.
  void deliver_message(Envelope envelope);

  void set_conditions(const LinkConditions& conditions) { conditions_ = conditions; }
  // One direction. Blocks nest.
  void block_link(Address source, Address destination) { ++get_link(source, destination).blocks; }
  void unblock_link(Address source, Address destination);
  // Drops the messages between the lanes of two replicas. Only `source` knows of it.
  void close_lane_links(Address source, Address destination) {
    get_link(source, destination).are_lane_links_closed = true;
  }
  [[nodiscard]] bool are_lane_links_closed(Address source, Address destination) {
    return get_link(source, destination).are_lane_links_closed;
  }
  void set_extra_delay(Address source, Address destination, Duration delay);
  // Queues what each replica sends to its peers, and transmits one byte per `byte_time`.
  void limit_replica_bandwidth(Duration byte_time) { byte_time_ = byte_time; }
  // The same for one direction of one link, which has a queue of its own.
  void limit_link_bandwidth(Address source, Address destination, Duration byte_time) {
    get_link(source, destination).byte_time = byte_time;
  }
  [[nodiscard]] MonotonicTime get_last_departure_time(Address source, Address destination) {
    return get_link(source, destination).last_departure_time;
  }
  [[nodiscard]] bool has_send_backlog(Address source, Address destination) {
    return get_last_departure_time(source, destination) > scheduler_->get_time();
  }
  // How long the latest delivered message waited for the bandwidth of its link.
  [[nodiscard]] Duration get_queue_delay(Address source, Address destination) {
    return get_link(source, destination).queue_delay;
  }
  // The latest arrival of a duplicated or reordered Detach, which can detach a later session.
  [[nodiscard]] MonotonicTime get_late_detach_time() const { return late_detach_time_; }
  void set_filter(Filter filter) { filter_ = std::move(filter); }
  // Removes every block, extra delay and filter.
  void heal_links();

 private:
  struct Link {
    int blocks = 0;
    bool are_lane_links_closed = false;
    Duration extra_delay{};
    Duration byte_time{};
    Duration queue_delay{};
    MonotonicTime last_departure_time;
    MonotonicTime last_arrival_time;
  };

  Link& get_link(Address source, Address destination) { return links_[{source, destination}]; }
  void transmit_message(Envelope envelope);
  // Returns how long the message waits for the limited bandwidth.
  Duration queue_message(const Envelope& envelope, Link& link);
  void schedule_delivery(Duration delay, Envelope envelope);
  void trace_message(const Envelope& envelope, std::string_view arrow) const;

  Scheduler* scheduler_;
  Random* random_;
  const Trace* trace_;
  LinkConditions conditions_;
  std::map<Address, Receiver> receivers_;
  std::map<std::pair<Address, Address>, Link> links_;
  Filter filter_;
  MonotonicTime late_detach_time_;
  Duration byte_time_{};
  std::map<Address, MonotonicTime> queue_end_times_;
};

}  // namespace slotlog::simulation
