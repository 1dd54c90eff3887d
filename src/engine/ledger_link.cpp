#include "engine/ledger_link.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kQueryInterval = std::chrono::milliseconds(20);
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(500);
constexpr std::size_t kMessagesPerPass = 16;

}  // namespace

LedgerLink::LedgerLink(Context& context, link::Poller& poller)
    : context_(&context),
      channel_(context.config, context.get_replica_credentials(), context.replica,
               client::LinkSharing::kNone, poller) {}

void LedgerLink::poll_link(MonotonicTime now, ring::ReadBuffer& read_buffer) {
  if (channel_.adopt_link()) awaits_answer_ = false;
  link::Link* link = channel_.get_link();
  if (link == nullptr) return;
  if (link->is_closed() || channel_.is_link_outdated()) return channel_.drop_link();
  for (std::size_t count = 0; count < kMessagesPerPass; ++count) {
    const std::optional<ByteSpan> record = link->receive(read_buffer);
    if (!record) break;
    const auto response = decode_message<SubscriberResponse>(*record);
    const auto* answer = response ? std::get_if<EngineLedgerAnswer>(&*response) : nullptr;
    if (answer == nullptr) continue;
    answer_ = *answer;
    awaits_answer_ = has_submitted_ = false;
  }
  if (now < query_time_ + (awaits_answer_ ? kAnswerTimeout : kQueryInterval)) return;
  query_time_ = now;
  awaits_answer_ = true;
  send_request(EngineLedgerQuery{});
  // Full disks may keep a batch uncommitted, and so the replica from becoming current. This record
  // is never new, but lets the replica use its reserve.
  if (answer_ && !is_current()) {
    ByteVector bytes;
    send_request(RecordSubmission{encode_message<EngineRecord>(EngineDigest{}, bytes)});
  }
}

bool LedgerLink::submit_record(const EngineRecord& record) {
  if (!is_current() || !answer_->ledger.is_new({context_->replica, record})) return false;
  if (std::exchange(has_submitted_, true)) return true;
  ByteVector bytes;
  send_request(RecordSubmission{encode_message<EngineRecord>(record, bytes)});
  return true;
}

void LedgerLink::send_request(const SubscriberRequest& request) {
  link::Link* link = channel_.get_link();
  if (link == nullptr) return;
  link->send(encode_message<SubscriberRequest>(request, send_buffer_));
  link->flush();
}

}  // namespace slotlog::engine
