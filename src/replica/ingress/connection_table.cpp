#include "replica/ingress/connection_table.h"

namespace slotlog::replica {
namespace {

// Sending to hundreds of firms would make a pass last a millisecond, in which a busy firm's window
// fills. So a call sends to a few, and to those with many responses. The others wait their turn,
// and then get several responses per packet.
constexpr std::size_t kMaxCostlyFlushCount = 4;
constexpr std::uint32_t kUrgentResponseCount = 16;

}  // namespace

Connection& ConnectionTable::add_connection(LinkLease link) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(by_index_.size());
    by_index_.push_back(std::make_unique<Connection>());
    unflushed_.reserve(by_index_.capacity());
  }
  const std::size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  if (++last_serial_ == 0) last_serial_ = 1;

  Connection& connection = *by_index_[index];
  connection.id = ConnectionId::make_id(lane_index_, index, last_serial_);
  connection.firm = protocol::FirmId{link->get_peer().id};
  connection.link = std::move(link);
  connection.has_costly_flush = connection.link->has_costly_flush();
  costly_link_count_ += connection.has_costly_flush;
  if (connection.has_costly_flush) add_bundle(connection);
  connection.position = connections_.size();
  watches_.push_back(connection.link->get_watch());
  connections_.push_back(&connection);
  return connection;
}

void ConnectionTable::remove_connection(std::size_t position) {
  finish_run();
  Connection& connection = *connections_[position];
  std::erase(unflushed_, &connection);
  free_indexes_.push_back(connection.id.get_table_index());
  costly_link_count_ -= connection.has_costly_flush;
  connection = Connection();
  watches_[position] = watches_.back();
  watches_.pop_back();
  connections_[position] = connections_.back();
  connections_[position]->position = position;
  connections_.pop_back();
}

void ConnectionTable::add_bundle(Connection& connection) {
  finish_run();
  if (!connection.bundle) connection.bundle = std::make_unique<protocol::ClientMessageBundle>();
}

void ConnectionTable::finish_run() {
  if (run_owner_ != nullptr) run_.flush_messages(*std::exchange(run_owner_, nullptr)->link);
}

void ConnectionTable::flush_responses() {
  finish_run();
  std::size_t costly_count = 0;
  std::erase_if(unflushed_, [&](Connection* connection) {
    if (connection->has_costly_flush && connection->unflushed_count < kUrgentResponseCount &&
        ++costly_count > kMaxCostlyFlushCount) {
      return false;
    }
    connection->unflushed_count = 0;
    if (connection->bundle) connection->bundle->flush_messages(*connection->link);
    if (before_flush_) before_flush_(*connection->link);
    connection->link->flush();
    return true;
  });
}

}  // namespace slotlog::replica
