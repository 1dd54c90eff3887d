#include "replica/services/extract_signer.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace slotlog::replica {

using namespace protocol;

namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(3);
// While the next batch is not committed, or awaits its repair.
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
constexpr int kNiceValue = 10;

}  // namespace

ExtractAnswer ExtractSigner::answer_query(const ExtractQuery& query, MonotonicTime now) {
  if (signed_answer_ && signed_answer_->claim.query == query) return *signed_answer_;
  const bool has_ended =
      scan_.valid() && scan_.wait_for(Duration::zero()) == std::future_status::ready;
  if (scan_.valid() && query == query_) {
    expiry_time_ = now + kRequestTimeout;
    if (!has_ended) return {ExtractState::kScanning, next_index_, {query}};
    const ExtractAnswer answer = scan_.get();
    if (answer.state == ExtractState::kSigned) signed_answer_ = answer;
    // The index of an abandoned scan would hide the progress of the next one.
    if (answer.state != ExtractState::kScanning) return answer;
  }
  if (scan_.valid() && (!has_ended || now < expiry_time_.load())) {
    return {ExtractState::kBusy, {}, {query}};
  }
  query_ = query;
  expiry_time_ = now + kRequestTimeout;
  next_index_ = std::max(query.after_index, LogIndex{1});
  try {
    scan_ = std::async(std::launch::async, &ExtractSigner::scan_log, this, query);
  } catch (const std::system_error&) {
    scan_ = {};  // No thread could start. The next request tries again.
  }
  return {ExtractState::kScanning, next_index_, {query}};
}

void ExtractSigner::stop_scan() {
  expiry_time_ = MonotonicTime::min();
  scan_ = {};
}

ExtractAnswer ExtractSigner::scan_log(const ExtractQuery& query) try {
  ::pthread_setname_np(::pthread_self(), "extract");
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceValue);
  const std::unique_ptr<storage::LogReader> reader = storage_->create_reader();
  ExtractScanner scanner(query);
  std::optional<std::uint64_t> batch_number;
  while (MonotonicTime::clock::now() < expiry_time_.load()) {
    if (!batch_number) batch_number = reader->find_batch_number(next_index_);
    ByteSpan records;
    if (batch_number)
      records = reader->read_batches(*batch_number, UINT64_MAX, kMaxBatchRecordSize);
    if (records.empty()) {
      const LogIndex first_index = reader->get_first_index();
      if (next_index_ < first_index) return {ExtractState::kTrimmed, first_index, {query}};
      std::this_thread::sleep_for(kRetryDelay);
    }
    while (const auto record = read_batch_record(records)) {
      if (const auto claim = scanner.add_batch(*record)) {
        return {ExtractState::kSigned, query.last_index, *claim,
                keyring_->sign_statement(encode_extract_statement(cluster_, *claim))};
      }
      batch_number = record->header.position.batch_number + 1;
      next_index_.store(get_tip(record->header).next_index, std::memory_order_relaxed);
    }
  }
  return {ExtractState::kScanning, next_index_, {query}};
} catch (const std::exception&) {
  // A request must not stop the replica. The next one starts again.
  return {ExtractState::kScanning, {}, {query}};
}

}  // namespace slotlog::replica
