#include "engine/extract_signer.h"

#include <numeric>

namespace slotlog::engine {
namespace {

using namespace protocol;
using State = OutputExtractAnswer::State;

constexpr std::ptrdiff_t kMaxLinksPerSubscriber = 4;
// Hashing a block takes about 40 us.
constexpr Duration kStepInterval = std::chrono::microseconds(400);
constexpr Duration kAnswerInterval = std::chrono::milliseconds(100);

}  // namespace

void ExtractSigner::add_link(std::unique_ptr<link::Link> link) {
  const auto has_peer = [&](const Scan& scan) { return scan.link->get_peer() == link->get_peer(); };
  if (std::ranges::count_if(scans_, has_peer) < kMaxLinksPerSubscriber)
    scans_.emplace_back().link = std::move(link);
}

std::size_t ExtractSigner::poll_links(MonotonicTime now, std::uint64_t complete_index,
                                      ring::ReadBuffer& read_buffer) {
  if (now < step_time_) return 1;
  step_time_ = now + kStepInterval;
  scans_.splice(scans_.end(), scans_, scans_.begin());
  Scan& scan = scans_.back();
  OutputExtractAnswer& answer = scan.answer;
  bool is_valid = !scan.link->is_closed() && context_->has_current_key(*scan.link);
  if (const std::optional<ByteSpan> record = scan.link->receive(read_buffer)) {
    const std::optional<OutputQuery> query = decode_value<OutputQuery>(*record);
    is_valid &= query && !std::exchange(scan.has_query, true);
    answer.claim.query = query.value_or(OutputQuery{});
  }
  if (!is_valid) {
    scans_.pop_back();
    return 1;
  }
  const State state = answer.state;
  if (scan.has_query && state == State::kScanning &&
      LogIndex{complete_index} >= answer.claim.query.last_index) {
    if (scan.low == 0) {
      scan.cursor = {get_value(answer.claim.query.firm)};
      scan.low = 1;
      scan.high = history_->get_last_sequence(scan.cursor.output_id) + 1;
    }
    scan.low < scan.high ? search_start(scan) : hash_messages(scan);
  }
  if (scan.has_query && (now >= scan.answer_time || answer.state != state)) {
    scan.answer_time = now + kAnswerInterval;
    send_buffer_.clear();
    append_value(send_buffer_, answer);
    scan.link->send(send_buffer_);
    scan.link->flush();
  }
  return 1;
}

// The first probe is at sequence 1, and finds the oldest retained message.
void ExtractSigner::search_start(Scan& scan) {
  const std::uint64_t probe =
      scan.answer.step_count == 0 ? 1 : std::midpoint(scan.low, scan.high - 1);
  const OutputChunk chunk = history_->read_chunk(scan.cursor);
  const LogIndex after_index = scan.answer.claim.query.after_index;
  ByteSpan records = chunk.records;
  if (OutputRecord record; chunk.first_sequence > probe) {
    scan.low = std::min(chunk.first_sequence, scan.high);
    scan.has_lower_bound =
        probe == 1 && context_->last_incomplete_index.load() <= get_value(after_index);
  } else if (!read_value(records, record)) {
    return;
  } else if (record.index <= after_index) {
    scan.low = probe + 1;
    scan.has_lower_bound = true;
  } else {
    scan.high = probe;
  }
  ++scan.answer.step_count;
  scan.cursor = {scan.cursor.output_id,
                 scan.low < scan.high ? std::midpoint(scan.low, scan.high - 1) : scan.low};
}

void ExtractSigner::hash_messages(Scan& scan) {
  OutputExtractAnswer& answer = scan.answer;
  const std::uint64_t sequence = scan.cursor.next_sequence;
  const OutputChunk chunk = history_->read_chunk(scan.cursor);
  if (!scan.has_lower_bound || chunk.first_sequence != sequence) {
    answer.state = State::kNotRetained;
    return;
  }
  bool has_ended = sequence > chunk.last_sequence;
  visit_list<OutputRecord>(chunk.records, [&](const OutputRecord& record) {
    has_ended |= record.index > answer.claim.query.last_index;
    if (!has_ended) scan.hasher.add_message(record);
  });
  if (!chunk.records.empty()) ++answer.step_count;
  if (!has_ended) return;
  answer.claim.output_generation = static_cast<std::uint32_t>(context_->get_void_output().size());
  answer.claim.first_sequence = scan.low;
  scan.hasher.finish_claim(answer.claim);
  answer.signature = context_->get_credentials().secret_key.sign_message(
      encode_output_statement(context_->config.get_cluster_id(), answer.claim));
  answer.state = State::kSigned;
}

}  // namespace slotlog::engine
