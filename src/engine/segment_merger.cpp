#include "engine/segment_merger.h"

#include "base/read_error_guard.h"
#include "engine_store/replica_reserve.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

// A faulty peer chooses the sizes in its list. An index of this size has 120,000 tables.
constexpr std::uint64_t kMaxIndexBytes = 8 * kMebibyte;
constexpr std::uint64_t kMaxExtraOutputBytes = 64 * kMebibyte;
constexpr std::string_view kDirectoryName = "merging";

// The intact messages of a segment in order of table and block. It trusts no field, and throws
// std::system_error for an unreadable block, which the merged segment would omit.
class MessageCursor {
 public:
  struct Message {
    std::pair<OutputId, std::uint64_t> position;
    OutputRecord record;
  };

  MessageCursor(const std::filesystem::path& directory, const SegmentIndex& index)
      : path_(get_file_path(directory, FileKind::kOutput, index.name.first_index)),
        tables_(index.tables.rbegin(), index.tables.rend()) {
    advance_cursor();
  }
  MessageCursor(MessageCursor&&) = delete;

  // Nothing at the end.
  [[nodiscard]] const std::optional<Message>& get_message() const { return message_; }

  void advance_cursor() {
    for (OutputRecord record;;) {
      if (read_value(records_, record)) {
        message_ = {{block_.output_id, block_.first_sequence++}, record};
        return;
      }
      records_ = {};
      if (!blocks_.empty()) {
        block_ = blocks_.back();
        blocks_.pop_back();
        if (block_.object.size <= kMaxBlockBytes) records_ = bytes_ = read_extent(block_);
      } else if (!tables_.empty()) {
        blocks_ = decode_list<Extent>(read_extent(tables_.back()));
        std::ranges::reverse(blocks_);
        tables_.pop_back();
      } else {
        return message_.reset();
      }
    }
  }

 private:
  [[nodiscard]] ByteVector read_extent(const Extent& extent) const {
    const ReadErrorGuard guard;
    std::optional<ByteVector> bytes = read_object(path_, extent.offset, extent.object);
    if (!bytes) guard.check_reads(path_);
    return std::move(bytes).value_or(ByteVector());
  }

  std::filesystem::path path_;
  // Both are in reverse order.
  std::vector<Extent> tables_;
  std::vector<Extent> blocks_;
  Extent block_;
  ByteVector bytes_;
  ByteSpan records_;
  std::optional<Message> message_;
};

bool has_tables_within_output(const SegmentIndex& index) {
  std::uint64_t free_bytes = index.name.output_size;
  return std::ranges::all_of(index.tables, [&](const Extent& table) {
    return table.object.size <= std::exchange(free_bytes, free_bytes - table.object.size);
  });
}

}  // namespace

bool SegmentMerger::can_merge(const PeerNames& names) {
  const auto& [first, second] = names;
  const auto [min_size, max_size] = std::minmax(first.output_size, second.output_size);
  return first != second && first.first_index == second.first_index &&
         first.last_index == second.last_index &&
         std::max(first.index.size, second.index.size) <= kMaxIndexBytes &&
         max_size / 2 <= min_size + kMaxExtraOutputBytes;
}

SegmentMerger::SegmentMerger(const PeerNames& names, EngineStore& store, ObjectClient& client)
    : names_(names), store_(&store), client_(&client) {
  std::filesystem::remove_all(store.get_directory() / kDirectoryName);
}

SegmentMerger::~SegmentMerger() {
  std::error_code error;
  std::filesystem::remove_all(store_->get_directory() / kDirectoryName, error);
}

std::filesystem::path SegmentMerger::get_copy_directory(std::size_t number) const {
  return store_->get_directory() / kDirectoryName / std::to_string(number);
}

bool SegmentMerger::poll_merge() {
  check_replica_reserve(store_->get_directory(), store_->get_disk_reserve_bytes());
  if (fetch_) {
    fetch_->poll_fetch();
    if (!fetch_->has_ended()) return false;
    if (fetch_->get_missing_extent()) return true;
    fetch_.reset();
  }
  if (indexes_.size() == names_.size()) {
    write_result();
    return true;
  }
  const SegmentName& name = names_.at(indexes_.size());
  const std::optional<ByteVector> bytes = client_->poll_object(FileKind::kIndex, name.index);
  if (!bytes) return client_->is_absent(FileKind::kIndex, name.index);
  const std::optional<SegmentIndex> index = decode_segment_index(*bytes);
  if (!index || index->name != name || !has_tables_within_output(*index)) return true;
  const std::filesystem::path directory = get_copy_directory(indexes_.size());
  std::filesystem::create_directories(get_file_path(directory, FileKind::kOutput, 0).parent_path());
  fetch_.emplace(directory, indexes_.emplace_back(*index), *client_);
  return false;
}

// Each written message comes from a correct engine's cursor at the lowest position, so a faulty
// peer's order does not matter.
void SegmentMerger::write_result() {
  const SegmentName& name = names_[0];
  const auto own_index = store_->get_output().find_index(name.first_index);
  std::array<MessageCursor, 3> cursors{
      {{store_->get_directory(), own_index ? *own_index : SegmentIndex{}},
       {get_copy_directory(0), indexes_[0]},
       {get_copy_directory(1), indexes_[1]}}};
  ImportedSegmentWriter writer(store_->get_directory(), name.first_index, name.last_index);
  for (;;) {
    std::optional<MessageCursor::Message> lowest;
    for (const MessageCursor& cursor : cursors) {
      const auto& message = cursor.get_message();
      if (message && (!lowest || message->position < lowest->position)) lowest = message;
    }
    if (!lowest) break;
    const auto is_lowest = [&](const MessageCursor& cursor) {
      return cursor.get_message() && cursor.get_message()->position == lowest->position;
    };
    const auto& [own, first, second] = cursors;
    if (is_lowest(own) ||
        (is_lowest(first) && is_lowest(second) &&
         second.get_message()->record.index == lowest->record.index &&
         are_equal_bytes(second.get_message()->record.payload, lowest->record.payload))) {
      writer.append_message(lowest->position.first, lowest->position.second, lowest->record);
    }
    for (MessageCursor& cursor : cursors) {
      if (is_lowest(cursor)) cursor.advance_cursor();
    }
  }
  const WrittenSegment segment = writer.finish_segment();
  if (!segment.index.tables.empty()) store_->add_segments({&segment, 1});
}

}  // namespace slotlog::engine
