#include "protocol/engine_messages.h"

#include "protocol/codec.h"
#include "protocol/domain.h"

namespace slotlog::protocol {
namespace {

template <class... Fields>
ByteVector encode_fields(const Fields&... fields) {
  ByteVector bytes;
  (append_value(bytes, fields), ...);
  return bytes;
}

}  // namespace

ByteVector make_output_statement(FirmId firm, ByteSpan channel_binding) {
  return encode_fields(Domain::kReadOutput, firm, channel_binding);
}

ByteVector make_segment_statement(const ClusterId& cluster, const OutputDescriptor& segment) {
  return encode_fields(Domain::kOutputSegment, cluster, segment);
}

ByteVector make_snapshot_statement(const ClusterId& cluster, const SnapshotDescriptor& snapshot) {
  return encode_fields(Domain::kSnapshot, cluster, snapshot);
}

}  // namespace slotlog::protocol
