#pragma once

#include <array>

#include "protocol/codec.h"

namespace slotlog::protocol {

// Several short messages in one ring record, which costs both ends far less than a record each.
// The record is kMarker, which is no message's type, and each message as a ByteSpan value.
template <std::size_t MaxMessageCount, std::size_t MaxRecordSize>
class BasicMessageBundle {
 public:
  static constexpr std::byte kMarker{0xFE};
  static constexpr std::size_t kMaxMessageCount = MaxMessageCount;
  static constexpr std::size_t kMaxRecordSize = MaxRecordSize;

  [[nodiscard]] bool is_empty() const { return message_count_ == 0; }

  // Returns false, and adds nothing, if `message` does not fit.
  bool add_message(ByteSpan message) {
    const std::size_t end = size_ + get_encoded_size(message);
    if (message.size() > kMaxRecordSize / 2 || end > kMaxRecordSize ||
        message_count_ == kMaxMessageCount)
      return false;
    write_value(bytes_.data() + size_, message);
    size_ = end;
    ++message_count_;
    return true;
  }

  // Empties the bundle, which must hold a message. A single message is its own record.
  ByteSpan take_record() {
    const ByteSpan record(bytes_.data(), std::exchange(size_, sizeof kMarker));
    const bool is_single = std::exchange(message_count_, 0) == 1;
    return is_single ? record.subspan(sizeof kMarker + get_encoded_size(ByteSpan{})) : record;
  }

  // Adds `message`, after sending the bundle if it is full. A long message is sent by itself.
  template <class Link>
  void send_message(ByteSpan message, Link& link) {
    if (add_message(message)) return;
    flush_messages(link);
    if (!add_message(message)) link.send(message);
  }
  template <class Link>
  void flush_messages(Link& link) {
    if (!is_empty()) link.send(take_record());
  }

  [[nodiscard]] static bool is_bundle(ByteSpan record) {
    return record.size() > sizeof kMarker && record[0] == kMarker;
  }

  // Calls `visitor` with each message of `record`. A record that is no valid bundle ends with one
  // call for the whole record, which the receiver decodes or refuses like any message.
  template <class Visitor>
  static void visit_messages(ByteSpan record, const Visitor& visitor) {
    if (!is_bundle(record)) return visitor(record);
    ByteSpan list = record.subspan(sizeof kMarker);
    for (std::size_t count = 0; !list.empty(); ++count) {
      ByteSpan message;
      if (count == kMaxMessageCount || !read_value(list, message)) return visitor(record);
      visitor(message);
    }
  }

 private:
  std::size_t size_ = sizeof kMarker;
  std::size_t message_count_ = 0;
  std::array<std::byte, kMaxRecordSize> bytes_{kMarker};
};

// Between replicas.
using MessageBundle = BasicMessageBundle<8, 2048>;
// The responses on a firm's link.
using ClientMessageBundle = BasicMessageBundle<32, 4096>;

}  // namespace slotlog::protocol
