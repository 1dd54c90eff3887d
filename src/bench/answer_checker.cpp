#include "bench/answer_checker.h"

#include <fmt/format.h>

#include "storage/format/checksum.h"

namespace slotlog::bench {

void AnswerChecker::add_answer(std::uint64_t index, ByteSpan payload) {
  answers_.add_order(index, payload.size());
  payload_checksum_ = storage::compute_checksum(payload, payload_checksum_);
}

std::string AnswerChecker::find_mismatch(const SessionHistory& history, ArrivalSource& arrivals,
                                         PayloadFactory& payloads) const {
  const std::uint32_t firm = history.identity.firm;
  if (answers_.order_count != history.acknowledged.order_count) {
    return fmt::format("firm {} has {} answers for {} committed orders", firm, answers_.order_count,
                       history.acknowledged.order_count);
  }
  if (answers_ != history.acknowledged) {
    return fmt::format("an answer to firm {} differs from its order in index or size", firm);
  }
  std::uint64_t checksum = 0;
  for (std::uint64_t sequence = 1; sequence <= answers_.order_count; ++sequence) {
    const std::uint32_t size = arrivals.take_arrival().value_or(Arrival{}).payload_size;
    checksum = storage::compute_checksum(payloads.make_payload(history.identity, sequence, size),
                                         checksum);
  }
  if (checksum == payload_checksum_) return "";
  return fmt::format("an answer to firm {} differs from its order's payload", firm);
}

}  // namespace slotlog::bench
