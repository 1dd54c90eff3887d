#pragma once

#include "faulty_firm.h"

// Correct clients, and so direct firms, except for some of their batches. See Behavior::run_step.
namespace slotlog::faulty_client {

// One replica gets a batch's orders in two batches.
bool split_batches(FaultyFirm& firm, std::uint64_t step);
// Each replica gets a batch twice, and its last orders in a third one, which one of them gets
// first.
bool repeat_batches(FaultyFirm& firm, std::uint64_t step);
// The replicas get the second half of a batch first, one of them with each half reversed.
bool reorder_batches(FaultyFirm& firm, std::uint64_t step);
// One replica gets a batch with the same number and first order, but another last order.
bool equivocate_batches(FaultyFirm& firm, std::uint64_t step);
// An empty order, and one of the next firm, precede the last order of a batch.
bool add_invalid_orders(FaultyFirm& firm, std::uint64_t step);

}  // namespace slotlog::faulty_client
