#include "simulation/model/network.h"

#include "protocol/client_messages.h"
#include "simulation/model/message_format.h"

namespace slotlog::simulation {
namespace {

bool is_detach(const Envelope& envelope) {
  return envelope.source.role == Role::kClient && !envelope.bytes.empty() &&
         envelope.bytes.front() ==
             protocol::kMessageType<protocol::ClientRequest, protocol::Detach>;
}

}  // namespace

void Network::add_receiver(Address address, Receiver receiver) {
  receivers_[address] = std::move(receiver);
}

void Network::send_message(Address source, Address destination, ByteSpan message,
                           std::optional<protocol::LaneId> lane) {
  transmit_message({source, destination, {message.begin(), message.end()}, lane});
  const Address twin{Role::kTwin, destination.index};
  if (destination.role == Role::kReplica && receivers_.contains(twin)) {
    transmit_message({source, twin, {message.begin(), message.end()}, lane});
  }
}

void Network::transmit_message(Envelope envelope) {
  Link& link = get_link(envelope.source, envelope.destination);
  const bool is_closed =
      envelope.lane &&
      (link.are_lane_links_closed || are_lane_links_closed(envelope.destination, envelope.source));
  if (link.blocks > 0 || is_closed || random_->draw_chance(conditions_.loss_percent) ||
      (filter_ && !filter_(envelope))) {
    trace_message(envelope, "-x");
    return;
  }
  const MonotonicTime now = scheduler_->get_time();
  envelope.queue_delay = queue_message(envelope, link);
  const Duration delay = envelope.queue_delay + link.extra_delay +
                         random_->draw_duration(conditions_.min_delay, conditions_.max_delay);
  const auto draw_reorder_delay = [&] {
    const Duration total_delay = delay + random_->draw_duration({}, conditions_.max_reorder_delay);
    if (is_detach(envelope)) late_detach_time_ = std::max(late_detach_time_, now + total_delay);
    return total_delay;
  };
  if (random_->draw_chance(conditions_.duplicate_percent)) {
    schedule_delivery(draw_reorder_delay(), envelope);
  }
  if (random_->draw_chance(conditions_.reorder_percent)) {
    schedule_delivery(draw_reorder_delay(), envelope);
  } else {
    link.last_arrival_time = std::max(link.last_arrival_time, now + delay);
    schedule_delivery(link.last_arrival_time - now, std::move(envelope));
  }
}

Duration Network::queue_message(const Envelope& envelope, Link& link) {
  if (link.byte_time != Duration{}) {
    link.last_departure_time = std::max(link.last_departure_time, scheduler_->get_time()) +
                               link.byte_time * std::ssize(envelope.bytes);
    return link.last_departure_time - scheduler_->get_time();
  }
  if (byte_time_ == Duration{} || !envelope.source.is_replica() ||
      !envelope.destination.is_replica()) {
    return {};
  }
  MonotonicTime& end_time = queue_end_times_[envelope.source];
  end_time = std::max(end_time, scheduler_->get_time()) + byte_time_ * std::ssize(envelope.bytes);
  link.last_departure_time = end_time;
  return end_time - scheduler_->get_time();
}

void Network::schedule_delivery(Duration delay, Envelope envelope) {
  scheduler_->schedule_event(delay, [this, envelope = std::move(envelope)]() mutable {
    deliver_message(std::move(envelope));
  });
}

void Network::deliver_message(Envelope envelope) {
  trace_message(envelope, "->");
  get_link(envelope.source, envelope.destination).queue_delay = envelope.queue_delay;
  const Receiver& receiver = receivers_.at(envelope.destination);
  receiver(std::move(envelope));
}

void Network::unblock_link(Address source, Address destination) {
  int& blocks = get_link(source, destination).blocks;
  blocks = std::max(blocks - 1, 0);
}

void Network::set_extra_delay(Address source, Address destination, Duration delay) {
  get_link(source, destination).extra_delay = delay;
}

void Network::heal_links() {
  for (auto& [endpoints, link] : links_) link = {.last_arrival_time = link.last_arrival_time};
  filter_ = nullptr;
}

void Network::trace_message(const Envelope& envelope, std::string_view arrow) const {
  if (!trace_->is_enabled()) return;
  const std::string lane = envelope.lane ? fmt::format(" lane {}", get_value(*envelope.lane)) : "";
  trace_->print_line("{} {} {}{} {}", format_address(envelope.source), arrow,
                     format_address(envelope.destination), lane,
                     format_message(envelope.source, envelope.destination, envelope.bytes));
}

}  // namespace slotlog::simulation
