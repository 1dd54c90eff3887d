#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/registry.h"

namespace slotlog::protocol {

// Names one sequence of an engine's messages. The value is stored, and is part of each checksum.
//
//   below 2^16                          all output of the firm with that id
//   (session number + 1) * 2^16 + firm  the part of it that is addressed to that session number
//   from 2^31 on                        a public stream, by 31 bits of its name's SHA-256
using OutputId = std::uint32_t;

inline constexpr OutputId kFirstPublicOutputId = 1U << 31;
inline constexpr std::size_t kMaxStreamNameSize = 32;

constexpr OutputId make_session_output_id(std::uint32_t firm, std::uint32_t session_number) {
  return (session_number + 1) * kMaxFirmCount + firm;
}

// Throws InputError unless `name` has 1 to kMaxStreamNameSize letters, digits, '-', '_' and '.'.
[[nodiscard]] OutputId make_public_output_id(std::string_view name);

constexpr bool is_public_output(OutputId id) { return id >= kFirstPublicOutputId; }
// These two require that `id` is not public.
constexpr std::uint32_t get_output_firm(OutputId id) { return id % kMaxFirmCount; }
constexpr std::optional<std::uint32_t> find_output_session_number(OutputId id) {
  return id < kMaxFirmCount ? std::nullopt : std::optional(id / kMaxFirmCount - 1);
}

// A subscriber reads every order and every engine file anyway.
inline bool may_read_output(const KeyOwner& reader, OutputId id, const ReaderGrants& grants) {
  if (reader.role == KeyRole::kOperator) return false;
  return is_public_output(id) || reader.role == KeyRole::kSubscriber ||
         reader == KeyOwner{KeyRole::kFirm, get_output_firm(id)} ||
         (reader.role == KeyRole::kReader &&
          grants.contains({reader.id, FirmId{get_output_firm(id)}}));
}

// "firm 3", "session number 7 of firm 3" or "a public stream".
[[nodiscard]] std::string describe_output(OutputId id);

}  // namespace slotlog::protocol
