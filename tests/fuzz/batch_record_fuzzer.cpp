// Reads the input as batch records, and also builds a valid record from it and damages one byte,
// because random input never has a valid chain digest.

#include <fuzzer/FuzzedDataProvider.h>

#include "fuzz/fuzz_support.h"
#include "protocol/batch_record.h"

namespace slotlog::protocol {
namespace {

bool is_first_record_of_log(ByteSpan input) {
  const std::optional<BatchRecord> record = read_batch_record(input);
  std::vector<Digest> digests;
  return record && verify_batch_record(*record, LogTip{}, digests) && input.empty();
}

void check_damaged_record(FuzzedDataProvider& provider) {
  constexpr std::size_t kMaxOrderCount = 8;
  const auto timestamp_ns = provider.ConsumeIntegral<std::uint64_t>();
  std::vector<ByteVector> payloads(provider.ConsumeIntegralInRange<std::size_t>(1, kMaxOrderCount));
  std::vector<Order> orders;
  for (ByteVector& payload : payloads) {
    payload.resize(provider.ConsumeIntegralInRange<std::size_t>(1, kMaxPayloadSize));
    orders.push_back({.session = SessionId{provider.ConsumeIntegral<std::uint64_t>()},
                      .sequence = orders.size() + 1,
                      .payload = payload});
  }
  // A batch of disk format 1 has no blocks.
  std::vector<BlockOrderCount> block_order_counts;
  for (std::size_t remaining_count = provider.ConsumeBool() ? orders.size() : 0;
       remaining_count > 0; remaining_count -= block_order_counts.back()) {
    block_order_counts.push_back(static_cast<BlockOrderCount>(
        provider.ConsumeIntegralInRange<std::size_t>(1, remaining_count)));
  }
  const BatchForm form = provider.PickValueInArray(
      {BatchForm::kOrderDigests, BatchForm::kBlockDigests, BatchForm::kHalted});
  ByteVector record = make_batch_record(LogTip{}, timestamp_ns, orders, block_order_counts, form);
  fuzz::check_property(is_first_record_of_log(record), "a built record verifies");

  const auto offset = provider.ConsumeIntegralInRange<std::size_t>(0, record.size() - 1);
  record[offset] ^= std::byte{provider.ConsumeIntegralInRange<std::uint8_t>(1, 255)};
  fuzz::check_property(!is_first_record_of_log(record), "a damaged record is refused");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  is_first_record_of_log(fuzz::cast_to_bytes(data, size));
  FuzzedDataProvider provider(data, size);
  check_damaged_record(provider);
  return 0;
}

}  // namespace slotlog::protocol
