#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <string>

namespace slotlog::link {

// A server's unauthenticated connections, grouped by ListeningSocket::Accepted::source, so that
// one source's flood evicts only its own.
template <class Value>
class SourceTable {
  // Each list is in order of insertion.
  using Lists = std::map<std::string, std::list<Value>>;

 public:
  // Valid until its value is erased or evicted.
  struct Handle {
    typename Lists::iterator list;
    typename std::list<Value>::iterator value;
  };

  Handle add_value(const std::string& source, Value value) {
    const auto list = lists_.try_emplace(source).first;
    const Handle handle{list, list->second.insert(list->second.end(), std::move(value))};
    ++size_;
    return handle;
  }

  void erase_value(Handle handle) {
    handle.list->second.erase(handle.value);
    if (handle.list->second.empty()) lists_.erase(handle.list);
    --size_;
  }

  // Removes and returns the oldest value of the source that has the most, if there is any.
  std::optional<Value> evict_value() {
    const auto list =
        std::ranges::max_element(lists_, {}, [](const auto& entry) { return entry.second.size(); });
    if (list == lists_.end()) return std::nullopt;
    std::optional<Value> value = std::move(list->second.front());
    erase_value({list, list->second.begin()});
    return value;
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  Lists lists_;
  std::size_t size_ = 0;
};

}  // namespace slotlog::link
