#pragma once

#include "protocol/engine_messages.h"
#include "protocol/extract.h"

// The output in an extract. Two engines sign its claim, each after reading its own output.
namespace slotlog::protocol {

// Selects the messages to `firm` of the entries in (after_index, last_index]. It is the only
// request on a link with kExtractLinkIndex.
struct OutputQuery {
  FirmId firm{};
  LogIndex after_index{};
  LogIndex last_index{};

  bool operator==(const OutputQuery&) const = default;
};

constexpr bool is_valid(const OutputQuery& query) { return get_value(query.firm) < kMaxFirmCount; }

// For the entries in the time range of `claim`, whose last index may be that of the next entry.
[[nodiscard]] OutputQuery make_output_query(const ExtractClaim& claim);

struct OutputClaim {
  OutputQuery query;
  std::uint32_t output_generation = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t message_count = 0;
  Digest digest{};

  bool operator==(const OutputClaim&) const = default;
};

// Sent at intervals.
struct OutputExtractAnswer {
  enum class State : std::uint8_t { kScanning, kSigned, kNotRetained };

  State state = State::kScanning;
  // Rises while the scan advances.
  std::uint64_t step_count = 0;
  OutputClaim claim;
  crypto::Signature signature{};
};

// Counts and hashes consecutive messages.
class OutputHasher {
 public:
  OutputHasher();

  void add_message(const OutputRecord& record);
  // Sets the count and the digest of `claim`, and ends the use of this object.
  void finish_claim(OutputClaim& claim);

 private:
  crypto::DigestBuilder builder_;
  std::uint64_t message_count_ = 0;
  ByteVector buffer_;
};

// What an engine signs.
[[nodiscard]] ByteVector encode_output_statement(const ClusterId& cluster,
                                                 const OutputClaim& claim);

}  // namespace slotlog::protocol
