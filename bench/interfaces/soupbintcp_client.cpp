#include "soupbintcp_client.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "gateway/user_commands.h"
#include "gateway/user_name.h"
#include "link/os/socket.h"

namespace slotlog::bench {
namespace {

// A partial write moves the rest of the buffer.
constexpr std::size_t kMaxBufferedBytes = std::size_t{64} * 1024;

}  // namespace

SoupBinTcpClient::SoupBinTcpClient(const std::filesystem::path& cluster_directory,
                                   std::uint32_t firm, std::uint16_t port)
    : socket_(link::start_tcp_connect(link::resolve_endpoint({"127.0.0.1", port})), nullptr) {
  const std::string name = std::to_string(firm);
  const std::string password = gateway::generate_password();
  admin::OperatorClient client({.cluster_directory = cluster_directory});
  gateway::set_user(client, {gateway::parse_user_name(name), protocol::FirmId{firm}, 0},
                    crypto::hash_password(password));
  const std::string login = fmt::format("{:6}{:10}{:10}{:20}", name, password, "", 1);
  append_packet(output_, gateway::PacketType::kLoginRequest, std::as_bytes(std::span(login)));
}

bool SoupBinTcpClient::queue_order(ByteSpan payload) {
  if (!is_logged_in_ || output_.size() >= kMaxBufferedBytes) return false;
  append_packet(output_, gateway::PacketType::kUnsequencedData, payload);
  return true;
}

void SoupBinTcpClient::send_output() {
  if (socket_.has_unsent_output() && !socket_.send_output({}))
    throw_system_error("send to the gateway");
  if (socket_.has_unsent_output()) return;
  if (!socket_.send_output(output_)) throw_system_error("send to the gateway");
  output_.clear();
}

void SoupBinTcpClient::receive_input() {
  thread_local gateway::ReceiveBuffer buffer;
  const ByteSpan input = socket_.receive_input(buffer, buffer.bytes.size());
  input_.insert(input_.end(), input.begin(), input.end());
  if (socket_.has_input_ended()) throw std::runtime_error("the gateway closed the connection");
}

}  // namespace slotlog::bench
