#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/message_bundle.h"
#include "replica/runtime/extensions.h"
#include "replica/runtime/link_registry.h"
#include "replica/runtime/slot_directory.h"

namespace slotlog::replica {

// One firm link of a lane.
struct Connection {
  ConnectionId id;
  LinkLease link;
  // The firm whose key authenticated the link.
  protocol::FirmId firm{};
  bool has_costly_flush = false;
  // Whether the link has proved another firm's key too.
  bool has_other_firms = false;
  std::uint32_t unflushed_count = 0;
  // The latest one sent on the link, alone or in an acknowledgment.
  protocol::CommittedThrough committed_through;
  // The link is not read before this time.
  MonotonicTime resume_time{};
  // In ConnectionTable::get_connections().
  std::size_t position = 0;
  // An unchanged Liveness is not sent before this time.
  MonotonicTime report_time{};
  // When the link last carried a record.
  MonotonicTime input_time{};
  // KeyRevocation::get_command_count() when the link's latest Attach went to the verifier.
  std::uint64_t attach_command_count = 0;
  // Attach::is_probe of that check.
  bool is_attach_probe = false;
  // That check uses a registry that is current as of the firm's entry in `refusal_times`.
  bool is_attach_check_final = false;
  // Each slot that this link has proved the key of, and whether its client believes it attached.
  std::map<protocol::SessionSlot, bool> proved_slots;
  // The slots that another link has taken since the latest RequestHandler::review_slots().
  std::set<protocol::SessionSlot> lost_slots;
  // The slots whose proof a revocation or a new key has voided.
  std::set<protocol::SessionSlot> revoked_slots;
  // The firms whose key this link has lost or failed to prove, and has not proved since. The value
  // counts the revoked proofs, each of which allows one verification without charge.
  std::map<protocol::FirmId, std::uint32_t> refused_firms;
  // When each of them first failed a verification.
  std::map<protocol::FirmId, MonotonicTime> refusal_times;
  // When the link was first seen closed with unread input.
  std::optional<MonotonicTime> close_time;
  // The unflushed responses. Null on a shared-memory link of one session.
  std::unique_ptr<protocol::ClientMessageBundle> bundle;
};

// The connections of one lane, and their outbound rings.
class ConnectionTable {
 public:
  ConnectionTable(std::size_t lane_index, LinkHook before_flush)
      : lane_index_(lane_index), before_flush_(std::move(before_flush)) {}

  Connection& add_connection(LinkLease link);
  // Lets responses to `connection` share a record even if responses to others come between them.
  void add_bundle(Connection& connection);
  // Moves the last connection to `position`.
  void remove_connection(std::size_t position);

  // Returns null if the connection has ended or belongs to another lane.
  [[nodiscard]] Connection* find_connection(ConnectionId id) const {
    const std::size_t index = id.get_table_index();
    const bool is_found = id.get_lane_index() == lane_index_ && index < by_index_.size() &&
                          by_index_[index]->id == id;
    return is_found && id != ConnectionId{} ? by_index_[index].get() : nullptr;
  }

  // Both are dense and have the same order. Whoever reads a link renews its watch.
  [[nodiscard]] std::span<ring::Watch> get_watches() { return watches_; }
  [[nodiscard]] std::span<Connection* const> get_connections() const { return connections_; }
  [[nodiscard]] bool has_many_links() const { return connections_.size() > kFewLinkCount; }
  // The same for the connections with `has_costly_flush`.
  [[nodiscard]] bool has_many_costly_links() const { return costly_link_count_ > kFewLinkCount; }

  template <class Response>
  void send_response(Connection& connection, const Response& response) {
    const ByteSpan message = protocol::encode_message<protocol::ClientResponse>(response, buffer_);
    if (!connection.bundle && run_owner_ != &connection) {
      finish_run();
      run_owner_ = &connection;
    }
    (connection.bundle ? *connection.bundle : run_).send_message(message, *connection.link);
    if (connection.unflushed_count++ == 0) unflushed_.push_back(&connection);
  }
  // May leave some links for later calls.
  void flush_responses();
  [[nodiscard]] bool has_unflushed_responses() const { return !unflushed_.empty(); }
  [[nodiscard]] std::size_t get_unflushed_link_count() const { return unflushed_.size(); }

  // The connection whose query the lane is answering, if any.
  Connection* requester = nullptr;

 private:
  static constexpr std::size_t kFewLinkCount = 16;

  void finish_run();

  std::size_t lane_index_;
  LinkHook before_flush_;
  std::uint32_t last_serial_ = 0;
  std::vector<std::unique_ptr<Connection>> by_index_;
  std::vector<std::size_t> free_indexes_;
  std::vector<ring::Watch> watches_;
  std::vector<Connection*> connections_;
  std::size_t costly_link_count_ = 0;
  // In the order of their oldest unflushed responses.
  std::vector<Connection*> unflushed_;
  ByteVector buffer_;
  // Consecutive responses to a connection without a bundle of its own.
  Connection* run_owner_ = nullptr;
  protocol::ClientMessageBundle run_;
};

}  // namespace slotlog::replica
