#include "engine/output_importer.h"

#include <algorithm>

namespace slotlog::engine {
namespace {

using namespace protocol;

// The first segment of `list` that has an entry of `name`.
const SegmentName* find_overlap(const SegmentList& list, const SegmentName& name) {
  const auto found = std::ranges::lower_bound(list, name.first_index, {}, &SegmentName::last_index);
  return found != list.end() && found->first_index <= name.last_index ? &*found : nullptr;
}

// The median of the indexes inside `name` at which a segment of `list` starts, or follows one's
// end. Splitting there rewrites each message a logarithmic number of times.
std::optional<std::uint64_t> find_middle_boundary(const SegmentList& list,
                                                  const SegmentName& name) {
  std::vector<std::uint64_t> boundaries;
  for (auto other = std::ranges::lower_bound(list, name.first_index, {}, &SegmentName::last_index);
       other != list.end() && other->first_index <= name.last_index; ++other) {
    if (other->first_index > name.first_index) boundaries.push_back(other->first_index);
    if (other->last_index < name.last_index) boundaries.push_back(other->last_index + 1);
  }
  return boundaries.empty() ? std::nullopt : std::optional(boundaries[boundaries.size() / 2]);
}

// Two valid lists never share segments that overlap each other, so the result is valid too.
SegmentList compute_agreed_list(const SegmentList& base, const std::vector<SegmentList>& lists) {
  std::map<std::uint64_t, SegmentName> agreed;
  for (const SegmentName& name : base) agreed[name.first_index] = name;
  for (std::size_t number = 0; number < lists.size(); ++number) {
    for (const SegmentName& name : lists[number]) {
      const SegmentName* other = find_overlap(lists[(number + 1) % lists.size()], name);
      if (other != nullptr && *other == name && find_overlap(base, name) == nullptr) {
        agreed[name.first_index] = name;
      }
    }
  }
  SegmentList list;
  for (const auto& [first_index, name] : agreed) list.push_back(name);
  return list;
}

// Whether a peer has yet to split a segment whose messages this engine holds too.
bool awaits_split(const SegmentList& held, const SegmentList& peer_list) {
  return std::ranges::any_of(held, [&](const SegmentName& name) {
    const SegmentName* other = find_overlap(peer_list, name);
    return other != nullptr &&
           (other->first_index != name.first_index || other->last_index != name.last_index);
  });
}

}  // namespace

void OutputImporter::poll_import(const EngineLedger& ledger) {
  if (is_complete_ && store_version_ == store_->get_version() && ledger_ == ledger) return;
  store_version_ = store_->get_version();
  ledger_ = ledger;
  record_.reset();
  is_own_output_certified_ = false;
  unshared_segments_.clear();
  const Manifest& manifest = store_->get_manifest();
  const std::uint64_t import_index = get_value(ledger.import_index);
  is_complete_ = import_index == 0 &&
                 (!manifest.is_migrated || ledger.certificates[0].log_index != LogIndex{});
  if (is_complete_) return;
  if (import_index == 0) {
    record_ = EngineImport{.held = mirror_->store_list({})};
    return;
  }
  const SegmentList* base = mirror_->poll_list(ledger.imported_output);
  if (base == nullptr || manifest.certified_index < import_index) return;
  if (base->empty() && ledger.imported_output != ObjectDigest{}) {
    is_complete_ = true;  // No engine has that list any more, so none can extend it.
    return;
  }

  bool has_all_lists = true;
  std::vector<SegmentList> lists;
  std::set<crypto::Digest> used_lists{ledger.imported_output.digest};
  bool have_peers_logged = true;
  for (const ReplicaId peer : list_peers(engine_)) {
    const ObjectDigest& digest = ledger.engines[peer].latest_import.held;
    const SegmentList* list = mirror_->poll_list(digest);
    has_all_lists &= list != nullptr;
    have_peers_logged &= digest != ObjectDigest{};
    lists.push_back(list == nullptr ? SegmentList() : *list);
    used_lists.insert(digest.digest);
  }
  SegmentList held;
  // In a new cluster, the correct peer's list makes those of a faulty peer irrelevant.
  const bool may_split = manifest.is_migrated || (have_peers_logged && has_all_lists);
  if (!list_held_segments(import_index, *base, may_split ? lists : std::span<SegmentList>(), held))
    return;
  is_own_output_certified_ = held.empty();
  const bool is_split = !awaits_split(held, lists[0]) && !awaits_split(held, lists[1]);
  select_merge(*base, lists);
  lists.push_back(held);
  const SegmentList agreed = compute_agreed_list(*base, lists);
  const bool is_certified = agreed == *base;
  record_ = {ledger.imported_output, mirror_->store_list(held),
             is_certified ? ledger.imported_output : mirror_->store_list(agreed)};
  const EngineImport& logged = ledger.engines[engine_].latest_import;
  is_complete_ = !merger_ && has_all_lists && is_split && is_certified && logged == *record_;
  if (is_complete_ && manifest.is_migrated) {
    std::ranges::copy_if(held, std::back_inserter(unshared_segments_), [&](const auto& name) {
      return store_->find_segment(name.first_index)->is_complete &&
             find_overlap(lists[0], name) == nullptr && find_overlap(lists[1], name) == nullptr;
    });
  }
  // Until then, a record that this engine has submitted may name any of its lists.
  if (logged != *record_) return;
  used_lists.insert({logged.held.digest, logged.agreed.digest});
  mirror_->remove_lists_except(used_lists);
}

void OutputImporter::select_merge(const SegmentList& base,
                                  std::span<const SegmentList> peer_lists) {
  for (const SegmentName& name : peer_lists[0]) {
    const SegmentName* other = find_overlap(peer_lists[1], name);
    if (other == nullptr || find_overlap(base, name) != nullptr) continue;
    const SegmentMerger::PeerNames names{name, *other};
    const auto merged = merged_names_.find(name.first_index);
    const auto is_unsuitable = [&](const StoredSegment& own) {
      return own.name == name || own.name == *other || own.name.first_index != name.first_index ||
             own.name.last_index != name.last_index;
    };
    if (!SegmentMerger::can_merge(names) || name.last_index > get_value(ledger_.import_index) ||
        name.last_index <= store_->get_manifest().trimmed_index ||
        (merged != merged_names_.end() && merged->second == names) ||
        std::ranges::any_of(store_->find_segments(name.first_index, name.last_index),
                            is_unsuitable)) {
      continue;
    }
    if (!merger_ || merger_->get_names() != names)
      merger_.emplace(names, *store_, mirror_->get_client());
    return;
  }
  merger_.reset();
}

void OutputImporter::poll_merge() {
  // select_merge() has not seen a later version of the store.
  if (!merger_ || store_version_ != store_->get_version() || !merger_->poll_merge()) return;
  merged_names_[merger_->get_names()[0].first_index] = merger_->get_names();
  merger_.reset();
}

bool OutputImporter::list_held_segments(std::uint64_t last_index, const SegmentList& base,
                                        std::span<const SegmentList> peer_lists,
                                        SegmentList& held) {
  for (const auto& [name, is_complete] : store_->find_segments(0, last_index)) {
    const SegmentName* certified = find_overlap(base, name);
    const auto index = store_->get_output().find_index(name.first_index);
    if (!index || (certified != nullptr && *certified == name)) continue;
    std::optional<std::uint64_t> boundary = find_middle_boundary(base, name);
    if (index->is_imported && std::ranges::none_of(peer_lists, [&name = name](const auto& list) {
          const SegmentName* other = find_overlap(list, name);
          return other != nullptr && *other == name;
        })) {
      for (const SegmentList& list : peer_lists) {
        if (!boundary) boundary = find_middle_boundary(list, name);
      }
    }
    if (!index->is_imported || boundary) {
      rewrite_segment(*index, boundary);
      return false;
    }
    if (certified == nullptr) held.push_back(name);
  }
  return true;
}

void OutputImporter::rewrite_segment(const SegmentIndex& index,
                                     std::optional<std::uint64_t> boundary) {
  const std::filesystem::path& directory = store_->get_directory();
  const WrittenSegment source{index,
                              get_file_path(directory, FileKind::kOutput, index.name.first_index)};
  std::vector<WrittenSegment> pieces;
  const auto add_piece = [&](std::uint64_t first_index, std::uint64_t last_index) {
    pieces.push_back(rewrite_imported_segments(directory, first_index, last_index, {&source, 1}));
  };
  try {
    if (boundary) add_piece(index.name.first_index, *boundary - 1);
    add_piece(boundary.value_or(index.name.first_index), index.name.last_index);
  } catch (const std::system_error&) {
    for (const WrittenSegment& piece : pieces) std::filesystem::remove(piece.path);
    throw;
  }
  store_->add_segments(pieces);
}

}  // namespace slotlog::engine
