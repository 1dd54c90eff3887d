#include "slotlog/routing_map.h"

#include "protocol/hash_partition.h"
#include "slotlog/errors.h"

namespace slotlog {

RoutingMap::RoutingMap(std::uint32_t hash_partition_count, Table table)
    : hash_partition_count_(hash_partition_count), table_(std::move(table)) {
  if (hash_partition_count == 0) throw InputError("hash_partition_count is 0, expected at least 1");
}

std::uint32_t RoutingMap::find_partition(std::string_view key) const {
  if (const auto found = table_.find(key); found != table_.end()) return found->second;
  return protocol::find_hash_partition(key, hash_partition_count_);
}

}  // namespace slotlog
