#include "replica/services/stream_reader.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace slotlog::replica {

using namespace protocol;

namespace {

constexpr std::size_t kHistoryBytesPerRead = std::size_t{1} << 20;

ByteSpan read_batches_at(storage::LogReader& reader, LogIndex index,
                         std::optional<std::uint64_t> batch_number) {
  if (!batch_number) batch_number = reader.find_batch_number(index);
  return batch_number ? reader.read_batches(*batch_number, UINT64_MAX, kMaxBatchRecordSize)
                      : ByteSpan();
}

ByteVector read_history(storage::LogReader& reader, LogIndex index,
                        std::optional<std::uint64_t> batch_number) {
  ByteVector history;
  // If a backfill added the entry during a failed read, the reader would report damage.
  if (index < reader.get_first_index()) return history;
  history.reserve(kHistoryBytesPerRead + kMaxBatchRecordSize);
  do {
    ByteSpan records = read_batches_at(reader, index, batch_number);
    if (records.empty()) break;
    history.insert(history.end(), records.begin(), records.end());
    while (const auto record = read_batch_record(records)) {
      index = get_tip(record->header).next_index;
      batch_number = record->header.position.batch_number + 1;
    }
  } while (history.size() < kHistoryBytesPerRead && index <= reader.get_committed_index());
  return history;
}

}  // namespace

HistoryThread::HistoryThread() : pool_(std::make_unique<boost::asio::thread_pool>(1)) {
  boost::asio::post(*pool_, [] { ::pthread_setname_np(::pthread_self(), "history"); });
}

HistoryThread::~HistoryThread() = default;

std::future<ByteVector> HistoryThread::start_read(std::packaged_task<ByteVector()> read) {
  std::future<ByteVector> result = read.get_future();
  boost::asio::post(*pool_, std::move(read));
  return result;
}

void HistoryThread::stop_thread() {
  pool_->stop();
  pool_->join();
}

std::optional<ByteSpan> StreamReader::read_records(LogIndex index,
                                                   std::optional<std::uint64_t> batch_number) {
  if (read_.valid()) {
    if (read_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return std::nullopt;
    history_ = read_.get();
    history_offset_ = 0;
    if (history_.empty() && index == read_index_) return ByteSpan();
  }
  if (const ByteSpan history = take_history(index); !history.empty()) return history;
  history_ = ByteVector();
  history_offset_ = 0;
  const ByteSpan records = reader_->read_buffered_batches(index, kMaxBatchRecordSize);
  if (!records.empty()) return records;
  read_index_ = index;
  read_ = history_thread_->start_read(
      std::packaged_task<ByteVector()>([reader = reader_, index, batch_number] {
        return read_history(*reader, index, batch_number);
      }));
  return std::nullopt;
}

// Empty unless the next record holds `index`, which a new subscription may have changed.
ByteSpan StreamReader::take_history(LogIndex index) {
  const ByteSpan records = ByteSpan(history_).subspan(history_offset_);
  ByteSpan remaining = records;
  auto record = read_batch_record(remaining);
  if (!record || index < record->header.first_index ||
      index >= get_tip(record->header).next_index) {
    return {};
  }
  std::size_t size = 0;
  for (; record && size + record->bytes.size() <= kMaxBatchRecordSize;
       record = read_batch_record(remaining)) {
    size += record->bytes.size();
  }
  history_offset_ += size;
  return records.first(size);
}

}  // namespace slotlog::replica
