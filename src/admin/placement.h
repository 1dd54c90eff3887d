#pragma once

#include <map>
#include <string>
#include <vector>

namespace slotlog::admin {

// Chooses the hosts of one role's seats, for one partition after the other. Hosts that are a
// multiple of three form groups that share no partition, so two lost hosts stop a partition only if
// they are in one group.
class Placement {
 public:
  // Throws InputError unless `hosts` has at least three different hosts.
  explicit Placement(std::vector<std::string> hosts);

  // The three hosts with the fewest seats, by seat. Seat 0, the first leader, goes to the one of
  // them that has the fewest such seats.
  [[nodiscard]] std::vector<std::string> choose_hosts() const;
  // Counts a partition's seats.
  void add_seats(const std::vector<std::string>& hosts);

 private:
  struct Load {
    std::size_t seat_count = 0;
    std::size_t leader_count = 0;
  };

  std::vector<std::string> hosts_;
  std::map<std::string, Load> loads_;
};

}  // namespace slotlog::admin
