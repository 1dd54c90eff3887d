#pragma once

#include <string>

#include "bench/payload_factory.h"
#include "bench/session_history.h"
#include "bench/workload.h"

namespace slotlog::bench {

// Compares one firm's answers from echoing engines with its orders, in constant space.
class AnswerChecker {
 public:
  void add_answer(std::uint64_t index, ByteSpan payload);

  // Empty if each acknowledged order of `history` got one answer, with its index and its bytes.
  // `arrivals` is the firm's source, from its start.
  [[nodiscard]] std::string find_mismatch(const SessionHistory& history, ArrivalSource& arrivals,
                                          PayloadFactory& payloads) const;

 private:
  CommitDigest answers_;
  std::uint64_t payload_checksum_ = 0;
};

}  // namespace slotlog::bench
