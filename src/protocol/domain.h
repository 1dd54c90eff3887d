#pragma once

#include <cstdint>

namespace slotlog::protocol {

// The first byte of everything hashed or signed, so that no input is valid for two purposes.
enum class Domain : std::uint8_t {
  kOrder = 1,
  // Of a batch without blocks.
  kChainOfOrders = 2,
  kViewRequest = 3,
  kCertify = 4,
  kCheckpoint = 5,
  kSignedOrders = 6,
  kAttach = 7,
  // Of a batch with BatchForm::kOrderDigests.
  kBlockOfDigests = 8,
  kChainOfBlocks = 9,
  kChainOfHaltedBlocks = 10,
  kBlock = 11,
  kOrderBatch = 12,
  kReadOutput = 16,
  kSnapshot = 17,
  kOutputSegment = 18,
  kCommand = 20,
  kMembershipChange = 21,
  kExtract = 24,
  kExtractedOrders = 25,
  kOutputExtract = 26,
  kExtractedOutput = 27,
};

}  // namespace slotlog::protocol
