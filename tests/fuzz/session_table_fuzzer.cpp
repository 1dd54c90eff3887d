// Decodes the input as a checkpoint's session table and uses whatever is accepted.

#include "fuzz/fuzz_support.h"
#include "protocol/session_table.h"

namespace slotlog::protocol {

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::uint32_t kFirmCount = 2;
  const auto table = SessionTable::decode_table(fuzz::cast_to_bytes(data, size), kFirmCount);
  if (!table) return 0;

  const ByteVector encoded = table->encode_table();
  const auto copy = SessionTable::decode_table(encoded, kFirmCount);
  fuzz::check_property(copy && copy->encode_table() == encoded, "a decoded table round-trips");
  for (std::uint32_t index = 0; index < table->get_slot_count(); ++index) {
    const SessionSlot slot{index};
    const SessionCursor& cursor = table->get_cursor(slot);
    const SessionId session = make_session_id(slot, get_generation(SessionId{cursor.generation}));
    static_cast<void>(table->find_acknowledgment(session, cursor.next_sequence - 1));
    fuzz::check_property(table->encode_history(slot) == copy->encode_history(slot),
                         "a round trip keeps each slot's history");
  }
  return 0;
}

}  // namespace slotlog::protocol
