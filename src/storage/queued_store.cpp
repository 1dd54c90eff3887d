#include "storage/queued_store.h"

#include <algorithm>

#include "base/assertion.h"

namespace slotlog::storage {

using namespace protocol;

QueuedStore::QueuedStore(ReplicaStore& target, const BufferCursors& cursors)
    : target_(&target),
      cursors_(&cursors),
      head_(target.get_buffer().get_head()),
      space_limit_(target.get_buffer().get_space_limit()) {}

void QueuedStore::begin_epoch(Epoch epoch, bool is_recovering) {
  submit_group();
  sync_groups();
  const std::scoped_lock lock(sync_mutex_);
  target_->begin_epoch(epoch, is_recovering);
}

void QueuedStore::finish_recovery() {
  open_group().finishes_recovery = true;
  target_->set_mark_obsolete();
}

void QueuedStore::save_view_record(const ViewRecord& record) {
  open_group().view_record = std::make_unique<ViewRecord>(record);
}

void QueuedStore::save_vote_record(const VoteRecord& record) { open_group().vote_record = record; }

QueuedStore::Group& QueuedStore::open_group() {
  if (!std::exchange(has_open_group_, true)) {
    Group& previous = groups_.back();
    previous.next = &groups_.emplace_back(Group{.number = previous.number + 1});
  }
  return groups_.back();
}

QueuedStore::Publication* QueuedStore::add_publication(const BatchHeader& header) {
  if (cursors_->is_disk_full.load(std::memory_order_relaxed)) return nullptr;
  const std::uint64_t end = head_ + get_entry_size(header);
  if (end > space_limit_.load(std::memory_order_acquire)) {
    // The space that the writer has freed is usable once a sync has stored the new tail.
    if (get_synced_number() == get_group_number()) open_group();
    return nullptr;
  }
  return &open_group().publications.emplace_back(
      Publication{.handle = BatchHandle{std::exchange(head_, end)}, .header = header});
}

std::optional<BatchSpace> QueuedStore::reserve_batch(const BatchHeader& header) {
  Publication* publication = add_publication(header);
  if (publication == nullptr) return std::nullopt;
  publication->record.resize(header.record_size);
  publication->digests.resize(count_digests(header));
  return BatchSpace{publication->record, publication->digests};
}

BatchHandle QueuedStore::publish_batch() { return groups_.back().publications.back().handle; }

std::optional<BatchHandle> QueuedStore::publish_cut(const BatchHeader& header,
                                                    std::span<const StoredBlock> blocks) {
  Publication* publication = add_publication(header);
  if (publication == nullptr) return std::nullopt;
  publication->blocks.assign(blocks.begin(), blocks.end());
  return publication->handle;
}

DigestedBatch QueuedStore::get_batch(BatchHandle handle) {
  // Applying a cut frees its blocks.
  const std::scoped_lock lock(apply_mutex_);
  if (get_value(handle) < target_->get_buffer().get_head()) return target_->get_batch(handle);
  const Publication* source = &find_publication(handle);
  if (!source->blocks.empty()) {
    read_batch_.record.resize(source->header.record_size);
    read_batch_.digests.resize(count_digests(source->header));
    target_->get_buffer().get_block_regions().merge_blocks(
        source->header, source->blocks, {read_batch_.record, read_batch_.digests});
    source = &read_batch_;
  }
  ByteSpan input = source->record;
  return {read_batch_record(input).value_or(BatchRecord{}), source->digests};
}

const QueuedStore::Publication& QueuedStore::find_publication(BatchHandle handle) const {
  const auto group = std::find_if(groups_.rbegin(), groups_.rend(), [&](const Group& candidate) {
    return !candidate.publications.empty() && candidate.publications.front().handle <= handle;
  });
  SLOTLOG_ASSERT(group != groups_.rend());
  const auto found =
      std::ranges::lower_bound(group->publications, handle, {}, &Publication::handle);
  SLOTLOG_ASSERT(found != group->publications.end() && found->handle == handle);
  return *found;
}

void QueuedStore::commit_batch(BatchHandle handle) {
  last_commit_offset_ = get_value(handle);
  open_group().resolutions.push_back({handle, /*is_commit=*/true});
}

void QueuedStore::discard_batch(BatchHandle handle) {
  open_group().resolutions.push_back({handle, /*is_commit=*/false});
}

bool QueuedStore::has_headroom() const {
  return target_->get_buffer().has_entry_headroom(
      std::max(last_commit_offset_, cursors_->commit_offset.load(std::memory_order_relaxed)));
}

void QueuedStore::submit_group() {
  if (!std::exchange(has_open_group_, false)) return;
  submitted_number_.store(get_group_number());
  on_submit_();
  for (const std::uint64_t synced = get_synced_number(); groups_.front().number < synced;) {
    groups_.pop_front();
  }
}

bool QueuedStore::sync_groups() {
  const std::scoped_lock lock(sync_mutex_);
  const std::uint64_t submitted_number = submitted_number_.load();
  if (submitted_number == get_synced_number()) return false;
  const MonotonicTime start_time = MonotonicTime::clock::now();
  while (last_applied_->number < submitted_number) {
    last_applied_ = last_applied_->next;
    apply_group(*last_applied_);
  }
  target_->sync_buffer();
  const Duration sync_time = MonotonicTime::clock::now() - start_time;
  sync_time_.store(std::min(sync_time, last_sync_time_), std::memory_order_relaxed);
  last_sync_time_ = sync_time;
  space_limit_.store(target_->get_buffer().get_space_limit(), std::memory_order_release);
  synced_number_.store(submitted_number);
  return true;
}

void QueuedStore::apply_group(const Group& group) {
  const std::scoped_lock lock(apply_mutex_);
  for (const Publication& publication : group.publications) {
    const BatchHandle handle = apply_publication(publication);
    SLOTLOG_ASSERT(handle == publication.handle);
  }
  for (const auto& [handle, is_commit] : group.resolutions) {
    is_commit ? target_->commit_batch(handle) : target_->discard_batch(handle);
  }
  if (group.view_record) target_->save_view_record(*group.view_record);
  if (group.vote_record) target_->save_vote_record(*group.vote_record);
  if (group.finishes_recovery) target_->finish_recovery();
}

// add_publication() has checked the space.
BatchHandle QueuedStore::apply_publication(const Publication& publication) {
  if (!publication.blocks.empty()) {
    const auto handle = target_->publish_cut(publication.header, publication.blocks);
    SLOTLOG_ASSERT(handle.has_value());
    return *handle;
  }
  const auto space = target_->reserve_batch(publication.header);
  SLOTLOG_ASSERT(space.has_value());
  copy_bytes(publication.record, space->record.data());
  std::ranges::copy(publication.digests, space->digests.begin());
  return target_->publish_batch();
}

}  // namespace slotlog::storage
