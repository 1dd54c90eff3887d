#pragma once

#include "link/link.h"
#include "link/rdma/rdma_connection.h"
#include "link/record_seal.h"

namespace slotlog::link {

// The sender writes sealed records to a private ring, and a flush has the adapter copy the new
// slots to the same positions of the receiver's ring. Neither end makes a system call while both
// are awake.
class RdmaLink final : public Link {
 public:
  RdmaLink(Connection::Handle connection, std::unique_ptr<RdmaConnection> rdma_connection,
           const LinkParameters& parameters, std::unique_ptr<RecordSeal> seal);

  void flush_raw_slots(ring::Position position, std::size_t slot_count) override;

 private:
  void transmit_output() override;
  void resume_input() override;
  void resume_output() override;
  void handle_socket_event(std::uint32_t epoll_events) override;
  [[nodiscard]] bool needs_socket_polling() const override { return false; }
  void set_reader_sleeping(bool is_sleeping) override;

  // Owned by the connection.
  RdmaConnection* rdma_;
  std::size_t inbound_slot_count_;
  // As of the last read that left the reader in sequence.
  ring::RefusalCounts previous_counts_;
};

}  // namespace slotlog::link
