#include "protocol/output_extract.h"

#include "protocol/domain.h"

namespace slotlog::protocol {

OutputQuery make_output_query(const ExtractClaim& claim) {
  const ExtractQuery& query = claim.query;
  const bool is_beyond =
      claim.last_timestamp_ns > query.until_ns && query.last_index > query.after_index;
  return {query.firm, query.after_index,
          LogIndex{get_value(query.last_index) - (is_beyond ? 1 : 0)}};
}

OutputHasher::OutputHasher() {
  append_value(buffer_, Domain::kExtractedOutput);
  builder_.add_bytes(buffer_);
}

void OutputHasher::add_message(const OutputRecord& record) {
  buffer_.clear();
  append_value(buffer_, record);
  builder_.add_bytes(buffer_);
  ++message_count_;
}

void OutputHasher::finish_claim(OutputClaim& claim) {
  claim.message_count = message_count_;
  claim.digest = builder_.finish_digest();
}

ByteVector encode_output_statement(const ClusterId& cluster, const OutputClaim& claim) {
  ByteVector bytes;
  append_value(bytes, Domain::kOutputExtract);
  append_value(bytes, cluster);
  append_value(bytes, claim);
  return bytes;
}

}  // namespace slotlog::protocol
