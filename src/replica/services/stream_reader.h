#pragma once

#include <future>
#include <memory>

#include "storage/replica_storage.h"

namespace boost::asio {
class thread_pool;
}

namespace slotlog::replica {

// The thread on which all subscribers' segment reads wait for the disk.
class HistoryThread {
 public:
  HistoryThread();
  HistoryThread(const HistoryThread&) = delete;
  HistoryThread& operator=(const HistoryThread&) = delete;
  ~HistoryThread();

  [[nodiscard]] std::future<ByteVector> start_read(std::packaged_task<ByteVector()> read);
  // Waits for the current read, and abandons the others.
  void stop_thread();

 private:
  std::unique_ptr<boost::asio::thread_pool> pool_;
};

// Reads the log for one subscriber without blocking, so that a reader of old entries does not delay
// the engine's stream.
class StreamReader {
 public:
  // The arguments must outlive this object.
  StreamReader(const storage::ReplicaStorage& storage, HistoryThread& history_thread)
      : storage_(&storage), reader_(storage.create_reader()), history_thread_(&history_thread) {}

  // Returns at most kMaxBatchRecordSize bytes of whole records, from the batch that holds the
  // committed `index`. They are empty if it is damaged or absent, and valid until the next call.
  // Returns nothing while the disk is being read. `batch_number` saves a search if it is known.
  std::optional<ByteSpan> read_records(protocol::LogIndex index,
                                       std::optional<std::uint64_t> batch_number);

  [[nodiscard]] protocol::LogIndex get_committed_index() const {
    return reader_->get_committed_index();
  }
  [[nodiscard]] protocol::LogIndex get_first_index() const { return reader_->get_first_index(); }
  [[nodiscard]] bool is_trimmed(protocol::LogIndex index) const {
    return storage_->find_start_after_trim(index).has_value();
  }

 private:
  ByteSpan take_history(protocol::LogIndex index);

  const storage::ReplicaStorage* storage_;
  // While `read_` is valid, only the history thread calls its non-const methods.
  std::shared_ptr<storage::LogReader> reader_;
  HistoryThread* history_thread_;
  std::future<ByteVector> read_;
  protocol::LogIndex read_index_{};
  // The result of the last read, and how much of it has been returned.
  ByteVector history_;
  std::size_t history_offset_ = 0;
};

}  // namespace slotlog::replica
