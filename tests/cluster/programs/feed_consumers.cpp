// Submits orders for feed_engine, and reads its stream with MoldUDP64 consumers, which check every
// message. It prints a line of JSON once each has all messages. It shares no code with the
// publisher.

#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <future>
#include <iostream>
#include <map>
#include <random>

#include "base/bytes.h"
#include "base/errors.h"
#include "cli/command.h"
#include "feed_message.h"
#include "link/os/socket.h"
#include "slotlog/client.h"
#include "slotlog/output_reader.h"

namespace slotlog {
namespace {

using namespace std::chrono_literals;
using Clock = MonotonicTime::clock;
// The time at which the messages below a sequence were complete.
using Arrivals = std::vector<std::pair<std::uint64_t, MonotonicTime>>;

constexpr std::size_t kSessionBytes = 10;
constexpr std::size_t kHeaderBytes = 20;
constexpr Duration kRequestTimeout = 20ms;

link::SocketAddress parse_address(const std::string& text) {
  return link::resolve_endpoint(std::get<link::NetworkEndpoint>(link::parse_endpoint(text)));
}

FileDescriptor open_socket(const link::SocketAddress* address) {
  FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
  for (const int name : {SO_RCVBUF, SO_RCVBUFFORCE}) {
    link::try_set_socket_option(socket.get(), SOL_SOCKET, name, 8 << 20);
  }
  if (address == nullptr) return socket;
  link::try_set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  const ip_mreqn group{reinterpret_cast<const sockaddr_in&>(address->storage).sin_addr};
  if (::bind(socket.get(), address->get_pointer(), address->length) != 0 ||
      (IN_MULTICAST(ntohl(group.imr_multiaddr.s_addr)) &&
       ::setsockopt(socket.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &group, sizeof(group)) != 0)) {
    throw_system_error("open a consumer's socket");
  }
  return socket;
}

struct Consumer {
  // Of the feed, and of the requests.
  std::array<FileDescriptor, 2> sockets;
  std::array<std::uint8_t, kHeaderBytes> request{};
  std::uint64_t next_sequence = 1;
  std::uint64_t end_sequence = 1;
  // Packets after a gap, by their first sequence.
  std::map<std::uint64_t, std::vector<std::uint8_t>> early_packets;
  std::uint64_t requested_sequence = 0;
  MonotonicTime request_time{};
  std::size_t server_index = 0;
  std::uint64_t request_count = 0;

  void handle_packet(std::span<const std::uint8_t> packet) {
    std::copy_n(packet.begin(), kSessionBytes, request.begin());
    const std::uint64_t sequence = boost::endian::load_big_u64(&packet[kSessionBytes]);
    const std::uint16_t count = boost::endian::load_big_u16(&packet[kHeaderBytes - 2]);
    end_sequence = std::max(end_sequence, sequence + count);
    if (count != 0 && sequence > next_sequence)
      early_packets[sequence].assign(packet.begin(), packet.end());
    if (sequence <= next_sequence) deliver_messages(sequence, packet);
    while (!early_packets.empty() && early_packets.begin()->first <= next_sequence) {
      const auto early = early_packets.extract(early_packets.begin());
      deliver_messages(early.key(), early.mapped());
    }
  }

  void deliver_messages(std::uint64_t sequence, std::span<const std::uint8_t> packet) {
    for (auto blocks = packet.subspan(kHeaderBytes); !blocks.empty(); ++sequence) {
      const auto payload = blocks.subspan(2, boost::endian::load_big_u16(blocks.data()));
      if (!are_equal_bytes(std::as_bytes(payload), FeedMessage(sequence).get_bytes())) {
        throw std::runtime_error(fmt::format("message {} is false", sequence));
      }
      if (sequence == next_sequence) ++next_sequence;
      blocks = blocks.subspan(2 + payload.size());
    }
  }

  // After a timeout it asks the other server.
  void request_gap(std::span<const link::SocketAddress> servers, MonotonicTime now) {
    const bool is_repeat = requested_sequence == next_sequence;
    if (next_sequence >= end_sequence || (is_repeat && now < request_time + kRequestTimeout))
      return;
    const std::uint64_t gap_end =
        early_packets.empty() ? end_sequence : early_packets.begin()->first;
    boost::endian::store_big_u64(&request[kSessionBytes], next_sequence);
    boost::endian::store_big_u16(
        &request[kHeaderBytes - 2],
        static_cast<std::uint16_t>(std::min<std::uint64_t>(gap_end - next_sequence, 1000)));
    server_index += is_repeat ? 1 : 0;
    const link::SocketAddress& server = servers[server_index % servers.size()];
    ::sendto(sockets[1].get(), request.data(), request.size(), 0, server.get_pointer(),
             server.length);
    requested_sequence = next_sequence;
    request_time = now;
    ++request_count;
  }
};

class FeedConsumers final : public cli::Command {
 public:
  void add_options(cli::OptionParser& parser) override {
    parser.add_cluster_directory(directory_);
    parser.add_option("--feed", feed_, "The IPv4 address and port of the packets").set_required();
    parser.add_option("--server", server_names_, "A request server; may be repeated")
        .set_required();
    parser.add_option("--consumers", consumer_count_, "More than one need multicast");
    parser.add_option("--loss", loss_, "The share of packets that each consumer discards");
    parser.add_option("--orders", order_count_, "The number of orders");
    parser.add_option("--rate", order_rate_, "Orders per second, at Poisson arrivals");
    parser.add_option("--fanout", fanout_, "Messages per order").set_range(1, 255);
    parser.add_flag("--measure", measures_,
                    "Spin, and compare the first consumer with an OutputReader");
    parser.add_option("--timeout", timeout_, "For the whole run").set_range(1, 1e4);
  }

  cli::ExitCode run() override {
    message_count_ = order_count_ * fanout_;
    deadline_ = Clock::now() + timeout_;
    const link::SocketAddress feed = parse_address(feed_);
    std::vector<Consumer> consumers(consumer_count_);
    for (Consumer& consumer : consumers)
      consumer.sockets = {open_socket(&feed), open_socket(nullptr)};
    auto native = std::async(measures_ ? std::launch::async : std::launch::deferred,
                             [this] { return read_natively(); });
    auto load = std::async(std::launch::async, [this] { submit_orders(); });
    const Arrivals arrivals = consume_feed(consumers);
    load.get();
    std::uint64_t request_count = 0;
    for (const Consumer& consumer : consumers) request_count += consumer.request_count;
    const std::chrono::duration<double> duration = arrivals.back().second - arrivals.front().second;
    fmt::print(
        R"({{"consumers": {}, "messages": {}, "requests": {}, "messages_per_second": {:.0f}{}}})"
        "\n",
        consumers.size(), message_count_, request_count,
        static_cast<double>(message_count_) / std::max(duration.count(), 1e-9),
        measures_ ? format_added_latency(arrivals, native.get()) : "");
    return cli::ExitCode::kSuccess;
  }

 private:
  void check_deadline(std::string_view activity, std::uint64_t position) const {
    if (Clock::now() > deadline_)
      throw std::runtime_error(fmt::format("timed out at {} {}", activity, position));
  }

  void submit_orders() const {
    Client client({.cluster_directory = directory_});
    const auto session = client.open_session({.firm = 0, .number = 0});
    while (client.get_status(session) == SessionStatus::kOpening) {
      client.wait(100ms);
      check_deadline("order", 0);
    }
    std::this_thread::sleep_for(measures_ ? 200ms : 0ms);  // The native reader connects.
    std::mt19937_64 random(std::random_device{}());
    std::exponential_distribution<double> gap(order_rate_);
    const std::array payload{static_cast<std::byte>(fanout_)};
    MonotonicTime due_time = Clock::now();
    for (std::uint64_t count = 0; count < order_count_;) {
      if (Clock::now() >= due_time && client.submit(session, payload) == SubmitStatus::kAccepted) {
        due_time +=
            std::chrono::duration_cast<Duration>(std::chrono::duration<double>(gap(random)));
        if (++count == order_count_ / 2)
          std::cerr << "half of the orders are submitted" << std::endl;
      } else {
        client.wait(measures_ ? 0ms : 1ms);
        check_deadline("order", count);
      }
    }
    client.close_session(session);
    while (client.get_status(session) == SessionStatus::kClosing) {
      client.wait(100ms);
      check_deadline("order", order_count_);
    }
  }

  [[nodiscard]] Arrivals read_natively() const {
    OutputReader reader({directory_});
    reader.open_stream({.public_stream = FeedMessage::kStreamName});
    Arrivals arrivals;
    arrivals.reserve(order_count_);
    for (std::uint64_t sequence = 0; sequence < message_count_;
         check_deadline("native message", sequence)) {
      const std::span<const OutputMessage> messages = reader.poll();
      if (!messages.empty())
        arrivals.emplace_back((sequence = messages.back().sequence) + 1, Clock::now());
    }
    return arrivals;
  }

  // Returns the arrivals of the first consumer.
  Arrivals consume_feed(std::vector<Consumer>& consumers) const {
    std::vector<link::SocketAddress> servers;
    std::ranges::transform(server_names_, std::back_inserter(servers), parse_address);
    std::vector<pollfd> inputs;
    for (const Consumer& consumer : consumers) {
      for (const FileDescriptor& socket : consumer.sockets)
        inputs.push_back({socket.get(), POLLIN, 0});
    }
    std::mt19937_64 random(std::random_device{}());
    std::bernoulli_distribution is_lost(loss_);
    std::vector<std::uint8_t> packet(UINT16_MAX);
    Arrivals arrivals;
    arrivals.reserve(order_count_);
    for (std::uint64_t lowest = 1; lowest <= message_count_; check_deadline("message", lowest)) {
      ::poll(inputs.data(), inputs.size(), measures_ ? 0 : 5);
      for (std::size_t index = 0; index < inputs.size(); ++index) {
        Consumer& consumer = consumers[index / 2];
        for (int count = 0; inputs[index].revents != 0 && count < 64; ++count) {
          const ssize_t size = ::recv(inputs[index].fd, packet.data(), packet.size(), 0);
          if (size < 0) break;
          if (is_lost(random)) continue;
          const std::uint64_t sequence = consumer.next_sequence;
          consumer.handle_packet(std::span(packet).first(size));
          if (index < 2 && consumer.next_sequence != sequence)
            arrivals.emplace_back(consumer.next_sequence, Clock::now());
        }
        consumer.request_gap(servers, Clock::now());
      }
      lowest = std::ranges::min_element(consumers, {}, &Consumer::next_sequence)->next_sequence;
    }
    return arrivals;
  }

  // Of every 16th message.
  [[nodiscard]] std::string format_added_latency(const Arrivals& arrivals,
                                                 const Arrivals& native) const {
    std::vector<Duration> delays;
    for (std::uint64_t sequence = 1; sequence <= message_count_; sequence += 16) {
      const auto get_time = [sequence](const Arrivals& list) {
        return std::ranges::upper_bound(list, sequence, {}, &Arrivals::value_type::first)->second;
      };
      delays.push_back(get_time(arrivals) - get_time(native));
    }
    std::ranges::sort(delays);
    return fmt::format(R"(, "added_p50_us": {:.1f}, "added_p99_us": {:.1f})",
                       delays[delays.size() / 2] / 1.0us, delays[delays.size() * 99 / 100] / 1.0us);
  }

  std::filesystem::path directory_;
  std::string feed_;
  std::vector<std::string> server_names_;
  std::uint32_t consumer_count_ = 1;
  double loss_ = 0;
  std::uint64_t order_count_ = 1000;
  double order_rate_ = 1000;
  std::uint32_t fanout_ = 10;
  bool measures_ = false;
  Duration timeout_ = 60s;
  std::uint64_t message_count_ = 0;
  MonotonicTime deadline_{};
};

}  // namespace
}  // namespace slotlog

int main(int argument_count, char** arguments) {
  slotlog::FeedConsumers command;
  return slotlog::cli::run_program("Checks a MoldUDP64 feed of feed_engine", command,
                                   argument_count, arguments);
}
