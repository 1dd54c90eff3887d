#include "gateway_load.h"

#include <array>

#include "base/errors.h"

namespace slotlog::bench {
namespace {

using Clock = MonotonicTime::clock;

constexpr Duration kAnswerTimeout = std::chrono::seconds(10);

struct Payload {
  std::uint64_t number = 0;
  Duration offset{};
  std::array<std::byte, 48> padding{};
};

}  // namespace

GatewayLoad::GatewayLoad(std::filesystem::path cluster_directory, std::uint16_t port,
                         std::vector<std::uint32_t> firm_ids)
    : cluster_directory_(std::move(cluster_directory)),
      port_(port),
      firm_ids_(std::move(firm_ids)),
      arrivals_(firm_ids_.size()) {}

void GatewayLoad::log_in_firms() {
  for (const std::uint32_t id : firm_ids_) {
    sending_indexes_.push_back(firms_.size());
    Firm& firm = firms_.emplace_back(cluster_directory_, id, port_);
    if (!epoll_.add_descriptor(firm.client.get_socket(), EPOLLIN, &firm)) {
      throw_system_error("adding a connection to an epoll set");
    }
    input_time_ = Clock::now();
    exchange_packets();
  }
  for (const Firm& firm : firms_) {
    while (!firm.client.is_logged_in()) exchange_packets();
  }
}

void GatewayLoad::run_load(Workload& workload, MonotonicTime start_time) {
  start_time_ = input_time_ = start_time;
  latency_ = {};
  for (std::size_t index = 0; index < firms_.size(); ++index) {
    firms_[index].source = workload.firms[firm_ids_[index]].source.get();
    queue_next_arrival(index);
  }
  while (!arrivals_.is_empty() || outstanding_count_ > 0) {
    queue_due_orders();
    exchange_packets();
  }
}

void GatewayLoad::queue_next_arrival(std::size_t index) {
  Firm& firm = firms_[index];
  firm.next_arrival = firm.source->take_arrival();
  if (!firm.next_arrival) return arrivals_.remove_session(index);
  arrivals_.set_offset(index, firm.next_arrival->offset);
}

void GatewayLoad::queue_due_orders() {
  for (const Duration now = Clock::now() - start_time_; arrivals_.get_first_offset() <= now;) {
    const std::size_t index = arrivals_.get_first_index();
    Firm& firm = firms_[index];
    if (!firm.client.has_output()) sending_indexes_.push_back(index);
    const Payload payload{firm.sent_count, arrivals_.get_first_offset()};
    if (!firm.client.queue_order(std::as_bytes(std::span(&payload, 1)))) {
      arrivals_.remove_session(index);
      continue;
    }
    ++firm.sent_count;
    ++outstanding_count_;
    queue_next_arrival(index);
  }
}

void GatewayLoad::exchange_packets() {
  std::erase_if(sending_indexes_, [this](std::size_t index) {
    Firm& firm = firms_[index];
    firm.client.send_output();
    if (firm.next_arrival) arrivals_.set_offset(index, firm.next_arrival->offset);
    return !firm.client.has_output();
  });
  for (const epoll_event& event : epoll_.poll_events()) {
    Firm& firm = *static_cast<Firm*>(event.data.ptr);
    firm.client.receive_messages([&](ByteSpan answer) { record_answer(firm, answer); });
  }
  if (Clock::now() - input_time_ > kAnswerTimeout) {
    throw std::runtime_error("the gateway sent no answer for 10 s");
  }
}

void GatewayLoad::record_answer(Firm& firm, ByteSpan answer) {
  Payload payload;
  if (answer.size() == sizeof(payload)) copy_bytes(answer, &payload);
  if (answer.size() != sizeof(payload) || payload.number != firm.answered_count++) {
    throw std::runtime_error("an answer is not that of the firm's next order");
  }
  --outstanding_count_;
  input_time_ = Clock::now();
  latency_.record_latency(input_time_ - start_time_ - payload.offset);
}

}  // namespace slotlog::bench
