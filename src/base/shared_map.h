#pragma once

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>
#include <map>
#include <memory>
#include <vector>

#include "base/assertion.h"

namespace slotlog {

// An ordered map whose copies share their elements. A copy takes constant time, and a change copies
// one chunk of elements and the list of chunks. Nothing that is shared is ever written, so copies
// may belong to different threads. A change invalidates this object's iterators and references.
template <class Key, class Value>
class SharedMap {
 public:
  using key_type = Key;
  using mapped_type = Value;
  using value_type = std::pair<Key, Value>;

 private:
  using Chunk = std::vector<value_type>;
  // No chunk is empty.
  using Chunks = std::vector<std::shared_ptr<const Chunk>>;

 public:
  class Iterator
      : public boost::iterator_facade<Iterator, const value_type, std::forward_iterator_tag> {
   public:
    Iterator() = default;

   private:
    friend class SharedMap;
    friend class boost::iterator_core_access;

    Iterator(const Chunks* chunks, std::size_t chunk_index, std::size_t offset)
        : chunks_(chunks), chunk_index_(chunk_index), offset_(offset) {}

    [[nodiscard]] const Chunk& get_chunk() const { return *(*chunks_)[chunk_index_]; }
    [[nodiscard]] const value_type& dereference() const { return get_chunk()[offset_]; }
    [[nodiscard]] bool equal(const Iterator& other) const {
      return chunk_index_ == other.chunk_index_ && offset_ == other.offset_;
    }
    void increment() {
      if (++offset_ < get_chunk().size()) return;
      ++chunk_index_;
      offset_ = 0;
    }

    const Chunks* chunks_ = nullptr;
    std::size_t chunk_index_ = 0;
    std::size_t offset_ = 0;
  };

  SharedMap() = default;
  explicit SharedMap(const std::map<Key, Value>& elements) {
    Chunks chunks;
    for (auto element = elements.begin(); element != elements.end();) {
      Chunk chunk;
      while (element != elements.end() && chunk.size() < kMaxChunkSize) {
        chunk.emplace_back(*element++);
      }
      chunks.push_back(std::make_shared<const Chunk>(std::move(chunk)));
    }
    contents_ = std::make_shared<const Contents>(Contents{std::move(chunks), elements.size()});
  }

  [[nodiscard]] std::size_t size() const { return get_contents().size; }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] Iterator begin() const { return {&get_chunks(), 0, 0}; }
  [[nodiscard]] Iterator end() const { return {&get_chunks(), get_chunks().size(), 0}; }
  // Requires an element.
  [[nodiscard]] const value_type& back() const { return get_chunks().back()->back(); }

  [[nodiscard]] Iterator lower_bound(const Key& key) const {
    return find_first([&](const value_type& element) { return element.first < key; });
  }
  [[nodiscard]] Iterator upper_bound(const Key& key) const {
    return find_first([&](const value_type& element) { return !(key < element.first); });
  }
  [[nodiscard]] Iterator find(const Key& key) const {
    const Iterator found = lower_bound(key);
    return found != end() && found->first == key ? found : end();
  }
  [[nodiscard]] bool contains(const Key& key) const { return find(key) != end(); }
  // Requires the key.
  [[nodiscard]] const Value& at(const Key& key) const {
    const Iterator found = find(key);
    SLOTLOG_ASSERT(found != end());
    return found->second;
  }

  void insert_or_assign(const Key& key, const Value& value) {
    if (empty()) {
      *this = SharedMap(std::map<Key, Value>{{key, value}});
      return;
    }
    Iterator position = lower_bound(key);
    if (position == end()) {
      position = {&get_chunks(), get_chunks().size() - 1, get_chunks().back()->size()};
    }
    Chunk chunk = position.get_chunk();
    const auto element = chunk.begin() + static_cast<std::ptrdiff_t>(position.offset_);
    if (element != chunk.end() && element->first == key) {
      element->second = value;
    } else {
      chunk.emplace(element, key, value);
    }
    replace_chunk(position.chunk_index_, std::move(chunk));
  }

  void erase(const Key& key) {
    const Iterator position = find(key);
    if (position == end()) return;
    Chunk chunk = position.get_chunk();
    chunk.erase(chunk.begin() + static_cast<std::ptrdiff_t>(position.offset_));
    replace_chunk(position.chunk_index_, std::move(chunk));
  }

  bool operator==(const SharedMap& other) const {
    return std::equal(begin(), end(), other.begin(), other.end());
  }

 private:
  static constexpr std::size_t kMaxChunkSize = 128;

  struct Contents {
    Chunks chunks;
    std::size_t size = 0;
  };

  [[nodiscard]] const Contents& get_contents() const {
    static const Contents kEmpty;
    return contents_ ? *contents_ : kEmpty;
  }
  [[nodiscard]] const Chunks& get_chunks() const { return get_contents().chunks; }

  // The first element that fails `precedes`, which holds for a prefix of the elements.
  template <class Predicate>
  [[nodiscard]] Iterator find_first(const Predicate& precedes) const {
    const Chunks& chunks = get_chunks();
    const auto chunk = std::partition_point(
        chunks.begin(), chunks.end(), [&](const auto& other) { return precedes(other->back()); });
    if (chunk == chunks.end()) return end();
    const auto element = std::partition_point((*chunk)->begin(), (*chunk)->end(), precedes);
    return {&chunks, static_cast<std::size_t>(chunk - chunks.begin()),
            static_cast<std::size_t>(element - (*chunk)->begin())};
  }

  void replace_chunk(std::size_t chunk_index, Chunk chunk) {
    Contents contents = get_contents();
    auto position = contents.chunks.begin() + static_cast<std::ptrdiff_t>(chunk_index);
    contents.size = contents.size - (*position)->size() + chunk.size();
    position = contents.chunks.erase(position);
    if (chunk.size() > kMaxChunkSize) {
      const auto middle = chunk.begin() + kMaxChunkSize / 2;
      position =
          contents.chunks.insert(position, std::make_shared<const Chunk>(middle, chunk.end()));
      chunk.erase(middle, chunk.end());
      chunk.shrink_to_fit();
    }
    if (!chunk.empty()) {
      contents.chunks.insert(position, std::make_shared<const Chunk>(std::move(chunk)));
    }
    contents_ = std::make_shared<const Contents>(std::move(contents));
  }

  // Null stands for an empty map.
  std::shared_ptr<const Contents> contents_;
};

}  // namespace slotlog
