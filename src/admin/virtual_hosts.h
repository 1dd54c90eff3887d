#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"

namespace slotlog::admin {

// Runs `ip` in the calling thread's network namespace. Throws std::runtime_error if it fails.
void run_ip(const std::string& arguments);

// Hosts in new network namespaces, each with a veth device on one bridge. Nothing in them can reach
// the machine's own network, and they vanish with their last process.
class VirtualHosts {
 public:
  // Creates `host_count` hosts, and moves the calling thread to a further one for good. Runs `ip`.
  // Throws std::runtime_error, as without CAP_SYS_ADMIN.
  explicit VirtualHosts(std::uint32_t host_count);

  [[nodiscard]] static std::string get_address(std::uint32_t host);
  // The sockets, threads and processes that `function` creates belong to that host.
  void run_on_host(std::uint32_t host, const std::function<void()>& function) const;

 private:
  // The calling thread's is last.
  std::vector<FileDescriptor> namespaces_;
  FileDescriptor bridge_namespace_;
};

}  // namespace slotlog::admin
