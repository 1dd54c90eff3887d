#include "admin/virtual_hosts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <fstream>

#include "admin/child_process.h"
#include "base/errors.h"
#include "link/xdp/device.h"

namespace slotlog::admin {
namespace {

FileDescriptor enter_new_namespace() {
  if (::unshare(CLONE_NEWNET) != 0) {
    throw_system_error("creating a network namespace, which needs root,");
  }
  FileDescriptor descriptor(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) throw_system_error("opening /proc/thread-self/ns/net");
  return descriptor;
}

void enter_namespace(const FileDescriptor& descriptor) {
  if (::setns(descriptor.get(), CLONE_NEWNET) != 0) throw_system_error("setns");
}

}  // namespace

void run_ip(const std::string& arguments) {
  ChildProcess process("/bin/sh", {"-c", "PATH=$PATH:/usr/sbin:/sbin ip " + arguments});
  const ExitStatus status = process.wait_for_exit(Duration::max()).value();
  if (status.exit_code == 0) return;
  throw std::runtime_error(
      fmt::format("`ip {}` of the package iproute2 {}", arguments, status.format_description()));
}

VirtualHosts::VirtualHosts(std::uint32_t host_count) : bridge_namespace_(enter_new_namespace()) {
  run_ip("link add bridge0 up type bridge");
  // A kernel with br_netfilter would pass each frame through the IP hooks.
  std::ofstream("/proc/sys/net/bridge/bridge-nf-call-iptables") << 0;
  for (std::uint32_t host = 0; host <= host_count; ++host) {
    namespaces_.push_back(enter_new_namespace());
    // A wire carries no segments of more than the MTU.
    run_ip(
        fmt::format("link add eth0 mtu {0} type veth peer name port{1} mtu {0} gso_max_segs 1 "
                    "netns /proc/{2}/fd/{3}",
                    link::kMaxDriverModeMtu, host, ::getpid(), bridge_namespace_.get()));
    run_ip(fmt::format("address add {}/24 dev eth0", get_address(host)));
    run_ip("link set eth0 up");
    run_ip("link set lo up");
    enter_namespace(bridge_namespace_);
    run_ip(fmt::format("link set port{} master bridge0 up", host));
  }
  enter_namespace(namespaces_.back());
}

// TEST-NET-1 of RFC 5737.
std::string VirtualHosts::get_address(std::uint32_t host) {
  return fmt::format("192.0.2.{}", host + 1);
}

void VirtualHosts::run_on_host(std::uint32_t host, const std::function<void()>& function) const {
  enter_namespace(namespaces_.at(host));
  try {
    function();
  } catch (...) {
    enter_namespace(namespaces_.back());
    throw;
  }
  enter_namespace(namespaces_.back());
}

}  // namespace slotlog::admin
