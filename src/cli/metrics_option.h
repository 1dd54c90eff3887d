#pragma once

#include <spdlog/spdlog.h>

#include <optional>

#include "admin/market_creation.h"
#include "base/errors.h"
#include "link/os/endpoint.h"
#include "replica/status/metrics_server.h"

namespace slotlog::cli {

// `endpoint` is the value of a command's option --metrics. Returns null without one.
inline std::unique_ptr<replica::MetricsServer> start_metrics_server(
    const std::optional<std::string>& endpoint, std::function<std::string()> format_metrics,
    std::uint32_t port_offset = 0) {
  if (!endpoint) return nullptr;
  const link::Endpoint parsed_endpoint = link::parse_endpoint(*endpoint);
  const auto* address = std::get_if<link::NetworkEndpoint>(&parsed_endpoint);
  if (address == nullptr) throw InputError("--metrics needs HOST:PORT");
  auto server = std::make_unique<replica::MetricsServer>(
      address->host,
      address->port == 0 ? 0
                         : admin::offset_port("the port of --metrics", address->port, port_offset),
      std::move(format_metrics));
  spdlog::info("metrics at {}", server->get_url());
  return server;
}

}  // namespace slotlog::cli
