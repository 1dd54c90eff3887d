#pragma once

#include <utility>
#include <vector>

#include "protocol/store.h"

namespace slotlog::consensus {

// The uncommitted batches in a Store. Each descends from the root, which is the committed tip.
class BatchTree {
 public:
  struct Node {
    protocol::LogTip tip;
    protocol::Position parent;
    protocol::BatchHandle handle{};
    // The record bytes from the first root of this tree up to the end of the batch.
    std::uint64_t end_offset = 0;
    // This replica voted or signed for the batch, so a certificate may depend on its copy.
    bool is_pinned = false;
    // Bit r is set if replica r reported the batch committed.
    std::uint8_t reporter_mask = 0;
  };

  BatchTree(protocol::Store& store, const protocol::LogTip& root) : store_(store), root_(root) {}

  [[nodiscard]] const protocol::LogTip& get_root() const { return root_; }

  // Node pointers are valid until the tree changes.
  [[nodiscard]] const Node* find_node(const protocol::Position& position) const;
  Node* find_node(const protocol::Position& position) {
    return const_cast<Node*>(std::as_const(*this).find_node(position));
  }
  // Finds the root or a node.
  [[nodiscard]] const protocol::LogTip* find_tip(const protocol::Position& position) const;
  [[nodiscard]] bool contains(const protocol::Position& position) const {
    return find_tip(position) != nullptr;
  }

  // True if the tree contains `position` and it is or descends from `ancestor`. Any `ancestor` at
  // or below the root's batch number qualifies: what it shares with the committed log is below it.
  [[nodiscard]] bool extends(const protocol::Position& position,
                             const protocol::Position& ancestor) const;

  // The record bytes from the root to `position`; 0 if the tree has no such node.
  [[nodiscard]] std::uint64_t count_bytes(const protocol::Position& position) const {
    const Node* node = find_node(position);
    return node == nullptr ? 0 : node->end_offset - root_offset_;
  }

  // The nodes from the root's child to `position`, which the tree contains.
  void collect_path(const protocol::Position& position, std::vector<const Node*>& path) const;

  // Requires that the tree contains `parent` and not the batch.
  Node& add_node(const protocol::Position& parent, const protocol::LogTip& tip,
                 protocol::BatchHandle handle, std::size_t record_size);
  // Adds a batch that survived a restart, as pinned. Discards it if it has no parent.
  void restore_node(protocol::BatchHandle handle);

  void pin_path(const protocol::Position& position);
  void clear_reporters();

  // Commits the root's child with this tip in the store, and discards every conflicting batch.
  void advance_root(const protocol::LogTip& tip);

  // Discards every batch that is not `position` or its ancestor. Spares pinned ones on request.
  void discard_branches(const protocol::Position& position, bool keeps_pinned);

 private:
  using Level = std::vector<Node>;

  Level& get_level(std::uint64_t batch_number) {
    return levels_[batch_number & (levels_.size() - 1)];
  }
  [[nodiscard]] const Level* find_level(std::uint64_t batch_number) const;
  void grow_levels();
  template <class Predicate>
  void discard_nodes(const Predicate& predicate);

  protocol::Store& store_;
  protocol::LogTip root_;
  std::uint64_t root_offset_ = 0;
  // A ring indexed by batch number, with a power-of-two size. Levels keep their allocations.
  std::vector<Level> levels_{2 * protocol::kPipelineDepth};
  // The number of levels in use, which follow the root.
  std::uint64_t height_ = 0;
};

}  // namespace slotlog::consensus
