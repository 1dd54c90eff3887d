#include "bench/soupbintcp_client.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>

namespace slotlog::bench {
namespace {

using gateway::PacketType;

constexpr std::size_t kInputBufferBytes = std::size_t{64} * 1024;

}  // namespace

SoupBinTcpClient::SoupBinTcpClient(const GatewayLogin& login)
    : socket_(link::start_tcp_connect(link::resolve_endpoint(login.endpoint))),
      user_name_(login.user_name) {
  // A gateway in overload leaves a connection unread for longer than a link's socket waits.
  link::try_set_socket_option(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
  link::try_set_socket_option(socket_.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  const std::string request =
      fmt::format("{:6}{:10}{:10}{:20}", login.user_name, login.password, "", 1);
  append_packet(output_, PacketType::kLoginRequest, std::as_bytes(std::span(request)));
}

void SoupBinTcpClient::send_output() {
  if (!has_output()) return;
  const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    output_.erase(output_.begin(), output_.begin() + size);
  } else if (errno != EAGAIN) {
    fail_connection(std::generic_category().message(errno));
  }
}

ByteSpan SoupBinTcpClient::receive_input() {
  thread_local ByteVector buffer(kInputBufferBytes);
  const std::size_t kept_size = partial_packet_.size();
  std::ranges::copy(partial_packet_, buffer.begin());
  iovec data{buffer.data() + kept_size, buffer.size() - kept_size};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size == 0) fail_connection("the gateway closed the connection");
  if (size < 0 && errno != EAGAIN) fail_connection(std::generic_category().message(errno));
  if (size < 0) return ByteSpan(buffer).first(kept_size);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof(time));
    arrival_time_ = WallTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
  return ByteSpan(buffer).first(kept_size + static_cast<std::size_t>(size));
}

std::optional<ByteSpan> SoupBinTcpClient::take_message(ByteSpan& input) {
  for (;;) {
    const auto result = gateway::parse_packet(input);
    if (std::holds_alternative<gateway::IncompletePacket>(result)) return std::nullopt;
    const auto* packet = std::get_if<gateway::Packet>(&result);
    if (packet == nullptr) fail_connection("the gateway sent a packet of invalid length");
    input = input.subspan(gateway::kPacketHeaderSize + packet->payload.size());
    if (packet->type == PacketType::kSequencedData) return packet->payload;
    if (packet->type == PacketType::kLoginRejected) fail_connection("the login was rejected");
    is_logged_in_ |= packet->type == PacketType::kLoginAccepted;
    if (packet->type == PacketType::kDebug) {
      debug_text_.assign(reinterpret_cast<const char*>(packet->payload.data()),
                         packet->payload.size());
    }
  }
}

void SoupBinTcpClient::fail_connection(std::string_view problem) const {
  throw std::runtime_error(fmt::format("user {}: {}{}{}", user_name_, problem,
                                       debug_text_.empty() ? "" : ": ", debug_text_));
}

}  // namespace slotlog::bench
