#pragma once

#include "gateway/queues.h"
#include "gateway/statistics.h"
#include "gateway/user_directory.h"

namespace slotlog::gateway {

// An authenticated login on its way through the stages.
struct Login {
  ConnectionAddress address;
  // Valid until the order stage has closed the connection or passed the login on.
  int socket_descriptor = -1;
  // For the log: the user and its source address.
  std::string name;
  Account account;
  FirmCounters* counters = nullptr;
  // As in LoginRequest.
  std::uint64_t sequence = 0;
  std::string session_name;
  // Of the Login Request. Logins can overtake each other, and only a later one replaces.
  MonotonicTime arrival_time;
  MonotonicTime deadline;
  // The replicas have reported the close of `account.day_number`, so the login only reads.
  bool is_day_closed = false;
  // Set if the client has read messages at a site before a promotion. Their entries must precede
  // it.
  std::optional<std::uint64_t> first_void_index;
};

}  // namespace slotlog::gateway
