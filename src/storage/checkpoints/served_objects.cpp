#include "storage/checkpoints/served_objects.h"

#include "storage/checkpoints/checkpoint_files.h"

namespace slotlog::storage {
namespace {

// A requester downloads the offers of at most two peers.
constexpr std::size_t kMaxOpenTables = 2;

}  // namespace

fetch::ReadResult ServedObjects::read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                             MutableByteSpan output) {
  if (fetch::ReplicaObject{name.kind} != fetch::ReplicaObject::kTable) {
    return segments_.read_object(name, offset, output);
  }
  const std::filesystem::path path = get_table_path(data_directory_, name.last);
  auto table = std::ranges::find(tables_, path, &File::get_path);
  if (table == tables_.end()) {
    auto file = File::open_existing(path, O_RDONLY);
    if (!file) return {};
    if (tables_.size() == kMaxOpenTables) tables_.pop_back();
    table = tables_.insert(tables_.begin(), std::move(*file));
  }
  const std::size_t size = read_encoded_table(*table, offset, output).size();
  return {size, size < output.size()};
}

void ServedObjects::close_objects() {
  segments_.close_objects();
  tables_.clear();
}

}  // namespace slotlog::storage
