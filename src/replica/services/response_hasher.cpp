#include "replica/services/response_hasher.h"

#include <boost/asio/post.hpp>

#include "protocol/batch_record.h"

namespace slotlog::replica {

void ResponseHasher::add_response(const protocol::FetchResponse& response) {
  Job& job = jobs_[added_count_++ % jobs_.size()];
  job.records.assign(response.records.begin(), response.records.end());
  job.response = response;
  job.response.records = job.records;
  boost::asio::post(*pool_, [&job, poller = poller_] {
    if (!protocol::verify_record_chain(job.records, job.digests)) job.digests.clear();
    job.is_finished.store(true, std::memory_order_release);
    poller->wake();
  });
}

bool ResponseHasher::has_result() const {
  return jobs_[passed_count_ % jobs_.size()].is_finished.load(std::memory_order_acquire);
}

void ResponseHasher::pass_result(MessageQueue& queue) {
  Job& job = jobs_[passed_count_++ % jobs_.size()];
  queue.push_message<ReceivedMessage>(
      DigestedResponse{job.response, std::as_bytes(std::span(job.digests))});
  job.is_finished.store(false, std::memory_order_relaxed);
}

}  // namespace slotlog::replica
