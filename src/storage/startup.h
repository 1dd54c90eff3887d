#pragma once

#include "storage/offline/inspection.h"
#include "storage/segments/segment_links.h"

namespace slotlog::storage {

// Completes an interrupted installation, and moves aside a log that cannot be continued. Returns
// the result of check_segments().
LinkFingerprints select_log(const Options& options);

// Turns what inspect_replica() found into files that a replica can continue. It durably marks a
// damaged replica as recovering before it changes anything else. Afterwards `inspection` has a disk
// state, and a buffer whose entries are all valid. Valid blocks after its log are detached.
void prepare_replica_files(const Options& options, Inspection& inspection);

// Publishes the batches of a shutdown record in `store`.
void restore_uncommitted_batches(const ShutdownRecord& record, protocol::Store& store);

}  // namespace slotlog::storage
