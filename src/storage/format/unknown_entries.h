#pragma once

#include <string_view>

#include "protocol/batch_record.h"

namespace slotlog::storage {

// Throws InputError if `batch` has an undamaged entry whose kind or command this program does not
// know. An entry is undamaged if its block matches its digest. Pass no digests if a checksum has
// covered the record. `subject` names the file.
void refuse_unknown_entries(const protocol::DigestedBatch& batch, std::string_view subject);

}  // namespace slotlog::storage
