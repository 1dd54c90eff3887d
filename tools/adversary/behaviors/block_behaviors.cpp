// Lies about the lanes' blocks, and about the cuts that consist of them.
#include "adversary/behaviors/behavior.h"
#include "adversary/behaviors/message_fields.h"

namespace slotlog::adversary {
namespace {

using namespace protocol;

// Applies one filter to the messages that it sends as leader and to those that it gets as follower.
class BidirectionalBehavior : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_input(ReplicaId /*source*/, PeerMessage& message) final {
    return filter_message(message);
  }
  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) final {
    return filter_message(message);
  }

 private:
  virtual Verdict filter_message(PeerMessage& message) = 0;
};

// Loses every copy of each fourth block, so the later blocks and the cuts follow a gap.
class SkipBlocks final : public BidirectionalBehavior {
 public:
  using BidirectionalBehavior::BidirectionalBehavior;

 private:
  Verdict filter_message(PeerMessage& message) override {
    const auto* block = std::get_if<ProposeBlock>(&message);
    return block != nullptr && block->number % 4 == 0 ? Verdict::kDrop : Verdict::kPass;
  }
};

// Sends each block again under the next number, also when it is not the leader.
class RepeatBlocks final : public BidirectionalBehavior {
 public:
  using BidirectionalBehavior::BidirectionalBehavior;

 private:
  Verdict filter_message(PeerMessage& message) override {
    if (const auto* block = std::get_if<ProposeBlock>(&message)) {
      ProposeBlock copy = *block;
      context_.send_to_peers(copy);
      ++copy.number;
      context_.send_to_peers(copy);
    }
    return Verdict::kPass;
  }
};

// Hides the blocks of one firm's lane from the core. As leader it sends those blocks and takes them
// into no cut, and as follower it votes for no cut that has one.
class StarveLane final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_order(const Order& order, const Digest& /*digest*/) override {
    is_starved_ |= get_firm(order.session) == context_.options.censored_firm;
    return Verdict::kPass;
  }
  Verdict filter_block_report() override { return is_starved_ ? Verdict::kDrop : Verdict::kPass; }

 private:
  bool is_starved_ = false;
};

// Makes cuts skip, repeat or reorder blocks, or misstate their lanes.
class FalsifyCuts final : public BidirectionalBehavior {
 public:
  using BidirectionalBehavior::BidirectionalBehavior;

 private:
  Verdict filter_message(PeerMessage& message) override {
    auto* cut = std::get_if<Propose>(&message);
    if (cut == nullptr || cut->ranges.empty()) return Verdict::kPass;
    std::vector<BlockRange> ranges;
    visit_list<BlockRange>(cut->ranges, [&](const BlockRange& range) { ranges.push_back(range); });
    const std::span<const Digest> original = crypto::cast_to_digests(cut->block_digests);
    std::vector<Digest> digests(original.begin(), original.end());
    falsify_lists(ranges, digests);
    ranges_.clear();
    for (const BlockRange& range : ranges) append_value(ranges_, range);
    digests_ = std::move(digests);
    cut->ranges = ranges_;
    cut->block_digests = std::as_bytes(std::span(digests_));
    return Verdict::kPass;
  }

  void falsify_lists(std::vector<BlockRange>& ranges, std::vector<Digest>& digests) {
    BlockRange& range = ranges[context_.random.draw_below(ranges.size())];
    switch (context_.random.draw_below(7)) {
      case 0:
        ++range.first_number;
        return;
      case 1:
        --range.first_number;
        return;
      case 2:
        range.first_number = UINT64_MAX - context_.random.draw_below(2);
        return;
      case 3:
        ++range.count;
        [[fallthrough]];
      case 4:
        return digests.push_back(digests.front());
      case 5:
        return ranges.pop_back();
      default:
        std::swap(ranges.front().count, ranges.back().count);
        std::ranges::reverse(digests);
    }
  }

  ByteVector ranges_;
  std::vector<Digest> digests_;
};

// Proposes or echoes sessions of a neighboring firm, which belongs to another lane if there is one.
class NameForeignSessions final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    if (auto* block = std::get_if<ProposeBlock>(&message)) {
      buffer_.assign(block->slots.begin(), block->slots.end());
      append_value(buffer_, find_foreign_slot(context_.latest_session));
      block->slots = buffer_;
    } else if (auto* echo = std::get_if<Echo>(&message)) {
      ByteVector descriptors;
      visit_list<OrderDescriptor>(echo->descriptors, [&](OrderDescriptor descriptor) {
        descriptor.session = make_session_id(find_foreign_slot(descriptor.session),
                                             get_generation(descriptor.session));
        append_value(descriptors, descriptor);
      });
      context_.send_to_peers(Echo{echo->view, echo->is_first, descriptors, echo->command_count});
    }
    return Verdict::kPass;
  }

 private:
  static SessionSlot find_foreign_slot(SessionId session) {
    return make_session_slot(FirmId{get_value(get_firm(session)) ^ 1U},
                             get_session_number(get_slot(session)));
  }

  ByteVector buffer_;
};

// Inverts the mark of first echoes. As leader it thereby names any other version by its slot alone.
class FalsifyFirstEchoes final : public BidirectionalBehavior {
 public:
  using BidirectionalBehavior::BidirectionalBehavior;

 private:
  Verdict filter_message(PeerMessage& message) override {
    if (auto* echo = std::get_if<Echo>(&message)) echo->is_first = !echo->is_first;
    return Verdict::kPass;
  }
};

// Labels some blocks and echoes with the previous or the next number of operators' commands.
class FalsifyCommandCounts final : public Behavior {
 public:
  using Behavior::Behavior;

  Verdict filter_peer_output(ReplicaId /*destination*/, PeerMessage& message) override {
    const std::uint64_t offset = context_.random.draw_element(std::array{0ULL, 1ULL, -1ULL});
    if (auto* block = std::get_if<ProposeBlock>(&message)) block->command_count += offset;
    if (auto* echo = std::get_if<Echo>(&message)) echo->command_count += offset;
    return Verdict::kPass;
  }
};

}  // namespace

std::vector<BehaviorType> list_block_behaviors() {
  return {define_behavior<SkipBlocks>("skip-blocks"),
          define_behavior<RepeatBlocks>("repeat-blocks"),
          define_behavior<StarveLane>("starve-lane"),
          define_behavior<FalsifyCuts>("false-cuts"),
          define_behavior<NameForeignSessions>("foreign-sessions", kNeedsEchoes),
          define_behavior<FalsifyFirstEchoes>("false-first-echoes", kNeedsEchoes),
          define_behavior<FalsifyCommandCounts>("false-command-counts", kNeedsEchoes)};
}

}  // namespace slotlog::adversary
