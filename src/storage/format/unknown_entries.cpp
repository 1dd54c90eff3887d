#include "storage/format/unknown_entries.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "protocol/command.h"
#include "protocol/engine_ledger.h"

namespace slotlog::storage {
namespace {

using namespace protocol;

// An Order that the codec does not validate.
struct UncheckedOrder {
  SessionId session{};
  std::uint64_t sequence = 0;
  std::uint8_t type = 0;
  ByteSpan payload;
};

static_assert(get_encoded_size(UncheckedOrder{}) == kOrderHeaderSize);

bool is_known(const Order& order) {
  if (!is_valid(order)) return false;
  if (order.type == EntryType::kAdministration) {
    return decode_command_payload(order.payload).has_value();
  }
  return order.type != EntryType::kTick || order.payload.empty() ||
         decode_record_payload(order.payload).has_value();
}

// Whether the block that holds the entry at `index` in `batch` matches its digest. No release with
// order digests has an entry that this program does not know.
bool is_undamaged(const DigestedBatch& batch, std::size_t index) {
  if (has_order_digests(batch.record.header)) return false;
  ByteSpan orders = batch.record.get_orders();
  ByteSpan counts = batch.record.get_block_order_counts();
  for (const Digest& digest : batch.digests) {
    const ByteSpan start = orders;
    BlockOrderCount count = 0;
    if (!read_value(counts, count)) return false;
    UncheckedOrder fields;
    for (std::size_t step = 0; step < count; ++step) {
      if (!read_value(orders, fields)) return false;
    }
    if (index < count) {
      return digest == compute_block_digest(start.first(start.size() - orders.size()));
    }
    index -= count;
  }
  return false;
}

}  // namespace

void refuse_unknown_entries(const DigestedBatch& batch, std::string_view subject) {
  ByteSpan orders = batch.record.get_orders();
  UncheckedOrder fields;
  for (std::size_t index = 0; read_value(orders, fields); ++index) {
    const Order order{fields.session, fields.sequence, EntryType{fields.type}, fields.payload};
    if (is_known(order)) continue;
    if (!batch.digests.empty() && !is_undamaged(batch, index)) return;
    throw InputError(fmt::format(
        "{} has an undamaged entry of kind {} at index {} that this program does not understand; "
        "run the release that wrote it",
        subject, fields.type, get_value(batch.record.header.first_index) + index));
  }
}

}  // namespace slotlog::storage
