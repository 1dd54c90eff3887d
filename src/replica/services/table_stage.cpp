#include "replica/services/table_stage.h"

#include "fetch/table_messages.h"

namespace slotlog::replica {
namespace {

constexpr Duration kOfferInterval = std::chrono::milliseconds(200);
constexpr Duration kBusyInterval = std::chrono::milliseconds(1);
constexpr std::size_t kMessagesPerPass = 16;
// A subscriber must leave the thread to the peers that catch up.
constexpr fetch::ServerLimits kLimits{.bytes_per_second = 100'000'000,
                                      .requests_per_second = 10'000,
                                      .bytes_per_call = 64 * kKibibyte};

}  // namespace

TableStage::Requester::Requester(LinkLease lease, const storage::ReplicaStorage& storage)
    : link(std::move(lease)),
      store(storage.create_object_store()),
      server(
          *store, [this](ByteSpan message) { send_message(fetch::TableResponse{message}); },
          kLimits) {}

template <class Message>
void TableStage::Requester::send_message(const Message& message) {
  link->send(protocol::encode_message<fetch::TableLinkMessage>(message, send_buffer));
}

std::size_t TableStage::run_pass(MonotonicTime now) {
  std::erase_if(requesters_,
                [](const Requester& requester) { return requester.link->is_closed(); });
  while (LinkLease link = links_->take_lease())
    requesters_.emplace_back(std::move(link), *storage_);
  next_deadline_ = MonotonicTime::max();
  std::size_t work_count = 0;
  for (Requester& requester : requesters_) {
    work_count += serve_requester(requester, now);
    next_deadline_ =
        std::min(next_deadline_,
                 requester.server.has_requests() ? now + kBusyInterval : requester.offer_time);
  }
  return work_count;
}

std::size_t TableStage::serve_requester(Requester& requester, MonotonicTime now) {
  if (now >= requester.offer_time) {
    requester.offer_time = now + kOfferInterval;
    if (const auto certificate = storage_->get_transfer_store().find_base_certificate()) {
      requester.send_message(*certificate);
    }
  }
  std::size_t work_count = 0;
  for (; work_count < kMessagesPerPass; ++work_count) {
    const std::optional<ByteSpan> record = requester.link->receive(read_buffer_);
    if (!record) break;
    if (!requester.server.handle_message(*record)) requester.link->count_malformed_message();
  }
  work_count += requester.server.serve_requests(now);
  requester.link->flush();
  return work_count;
}

}  // namespace slotlog::replica
