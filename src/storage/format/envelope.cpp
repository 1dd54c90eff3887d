#include "storage/format/envelope.h"

#include <fmt/format.h>

#include <array>
#include <bit>

#include "base/assertion.h"
#include "base/errors.h"
#include "storage/format/checksum.h"

namespace slotlog::storage {
namespace {

struct EnvelopeHeader {
  // Covers the rest of the envelope.
  std::uint64_t checksum = 0;
  EnvelopeType type{};
  std::uint32_t format_version = 0;
};

static_assert(sizeof(EnvelopeHeader) == kEnvelopeHeaderSize);

std::uint64_t compute_envelope_checksum(ByteSpan envelope) {
  return compute_checksum(envelope.subspan(sizeof(EnvelopeHeader::checksum)));
}

}  // namespace

void write_envelope_header(EnvelopeType type, MutableByteSpan envelope) {
  protocol::write_value(envelope.data(), EnvelopeHeader{0, type, kFormatVersion});
  protocol::write_value(envelope.data(), compute_envelope_checksum(envelope));
}

void write_envelope_header(EnvelopeType type, MutableByteSpan prefix, ByteSpan rest) {
  protocol::write_value(prefix.data(), EnvelopeHeader{0, type, kFormatVersion});
  protocol::write_value(prefix.data(), compute_joined_vector_hash(
                                           prefix.subspan(sizeof(EnvelopeHeader::checksum)), rest));
}

std::optional<ByteSpan> get_envelope_body(EnvelopeType type, ByteSpan envelope) {
  EnvelopeHeader header;
  ByteSpan body = envelope;
  if (!protocol::read_value(body, header) || header.type != type ||
      header.checksum != compute_envelope_checksum(envelope)) {
    return std::nullopt;
  }
  check_format_version(header.format_version, "stored data");
  return body;
}

void refuse_envelope_body(EnvelopeType type) {
  const auto name = std::bit_cast<std::array<char, sizeof(type)>>(type);
  throw InputError(fmt::format(
      "a stored structure of type {} has a valid checksum and contents that this program does not "
      "understand; run the release that wrote it",
      std::string_view(name.data(), name.size())));
}

std::uint32_t get_envelope_version(ByteSpan envelope) {
  EnvelopeHeader header;
  const bool is_read = protocol::read_value(envelope, header);
  SLOTLOG_ASSERT(is_read);
  return header.format_version;
}

}  // namespace slotlog::storage
