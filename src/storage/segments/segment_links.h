#pragma once

#include <map>

#include "storage/format/options.h"
#include "storage/segments/segment_catalog.h"

// Keeps a replica from serving segment files that are not of its log, such as ones that were copied
// from the wrong archive.
//
// A segment is *linked* if its last block ends at the position at which the next segment starts.
// That check reads up to 1 MiB, so the manifest lists a fingerprint of each checked link: both
// files' first sectors, which hold their salts, and the size and last sector of the earlier file.
// The list is only a cache. Whoever adds or replaces a file leaves it unlisted, and so checked.
namespace slotlog::storage {

// By the earlier segment of the link.
using LinkFingerprints = std::map<SegmentId, std::uint64_t>;

// Reads two sectors of each segment, and checks every unlisted link. Throws InputError, before any
// change, for a segment of another cluster, generation or history. Damage is left to the repair.
// Stores the log's start if that file is missing or damaged.
LinkFingerprints check_segments(const Options& options);

// Lists the links of a running replica's segments.
class LinkRecorder {
 public:
  // `fingerprints` is the result of check_segments(). The references must outlive this object.
  LinkRecorder(const Options& options, const SegmentCatalog& catalog,
               LinkFingerprints fingerprints);

  // For the start: the closed segments that end before the next one begins. The scrubber may take
  // hours to reach them.
  [[nodiscard]] std::vector<SegmentId> find_damaged_segments() const;
  // Checks at most one link, and stores the list once enough of it is new. Ignores I/O errors,
  // which only leave more checks to the next start.
  void poll_links();

 private:
  void check_next_link();

  const Options* options_;
  const SegmentCatalog* catalog_;
  LinkFingerprints fingerprints_;
  std::size_t unstored_count_;
  // The segments from `first_id_` to before `next_id_` have been checked.
  SegmentId first_id_;
  SegmentId next_id_;
};

}  // namespace slotlog::storage
