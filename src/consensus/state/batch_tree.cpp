#include "consensus/state/batch_tree.h"

#include <algorithm>

#include "base/prefetch.h"

namespace slotlog::consensus {

using namespace protocol;

const BatchTree::Level* BatchTree::find_level(std::uint64_t batch_number) const {
  // Wraps to a large value for a batch at or below the root.
  const std::uint64_t depth = batch_number - root_.position.batch_number - 1;
  return depth < height_ ? &levels_[batch_number & (levels_.size() - 1)] : nullptr;
}

void BatchTree::grow_levels() {
  std::vector<Level> levels(2 * levels_.size());
  for (std::uint64_t depth = 1; depth <= height_; ++depth) {
    const std::uint64_t batch_number = root_.position.batch_number + depth;
    levels[batch_number & (levels.size() - 1)] = std::move(get_level(batch_number));
  }
  levels_ = std::move(levels);
}

const BatchTree::Node* BatchTree::find_node(const Position& position) const {
  const Level* level = find_level(position.batch_number);
  if (level == nullptr) return nullptr;
  for (const Node& node : *level) {
    if (node.tip.position.digest == position.digest) return &node;
  }
  return nullptr;
}

const LogTip* BatchTree::find_tip(const Position& position) const {
  if (position == root_.position) return &root_;
  const Node* node = find_node(position);
  return node == nullptr ? nullptr : &node->tip;
}

bool BatchTree::extends(const Position& position, const Position& ancestor) const {
  if (ancestor.batch_number <= root_.position.batch_number) return contains(position);
  const Node* node = find_node(position);
  // The tree holds each node's ancestors. A walk per committed batch would take quadratic time.
  if (node != nullptr && position.batch_number >= ancestor.batch_number &&
      find_level(ancestor.batch_number)->size() == 1) {
    return contains(ancestor);
  }
  while (node != nullptr && node->tip.position.batch_number > ancestor.batch_number) {
    node = find_node(node->parent);
  }
  return node != nullptr && node->tip.position == ancestor;
}

void BatchTree::collect_path(const Position& position, std::vector<const Node*>& path) const {
  path.clear();
  for (const Node* node = find_node(position); node != nullptr; node = find_node(node->parent)) {
    path.push_back(node);
  }
  std::ranges::reverse(path);
}

BatchTree::Node& BatchTree::add_node(const Position& parent, const LogTip& tip, BatchHandle handle,
                                     std::size_t record_size) {
  const Node node{tip, parent, handle, root_offset_ + count_bytes(parent) + record_size};
  if (parent.batch_number == root_.position.batch_number + height_) {
    if (height_ == levels_.size()) grow_levels();
    ++height_;
    // Levels leave the cache within one lap.
    prefetch_for_write(&get_level(tip.position.batch_number + 6));
    const auto* upcoming =
        reinterpret_cast<const std::byte*>(get_level(tip.position.batch_number + 2).data());
    for (std::size_t offset = 0; upcoming != nullptr && offset < sizeof(Node) + 64; offset += 64) {
      prefetch_for_write(upcoming + offset);
    }
  }
  return get_level(node.tip.position.batch_number).emplace_back(node);
}

void BatchTree::restore_node(BatchHandle handle) {
  const DigestedBatch batch = store_.get_batch(handle);
  const BatchHeader& header = batch.record.header;
  std::vector<Position> parents{root_.position};
  if (const Level* level = find_level(header.position.batch_number - 1)) {
    for (const Node& node : *level) parents.push_back(node.tip.position);
  }
  const auto parent = std::ranges::find_if(
      parents, [&](const Position& candidate) { return is_child_of(batch, candidate); });
  if (parent == parents.end() || contains(header.position)) {
    store_.discard_batch(handle);
  } else {
    add_node(*parent, get_tip(header), handle, header.record_size).is_pinned = true;
  }
}

void BatchTree::pin_path(const Position& position) {
  for (Node* node = find_node(position); node != nullptr && !node->is_pinned;
       node = find_node(node->parent)) {
    node->is_pinned = true;
  }
}

// Also discards the descendants of each discarded node.
template <class Predicate>
void BatchTree::discard_nodes(const Predicate& predicate) {
  const std::uint64_t root_number = root_.position.batch_number;
  for (std::uint64_t depth = 1; depth <= height_; ++depth) {
    std::erase_if(get_level(root_number + depth), [&](const Node& node) {
      if (contains(node.parent) && !predicate(node)) return false;
      store_.discard_batch(node.handle);
      return true;
    });
  }
  while (height_ > 0 && get_level(root_number + height_).empty()) --height_;
}

void BatchTree::clear_reporters() {
  for (std::uint64_t depth = 1; depth <= height_; ++depth) {
    for (Node& node : get_level(root_.position.batch_number + depth)) node.reporter_mask = 0;
  }
}

void BatchTree::advance_root(const LogTip& tip) {
  Level& level = get_level(tip.position.batch_number);
  if (level.size() > 1) {
    discard_nodes([&](const Node& node) {
      return node.parent == root_.position && node.tip.position != tip.position;
    });
  }
  store_.commit_batch(level.front().handle);
  root_offset_ = level.front().end_offset;
  level.clear();
  root_ = tip;
  --height_;
}

void BatchTree::discard_branches(const Position& position, bool keeps_pinned) {
  std::vector<const Node*> path;
  collect_path(position, path);
  std::vector<Position> kept(path.size());
  std::ranges::transform(path, kept.begin(), [](const Node* node) { return node->tip.position; });
  discard_nodes([&](const Node& node) {
    const std::uint64_t depth = node.parent.batch_number - root_.position.batch_number;
    const bool is_on_path = depth < kept.size() && kept[depth] == node.tip.position;
    return !is_on_path && !(keeps_pinned && node.is_pinned);
  });
}

}  // namespace slotlog::consensus
