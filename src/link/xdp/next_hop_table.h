#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/file_descriptor.h"
#include "link/xdp/device.h"

namespace slotlog::link {

// The Ethernet address to which a device sends the frames for each destination. A thread copies
// them from the kernel's routes and neighbors, which the links' TCP connections keep current.
class NextHopTable {
 public:
  // Throws std::system_error.
  explicit NextHopTable(EthernetDevice device);
  NextHopTable(const NextHopTable&) = delete;
  NextHopTable& operator=(const NextHopTable&) = delete;
  ~NextHopTable();

  // Thread-safe. Nothing until the thread has resolved `destination`, and if its route uses another
  // device or the table is full.
  [[nodiscard]] std::optional<MacAddress> find_next_hop(in_addr destination);

 private:
  static constexpr unsigned kIndexBits = 12;

  struct Entry {
    // 0 while unused. It never changes afterwards.
    std::atomic<std::uint32_t> destination = 0;
    // 0 while unknown.
    std::atomic<std::uint64_t> mac_address = 0;
  };

  void refresh_entries();
  [[nodiscard]] std::optional<in_addr> query_route(in_addr destination) const;
  [[nodiscard]] std::uint64_t query_neighbor(in_addr address) const;

  EthernetDevice device_;
  FileDescriptor route_socket_;
  FileDescriptor neighbor_socket_;
  // An open-addressed hash table.
  std::array<Entry, std::size_t{1} << kIndexBits> entries_;

  std::mutex mutex_;
  std::condition_variable change_;
  bool has_new_entry_ = false;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace slotlog::link
