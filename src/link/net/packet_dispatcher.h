#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "link/net/packet_codec.h"

namespace slotlog::link {

class PacketReceiver {
 public:
  // Removes the packet at the front of `bytes`. Returns false if it is not authentic.
  virtual bool handle_packet(MutableByteSpan& bytes, MonotonicTime now) = 0;
  // Follows the last authentic packet of one read.
  virtual void finish_input(MonotonicTime now) = 0;

 protected:
  ~PacketReceiver() = default;
};

// Passes the packets of one socket or inbox to the links that their routes name.
class PacketDispatcher {
 public:
  // Returns the receiver's index, the lowest free one. Nothing if all are taken.
  [[nodiscard]] std::optional<std::uint16_t> add_receiver(PacketReceiver& receiver);
  void remove_receiver(std::uint16_t index);
  [[nodiscard]] bool has_receivers() const { return receiver_count_ > 0; }

  // As PacketReceiver::handle_packet(), and also false if `index` has no receiver.
  bool dispatch_packet(std::uint16_t index, MutableByteSpan& bytes, MonotonicTime now);
  // Returns false if no packet was authentic since the previous call.
  bool finish_input(MonotonicTime now);

 private:
  struct Entry {
    PacketReceiver* receiver = nullptr;
    bool has_input = false;
  };

  std::vector<Entry> entries_;
  std::size_t receiver_count_ = 0;
  // The entries that have input.
  std::vector<std::uint16_t> input_indexes_;
};

}  // namespace slotlog::link
