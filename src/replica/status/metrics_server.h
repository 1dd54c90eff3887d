#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

namespace slotlog::replica {

// Serves GET /metrics on its own thread. It has no authentication, so it bounds the number of
// connections, and the memory and duration of each.
class MetricsServer {
 public:
  // Port 0 takes any free port. Throws std::runtime_error if the address is unavailable.
  MetricsServer(const std::string& host, std::uint16_t port,
                std::function<std::string()> format_metrics);
  ~MetricsServer();

  [[nodiscard]] const std::string& get_url() const { return url_; }

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
  std::string url_;
};

}  // namespace slotlog::replica
