#include "engine/output_votes.h"

#include "engine/snapshot_store.h"
#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

std::optional<OutputDescriptor> describe_stored_segment(const Context& context,
                                                        std::uint64_t first_index) {
  const std::optional<OutputSegment> segment = load_output_segment(context, first_index);
  if (!segment) return std::nullopt;
  return describe_segment(*segment, load_block_digests(context, first_index));
}

// Whether the signer's key is current, and operator recovery has kept the segment's entries.
bool verify_output_vote(const Context& context, const OutputVote& vote) {
  const auto key = context.find_public_key({link::Role::kEngine, get_value(vote.signer)});
  const ClusterId cluster{context.config.cluster_id, vote.cluster_generation};
  return key &&
         crypto::verify_signature(*key, make_segment_statement(cluster, vote.segment),
                                  vote.signature) &&
         is_index_kept(context, vote.cluster_generation, vote.segment.last_index);
}

}  // namespace

std::optional<OutputDescriptor> describe_segment(const OutputSegment& segment,
                                                 std::span<const BlockDigest> digests) {
  if (digests.size() != segment.blocks.size()) return std::nullopt;
  ByteVector bytes;
  for (std::size_t number = 0; number < digests.size(); ++number) {
    const BlockLocation& location = segment.blocks[number];
    if (!digests[number].matches_location(location)) return std::nullopt;
    append_value(bytes, location);
    append_value(bytes, digests[number].digest);
  }
  return OutputDescriptor{LogIndex{segment.first_index}, LogIndex{segment.last_index},
                          digests.size(), segment.get_size(), crypto::compute_digest({bytes})};
}

std::optional<OutputVote> sign_output_segment(const Context& context, std::uint64_t first_index,
                                              std::uint64_t verified_index) {
  const std::optional<OutputDescriptor> segment = describe_stored_segment(context, first_index);
  if (!segment || get_value(segment->last_index) > verified_index) return std::nullopt;
  return OutputVote{*segment, context.config.generation, context.replica,
                    context.get_credentials().secret_key.sign_message(
                        make_segment_statement(context.config.get_cluster_id(), *segment))};
}

bool store_output_vote(const Context& context, const OutputVote& vote) {
  if (!verify_output_vote(context, vote) ||
      describe_stored_segment(context, get_value(vote.segment.first_index)) != vote.segment) {
    return false;
  }
  write_output_vote(context, vote);
  return true;
}

bool has_output_vote(const Context& context, std::uint64_t first_index, ReplicaId signer) try {
  const ByteVector bytes = read_output_votes(context, first_index);
  ByteSpan votes = bytes;
  for (OutputVote vote; read_value(votes, vote);) {
    if (vote.signer == signer && vote.segment.first_index == LogIndex{first_index}) return true;
  }
  return false;
} catch (const std::system_error&) {
  return false;
}

std::optional<OutputVote> find_second_vote(const Context& context, ByteSpan votes,
                                           ReplicaId source) {
  OutputVote vote;
  for (std::size_t count = 0; count < kReplicaCount && read_value(votes, vote); ++count) {
    if (vote.signer != source && verify_output_vote(context, vote)) return vote;
  }
  return std::nullopt;
}

}  // namespace slotlog::engine
