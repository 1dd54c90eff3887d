// Usage: hold_membership_links DIR IDENTITY NODE COUNT
// Opens COUNT membership links to NODE with the key of IDENTITY, and prints "open". It exits once
// the node has closed them all.

#include <iostream>
#include <list>
#include <thread>

#include "config/config_file.h"
#include "config/link_setup.h"
#include "config/membership_sources.h"

int main(int /*argument_count*/, char** arguments) {
  using namespace slotlog;
  constexpr auto kPollInterval = std::chrono::milliseconds(5);
  const config::ClusterConfig cluster = config::load_cluster_config(arguments[1]);
  const link::PeerIdentity identity = link::parse_identity(arguments[2]);
  const link::PeerIdentity node = link::parse_identity(arguments[3]);
  const link::Credentials credentials = config::load_credentials(cluster, identity);
  link::Poller poller;
  std::list<link::Connector> connectors;
  std::vector<std::unique_ptr<link::Link>> links;
  while (links.size() < std::stoul(arguments[4])) {
    link::Connector& connector = connectors.emplace_back(
        credentials, link::ConnectorOptions{.endpoint = cluster.get_address(node).value(),
                                            .peer = node,
                                            .link_index = config::kMembershipLinkIndex,
                                            .network = {.use_datagrams = false}});
    std::unique_ptr<link::Link>& link = links.emplace_back();
    while (!(link = connector.take_link())) std::this_thread::sleep_for(kPollInterval);
    poller.add_link(*link);
  }
  std::cout << "open\n" << std::flush;
  for (const auto& link : links) {
    for (; !link->is_closed(); std::this_thread::sleep_for(kPollInterval)) poller.poll_network();
  }
}
