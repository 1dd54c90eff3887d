// Usage: send_record DIR IDENTITY NODE. Sends standard input to NODE as one record every 100 ms,
// and prints a line for each response.

#include <iostream>
#include <iterator>
#include <thread>

#include "config/config_file.h"
#include "config/link_setup.h"
#include "link/handshake/connector.h"
#include "link/poller.h"

int main(int argc, char** argv) try {
  using namespace slotlog;
  if (argc != 4) throw std::runtime_error("usage: send_record DIR IDENTITY NODE");
  const config::ClusterConfig config = config::load_cluster_config(argv[1]);
  const link::PeerIdentity identity = link::parse_identity(argv[2]);
  const link::PeerIdentity node = link::parse_identity(argv[3]);
  const std::string record(std::istreambuf_iterator<char>(std::cin), {});
  const link::Endpoint endpoint =
      node.role == link::Role::kEngine
          ? config::get_engine_endpoint(config, config.get_transport(identity.role),
                                        static_cast<protocol::ReplicaId>(node.id))
          : config::get_connect_endpoint(config, identity.role, node);
  link::Connector connector(config::load_credentials(config, identity),
                            {.endpoint = endpoint, .peer = node});
  link::Poller poller;
  ring::ReadBuffer buffer(link::kMaxRecordBytes);
  std::unique_ptr<link::Link> link;
  while (!link || !link->is_closed()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    if (auto new_link = connector.take_link()) {
      link = std::move(new_link);
      poller.add_link(*link);
    }
    if (!link) continue;
    poller.poll_network();
    if (link->receive(buffer)) std::cout << "response" << std::endl;
    link->send(std::as_bytes(std::span(record)));
    link->flush();
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
