// A matching engine's input loop: replays the log, then follows it, and prints each order.
//
//   follow_log DIR

#include <slotlog/subscriber.h>

#include <iostream>

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw slotlog::InputError("usage: follow_log DIR");
  // An engine with a snapshot passes the snapshot's last index plus 1, and `from_generation`.
  slotlog::Subscriber subscriber({.cluster_directory = arguments[1], .from_index = 1});
  while (std::cout.flush()) {
    for (const slotlog::Entry& entry : subscriber.wait(std::chrono::seconds(1))) {
      if (entry.kind != slotlog::EntryKind::kOrder) continue;
      const std::string_view order(reinterpret_cast<const char*>(entry.payload.data()),
                                   entry.payload.size());
      std::cout << entry.index << " firm " << entry.session.firm << ": " << order << '\n';
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
