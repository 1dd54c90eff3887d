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

}  // namespace

void refuse_unknown_entries(const DigestedBatch& batch, std::string_view subject) {
  const std::span<const Digest> digests = batch.order_digests;
  ByteSpan orders = batch.record.get_orders();
  UncheckedOrder fields;
  for (std::size_t index = 0; read_value(orders, fields); ++index) {
    const Order order{fields.session, fields.sequence, EntryType{fields.type}, fields.payload};
    if (is_known(order)) continue;
    if (!digests.empty() &&
        (index >= digests.size() || digests[index] != compute_order_digest(order))) {
      return;
    }
    throw InputError(fmt::format(
        "{} has an undamaged entry of kind {} at index {} that this program does not understand; "
        "run the release that wrote it",
        subject, fields.type, get_value(batch.record.header.first_index) + index));
  }
}

}  // namespace slotlog::storage
