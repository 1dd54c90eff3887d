#include "replica/services/extract_signer.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace slotlog::replica {

using namespace protocol;

namespace {

// While the range is not on the disk, or the next batch awaits its repair.
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
constexpr int kNiceValue = 10;

}  // namespace

ExtractAnswer ExtractSigner::answer_query(const link::PeerIdentity& requester,
                                          const ExtractQuery& query, MonotonicTime now) {
  auto& [signed_answer, scan] = requesters_[requester];
  if (signed_answer && signed_answer->claim.query == query) return *signed_answer;
  const bool has_ended =
      scan.result.valid() && scan.result.wait_for(Duration::zero()) == std::future_status::ready;
  if (scan.result.valid() && query == scan.query) {
    scan.expiry_time = now + kExtractQueryTimeout;
    if (!has_ended) return {ExtractState::kScanning, scan.next_index, {query}};
    const ExtractAnswer answer = scan.result.get();
    if (answer.state == ExtractState::kSigned) signed_answer = answer;
    // The index of an abandoned scan would hide the progress of the next one.
    if (answer.state != ExtractState::kScanning) return answer;
  }
  if (scan.result.valid() && (!has_ended || now < scan.expiry_time.load())) {
    return {ExtractState::kBusy, scan.next_index, {query}};
  }
  scan.query = query;
  scan.expiry_time = now + kExtractQueryTimeout;
  scan.next_index = std::max(query.after_index, LogIndex{1});
  try {
    scan.result =
        std::async(std::launch::async, &ExtractSigner::scan_log, this, std::ref(scan), query);
  } catch (const std::system_error&) {
    scan.result = {};  // No thread could start. The next request tries again.
  }
  return {ExtractState::kScanning, scan.next_index, {query}};
}

void ExtractSigner::stop_scan() {
  for (auto& [identity, requester] : requesters_) requester.scan.expiry_time = MonotonicTime::min();
  requesters_.clear();
}

ExtractAnswer ExtractSigner::scan_log(Scan& scan, const ExtractQuery& query) try {
  ::pthread_setname_np(::pthread_self(), "extract");
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceValue);
  const std::unique_ptr<storage::LogReader> reader = storage_->create_reader();
  ExtractScanner scanner(query);
  std::optional<std::uint64_t> batch_number;
  while (MonotonicTime::clock::now() < scan.expiry_time.load()) {
    if (!batch_number) batch_number = reader->find_batch_number(scan.next_index);
    ByteSpan records;
    // A signature states that this disk has the range, so no recovery can make the extract void.
    if (batch_number && storage_->get_durable_index() >= query.last_index) {
      records = reader->read_batches(*batch_number, UINT64_MAX, kMaxBatchRecordSize);
    }
    if (records.empty()) {
      if (const auto first_index = storage_->find_start_after_trim(scan.next_index)) {
        return {ExtractState::kTrimmed, *first_index, {query}};
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
    while (const auto record = read_batch_record(records)) {
      if (const auto claim = scanner.add_batch(*record)) {
        return {ExtractState::kSigned, query.last_index, *claim,
                keyring_->sign_statement(encode_extract_statement(cluster_, *claim))};
      }
      batch_number = record->header.position.batch_number + 1;
      scan.next_index.store(get_tip(record->header).next_index, std::memory_order_relaxed);
    }
  }
  return {ExtractState::kScanning, scan.next_index, {query}};
} catch (const std::exception&) {
  // A request must not stop the replica. The next one starts again.
  return {ExtractState::kScanning, {}, {query}};
}

}  // namespace slotlog::replica
