#pragma once

#include <optional>
#include <stdexcept>

#include "protocol/codec.h"
#include "storage/format/format_version.h"

// An envelope is a checksum, a type, a format version and a body. Every stored structure other than
// batch records and the shared-memory buffer is one.
namespace slotlog::storage {

inline constexpr std::size_t kEnvelopeHeaderSize = 16;

// Four ASCII characters on disk.
enum class EnvelopeType : std::uint32_t {
  kDiskState = 0x5453'4C53,        // SLST
  kShutdownRecord = 0x4453'4C53,   // SLSD
  kRecoveryInput = 0x4952'4C53,    // SLRI
  kManifest = 0x464D'4C53,         // SLMF
  kBlockHeader = 0x4B42'4C53,      // SLBK
  kTable = 0x4254'4C53,            // SLTB
  kCheckpoint = 0x5043'4C53,       // SLCP
  kLogStart = 0x534C'4C53,         // SLLS
  kBufferRoot = 0x5452'4C53,       // SLRT
  kBufferView = 0x5756'4C53,       // SLVW
  kOutputIndex = 0x494F'4C53,      // SLOI
  kSnapshotHeader = 0x4E53'4C53,   // SLSN
  kServedMark = 0x4D53'4C53,       // SLSM
  kArchiveCursor = 0x4341'4C53,    // SLAC
  kArchiveRecord = 0x5241'4C53,    // SLAR
  kArchiveGaps = 0x4741'4C53,      // SLAG
  kArchiveManifest = 0x4D41'4C53,  // SLAM
};

// Writes the header of `envelope`, whose body is in place.
void write_envelope_header(EnvelopeType type, MutableByteSpan envelope);
// The same for the envelope that consists of `prefix` and `rest`.
void write_envelope_header(EnvelopeType type, MutableByteSpan prefix, ByteSpan rest);

// Returns nothing if `envelope` is damaged. Throws InputError if it is undamaged and of an
// unknown format version, which must not be mistaken for damage and overwritten.
std::optional<ByteSpan> get_envelope_body(EnvelopeType type, ByteSpan envelope);
// `envelope` starts with a header that get_envelope_body() has accepted.
std::uint32_t get_envelope_version(ByteSpan envelope);

template <class Body>
constexpr std::size_t get_envelope_size(const Body& body) {
  return kEnvelopeHeaderSize + protocol::get_encoded_size(body);
}

// Writes get_envelope_size(body) bytes at the start of `output`.
template <class Body>
void write_envelope(EnvelopeType type, const Body& body, MutableByteSpan output) {
  if (output.size() < get_envelope_size(body) || output.empty()) {
    throw std::length_error("output is smaller than the envelope");
  }
  protocol::write_value(output.data() + kEnvelopeHeaderSize, body);
  write_envelope_header(type, output.first(get_envelope_size(body)));
}

template <class Body>
ByteVector encode_envelope(EnvelopeType type, const Body& body) {
  ByteVector envelope(get_envelope_size(body));
  write_envelope(type, body, envelope);
  return envelope;
}

// Throws InputError.
[[noreturn]] void refuse_envelope_body(EnvelopeType type);

// ByteSpan fields of the result point into `envelope`. Returns nothing if it is damaged, and throws
// InputError if it is undamaged and holds no `Body`.
template <class Body>
std::optional<Body> decode_envelope(EnvelopeType type, ByteSpan envelope) {
  const auto body = get_envelope_body(type, envelope);
  if (!body) return std::nullopt;
  std::optional<Body> value = protocol::decode_value<Body>(*body);
  if (!value) refuse_envelope_body(type);
  return value;
}

// Decodes the envelope at the start of `input`. `Body` has a fixed size.
template <class Body>
std::optional<Body> decode_leading_envelope(EnvelopeType type, ByteSpan input) {
  const std::size_t size = get_envelope_size(Body{});
  return input.size() < size ? std::nullopt : decode_envelope<Body>(type, input.first(size));
}

}  // namespace slotlog::storage
