#include "protocol/engine_messages.h"

#include "protocol/codec.h"
#include "protocol/domain.h"

namespace slotlog::protocol {

ByteVector make_output_statement(OutputId output_id, ByteSpan channel_binding) {
  ByteVector bytes;
  append_value(bytes, Domain::kReadOutput);
  append_value(bytes, output_id);
  append_value(bytes, channel_binding);
  return bytes;
}

}  // namespace slotlog::protocol
