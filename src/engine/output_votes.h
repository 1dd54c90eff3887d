#pragma once

#include "engine/output_files.h"
#include "protocol/engine_messages.h"

// An engine stores its peers' signatures of each segment. With one of them, its copy has the word
// of two engines, even if the signer has since lost its files. These functions block.
namespace slotlog::engine {

// Nothing unless `digests` are those of the segment's blocks.
[[nodiscard]] std::optional<protocol::OutputDescriptor> describe_segment(
    const OutputSegment& segment, std::span<const BlockDigest> digests);

// Nothing unless the segment is stored with its digests, and ends at or below `verified_index`.
[[nodiscard]] std::optional<protocol::OutputVote> sign_output_segment(const Context& context,
                                                                      std::uint64_t first_index,
                                                                      std::uint64_t verified_index);

// Returns false unless `vote` is valid and describes a stored segment.
bool store_output_vote(const Context& context, const protocol::OutputVote& vote);

// Whether a readable vote of `signer` is stored for the segment. It does not check the signature.
[[nodiscard]] bool has_output_vote(const Context& context, std::uint64_t first_index,
                                   protocol::ReplicaId signer);

// A valid vote of the list `votes` that an engine other than `source` has signed.
[[nodiscard]] std::optional<protocol::OutputVote> find_second_vote(const Context& context,
                                                                   ByteSpan votes,
                                                                   protocol::ReplicaId source);

}  // namespace slotlog::engine
