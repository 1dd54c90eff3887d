#include "storage/maintenance/range_query.h"

namespace slotlog::storage {

using namespace protocol;

class RangeQuery::Answer final : public fetch::Download {
 public:
  explicit Answer(std::uint64_t last_batch_number) : last_batch_number_(last_batch_number) {}

  [[nodiscard]] std::optional<ByteSpan> find_bytes() const {
    return get_outcome() == fetch::Outcome::kVerified ? std::optional<ByteSpan>(bytes_)
                                                      : std::nullopt;
  }

 private:
  Remainder resume_download() override {
    return {fetch::make_name(fetch::ReplicaObject::kRangeBegin, 0, last_batch_number_),
            bytes_.size(), get_encoded_size(LogTip{})};
  }
  Verdict append_bytes(ByteSpan bytes, bool is_last) override {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    return is_last ? Verdict::kVerified : Verdict::kIncomplete;
  }
  void discard_bytes() override { bytes_.clear(); }

  std::uint64_t last_batch_number_;
  ByteVector bytes_;
};

RangeQuery::RangeQuery(fetch::Fetcher& fetcher, const LogTip& end) : fetcher_(&fetcher), end_(end) {
  repeat_requests();
}

void RangeQuery::repeat_requests() {
  for (const ReplicaId id : kReplicaIds) {
    if (answers_[id] && (is_pending(id) || find_begin(id))) continue;
    answers_[id] = std::make_shared<Answer>(end_.position.batch_number);
    fetcher_->add_download(answers_[id], fetch::make_source_set(id));
  }
}

std::optional<LogTip> RangeQuery::find_begin(ReplicaId replica) const {
  const auto begin = decode_value<LogTip>(answers_[replica]->find_bytes().value_or(ByteSpan{}));
  if (!begin || begin->position.batch_number >= end_.position.batch_number ||
      (begin->position.batch_number == 0 && *begin != LogTip{})) {
    return std::nullopt;
  }
  return begin;
}

bool RangeQuery::is_pending(ReplicaId replica) const {
  return answers_[replica]->get_outcome() == fetch::Outcome::kPending;
}

bool RangeQuery::is_trimmed(ReplicaId replica) const {
  const auto bytes = answers_[replica]->find_bytes();
  return bytes && bytes->empty();
}

}  // namespace slotlog::storage
