#include "engine/output_vote_collector.h"

#include <fmt/format.h>

#include "engine/output_votes.h"

namespace slotlog::engine {
namespace {

constexpr Duration kQueueInterval = std::chrono::milliseconds(100);
// A renewal replaces the votes that were damaged or deleted.
constexpr Duration kRenewalInterval = std::chrono::minutes(10);

}  // namespace

void OutputVoteCollector::poll_votes(MonotonicTime now) try {
  if (!peer_->get_output_offer(now)) {
    // The peer may return with a new key.
    OutputVoteCollector collector(*context_, *peer_);
    collector.fetched_indexes_.swap(fetched_indexes_);
    *this = std::move(collector);
    return;
  }
  if (requested_index_) {
    if (peer_->is_vote_pending() && now < response_deadline_) return;
    store_response(*std::exchange(requested_index_, std::nullopt));
  }
  if (!fetched_indexes_.empty()) queued_indexes_.push_back(*fetched_indexes_.begin());
  if (queued_indexes_.empty() && now >= queue_time_) queue_segments(now);
  if (queued_indexes_.empty()) return;
  requested_index_ = queued_indexes_.back();
  queued_indexes_.pop_back();
  request_results_[*requested_index_] = false;
  response_deadline_ = now + protocol::kEngineStallTimeout;
  peer_->request_output_vote({protocol::LogIndex{*requested_index_}});
} catch (const std::system_error& error) {
  context_->report_event(fmt::format("cannot store a signature of output: {}", error.what()));
}

void OutputVoteCollector::add_unsigned_segments() {
  for (const std::uint64_t first_index : list_expected_segments(*context_)) {
    if (has_block_digests(*context_, first_index) &&
        !has_output_vote(*context_, first_index, peer_->get_id())) {
      add_fetched_segment(first_index);
    }
  }
}

void OutputVoteCollector::store_response(std::uint64_t first_index) {
  fetched_indexes_.erase(first_index);
  const std::optional<protocol::OutputVote> vote = peer_->take_output_vote();
  request_results_[first_index] = vote && store_output_vote(*context_, *vote);
}

void OutputVoteCollector::queue_segments(MonotonicTime now) {
  queue_time_ = now + kQueueInterval;
  if (now >= renewal_time_) {
    renewal_time_ = now + kRenewalInterval;
    request_results_.clear();
  } else if (now >= retry_time_) {
    if (std::erase_if(request_results_, [](const auto& result) { return !result.second; }) == 0) {
      retry_interval_.reset_delay();
    } else {
      retry_interval_.double_delay();
    }
    retry_time_ = now + retry_interval_.get_delay();
  }
  queued_indexes_ = list_expected_segments(*context_);
  std::erase_if(queued_indexes_, [this](std::uint64_t first_index) {
    return first_index > get_value(peer_->get_certified_index()) ||
           request_results_.contains(first_index);
  });
}

}  // namespace slotlog::engine
