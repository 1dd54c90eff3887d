#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/time.h"
#include "slotlog/client.h"

namespace slotlog::bench {

// The sessions of one generator thread, numbered from 0. Those of a partition share one Client,
// or have one each.
class ClientSet {
 public:
  ClientSet(ClientOptions options, bool has_client_per_session, bool uses_network = false);

  // Throws as Client::open_session does.
  void open_session(std::uint32_t firm, std::uint32_t partition = 0);
  [[nodiscard]] const Client& get_client(std::size_t session_index) const {
    return members_[sessions_[session_index].member_index].client;
  }
  [[nodiscard]] SessionHandle get_handle(std::size_t session_index) const {
    return sessions_[session_index].handle;
  }
  [[nodiscard]] std::size_t count_links() const;

  SubmitStatus submit_order(std::size_t session_index, std::span<const std::byte> payload,
                            std::uint64_t user_data);
  // Polls the clients that have outstanding orders, over the network in turns, and the others every
  // few milliseconds. Without an outcome, it may wait for up to `timeout`.
  void poll_clients(Duration timeout);

  // Calls `visitor` with the session's index and each outcome of the last poll_clients().
  template <class Visitor>
  void visit_outcomes(const Visitor& visitor) const {
    for (const std::size_t index : members_with_outcomes_) {
      for (const Outcome& outcome : members_[index].client.get_outcomes()) {
        visitor(members_[index].session_indexes[static_cast<std::size_t>(outcome.session)],
                outcome);
      }
    }
  }

 private:
  struct Member {
    Client client;
    std::size_t outstanding_count = 0;
    // By handle.
    std::vector<std::uint32_t> session_indexes;
  };
  struct Session {
    std::uint32_t member_index = 0;
    SessionHandle handle{};
  };

  void poll_member(std::size_t index, Duration timeout);
  void poll_busy_members();
  void poll_idle_members();

  ClientOptions options_;
  bool has_client_per_session_;
  std::size_t max_turn_count_;
  std::vector<Member> members_;
  std::vector<Session> sessions_;
  // The index of each partition's latest member.
  std::map<std::uint32_t, std::uint32_t> partition_members_;
  // The members with outstanding orders, in the order of their turns.
  std::vector<std::size_t> busy_members_;
  std::vector<std::size_t> members_with_outcomes_;
  std::size_t next_idle_member_ = 0;
  MonotonicTime next_idle_poll_time_{};
};

}  // namespace slotlog::bench
