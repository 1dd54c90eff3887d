#pragma once

#include <list>

#include "engine/output_history.h"
#include "protocol/output_extract.h"

namespace slotlog::engine {

// On the output thread: answers each link's OutputQuery with a signed claim. All links together get
// a small share of the thread's time.
class ExtractSigner {
 public:
  // The references must outlive this object.
  ExtractSigner(const Context& context, OutputHistory& history)
      : context_(&context), history_(&history) {}

  void add_link(std::unique_ptr<link::Link> link);
  // The history's cursors have become invalid. The subscribers dial again.
  void drop_links() { scans_.clear(); }
  [[nodiscard]] bool has_links() const { return !scans_.empty(); }
  // The history has all output of the entries up to `complete_index`. Returns a work count.
  std::size_t poll_links(MonotonicTime now, std::uint64_t complete_index,
                         ring::ReadBuffer& read_buffer);

 private:
  struct Scan {
    std::unique_ptr<link::Link> link;
    bool has_query = false;
    protocol::OutputExtractAnswer answer;
    MonotonicTime answer_time{};
    OutputCursor cursor;
    // The search for the first message: it is from `low` to `high`. 0 before the search.
    std::uint64_t low = 0;
    std::uint64_t high = 0;
    // The message before `low`, if there is one, is known to precede the range.
    bool has_lower_bound = true;
    protocol::OutputHasher hasher;
  };

  // Each reads at most one block.
  void search_start(Scan& scan);
  void hash_messages(Scan& scan);

  const Context* context_;
  OutputHistory* history_;
  // The next one to advance is first.
  std::list<Scan> scans_;
  MonotonicTime step_time_{};
  ByteVector send_buffer_;
};

}  // namespace slotlog::engine
