#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <new>
#include <utility>

#include "base/bytes.h"
#include "base/units.h"

namespace slotlog::gateway {

// Carries calls from one thread to the `Target` of another, in order and in batches. A task is a
// closure and some bytes, stored contiguously. The queue grows instead of blocking, so a cycle of
// queues cannot deadlock. Each connection's flow-control windows bound its size.
template <class Target>
class TaskQueue {
 public:
  TaskQueue() : write_chunk_(new Chunk(kChunkBytes)), read_chunk_(write_chunk_) {}
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;
  // Destroys the remaining tasks without calling them.
  ~TaskQueue() {
    write_chunk_->end.store(write_offset_);
    consume_tasks(nullptr);
    delete read_chunk_;
    delete spare_chunk_.load();
  }

  // Call it before either thread starts. flush_tasks() calls `target.wake()`.
  void set_target(Target& target) { target_ = &target; }

  // Producer. The consumer calls `task(target, bytes)` with a copy of `bytes`.
  template <class Task>
  void post_task(ByteSpan bytes, Task task) {
    static_assert(alignof(Task) <= alignof(Header));
    const std::size_t size = round_up(sizeof(Header) + sizeof(Task) + bytes.size());
    if (size > write_chunk_->capacity - write_offset_) append_chunk(size);
    std::byte* start = write_chunk_->bytes.get() + write_offset_;
    new (start) Header{&consume_task<Task>, static_cast<std::uint32_t>(size),
                       static_cast<std::uint32_t>(bytes.size())};
    new (start + sizeof(Header)) Task(std::move(task));
    copy_bytes(bytes, start + sizeof(Header) + sizeof(Task));
    write_offset_ += size;
    has_new_tasks_ = true;
  }

  // Producer. The consumer calls `task(target)`.
  template <class Task>
  void post_task(Task task) {
    post_task(
        {}, [task = std::move(task)](Target& target, ByteSpan /*bytes*/) mutable { task(target); });
  }

  // Producer. Publishes the posted tasks.
  void flush_tasks() {
    if (!std::exchange(has_new_tasks_, false)) return;
    write_chunk_->end.store(write_offset_, std::memory_order_release);
    target_->wake();
  }

  // Consumer. Returns the number of tasks.
  std::size_t run_tasks() { return consume_tasks(target_); }

 private:
  static constexpr std::size_t kChunkBytes = 64 * kKibibyte;

  struct Header {
    void (*consume)(std::byte* task, std::size_t byte_count, Target* target);
    std::uint32_t total_size;
    std::uint32_t byte_count;
  };

  struct alignas(kCacheLineSize) Chunk {
    explicit Chunk(std::size_t size)
        : capacity(size), bytes(std::make_unique_for_overwrite<std::byte[]>(size)) {}

    const std::size_t capacity;
    const std::unique_ptr<std::byte[]> bytes;
    // Of the published tasks. It is final once `next` is set.
    alignas(kCacheLineSize) std::atomic<std::size_t> end = 0;
    std::atomic<Chunk*> next = nullptr;
  };

  static constexpr std::size_t round_up(std::size_t size) {
    return (size + alignof(Header) - 1) / alignof(Header) * alignof(Header);
  }

  template <class Task>
  static void consume_task(std::byte* storage, std::size_t byte_count, Target* target) {
    const std::unique_ptr<Task, decltype(&std::destroy_at<Task>)> task(
        std::launder(reinterpret_cast<Task*>(storage)), &std::destroy_at<Task>);
    if (target != nullptr) (*task)(*target, ByteSpan(storage + sizeof(Task), byte_count));
  }

  void append_chunk(std::size_t min_size) {
    Chunk* chunk = min_size <= kChunkBytes ? spare_chunk_.exchange(nullptr) : nullptr;
    if (chunk == nullptr) chunk = new Chunk(std::max(min_size, kChunkBytes));
    write_chunk_->end.store(std::exchange(write_offset_, 0), std::memory_order_release);
    std::exchange(write_chunk_, chunk)->next.store(chunk, std::memory_order_release);
  }

  std::size_t consume_tasks(Target* target) {
    for (std::size_t task_count = 0;;) {
      Chunk* next = read_chunk_->next.load(std::memory_order_acquire);
      const std::size_t end = read_chunk_->end.load(std::memory_order_acquire);
      for (; read_offset_ < end; ++task_count) {
        std::byte* start = read_chunk_->bytes.get() + read_offset_;
        const Header header = *std::launder(reinterpret_cast<Header*>(start));
        read_offset_ += header.total_size;
        header.consume(start + sizeof(Header), header.byte_count, target);
      }
      if (next == nullptr) return task_count;
      read_offset_ = 0;
      read_chunk_->end.store(0, std::memory_order_relaxed);
      read_chunk_->next.store(nullptr, std::memory_order_relaxed);
      delete spare_chunk_.exchange(std::exchange(read_chunk_, next));
    }
  }

  alignas(kCacheLineSize) Target* target_ = nullptr;
  std::atomic<Chunk*> spare_chunk_ = nullptr;
  alignas(kCacheLineSize) Chunk* write_chunk_;
  std::size_t write_offset_ = 0;
  bool has_new_tasks_ = false;
  alignas(kCacheLineSize) Chunk* read_chunk_;
  std::size_t read_offset_ = 0;
};

}  // namespace slotlog::gateway
