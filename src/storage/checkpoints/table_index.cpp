#include "storage/checkpoints/table_index.h"

#include <algorithm>

namespace slotlog::storage {

using protocol::CheckpointCertificate;
using protocol::LogIndex;

void TableIndex::add_table(std::uint64_t batch_number, LogIndex last_index) {
  const std::scoped_lock lock(mutex_);
  tables_.emplace(batch_number, last_index);
  if (certificates_.contains(batch_number))
    certified_index_ = std::max(certified_index_, last_index);
}

void TableIndex::add_certificate(const CheckpointCertificate& certificate) {
  const std::scoped_lock lock(mutex_);
  certificates_.emplace(certificate.checkpoint.position.batch_number, certificate);
  const auto table = tables_.find(certificate.checkpoint.position.batch_number);
  if (table != tables_.end()) certified_index_ = std::max(certified_index_, table->second);
}

LogIndex TableIndex::get_certified_index() const {
  const std::scoped_lock lock(mutex_);
  return certified_index_;
}

void TableIndex::set_limit(LogIndex limit) {
  const std::scoped_lock lock(mutex_);
  limit_ = limit;
}

void TableIndex::advance_base_past_limit() {
  const std::scoped_lock lock(mutex_);
  const auto table = std::ranges::find_if(tables_, [this](const auto& candidate) {
    return candidate.second > limit_ && certificates_.contains(candidate.first);
  });
  if (table != tables_.end()) {
    lowest_base_batch_number_ = std::max(lowest_base_batch_number_, table->first);
  }
}

TableIndex::Tables::const_iterator TableIndex::find_base() const {
  auto base = tables_.end();
  for (auto table = tables_.lower_bound(lowest_base_batch_number_); table != tables_.end();
       ++table) {
    if (certificates_.contains(table->first) &&
        (base == tables_.end() || table->second <= limit_)) {
      base = table;
    }
  }
  return base;
}

// Keeping this table lets the base advance when certificates, or the limit, lag by many tables. One
// that a later certificate has passed may never get its own.
TableIndex::Tables::const_iterator TableIndex::find_next_base() const {
  const auto base = find_base();
  return std::find_if(base == tables_.end() ? tables_.begin() : std::next(base), tables_.end(),
                      [&](const auto& table) {
                        const auto certificate = certificates_.lower_bound(table.first);
                        return certificate == certificates_.end() ||
                               certificate->first == table.first;
                      });
}

std::optional<CheckpointCertificate> TableIndex::find_base_certificate() const {
  const std::scoped_lock lock(mutex_);
  const auto base = find_base();
  return base == tables_.end() ? std::nullopt : std::optional(certificates_.at(base->first));
}

std::optional<CheckpointCertificate> TableIndex::find_newest_certificate() const {
  const std::scoped_lock lock(mutex_);
  for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
    if (certificates_.contains(table->first)) return certificates_.at(table->first);
  }
  return std::nullopt;
}

LogIndex TableIndex::get_last_trimmable_index() const {
  const std::scoped_lock lock(mutex_);
  const auto base = find_base();
  if (base == tables_.end() || tables_.size() < kNewestTableCount ||
      (base->second > limit_ && base->first != lowest_base_batch_number_)) {
    return {};
  }
  return std::min({base->second, limit_, std::prev(tables_.end(), kNewestTableCount)->second});
}

std::vector<std::uint64_t> TableIndex::take_obsolete_tables() {
  const std::scoped_lock lock(mutex_);
  std::vector<std::uint64_t> obsolete;
  if (tables_.size() <= kNewestTableCount) return obsolete;
  const auto base = find_base();
  const auto next_base = find_next_base();
  const auto end = std::prev(tables_.cend(), kNewestTableCount);
  for (auto table = tables_.cbegin(); table != end; ++table) {
    if (table != base && table != next_base) obsolete.push_back(table->first);
  }
  for (const std::uint64_t batch_number : obsolete) tables_.erase(batch_number);
  certificates_.erase(certificates_.begin(), certificates_.lower_bound(tables_.begin()->first));
  return obsolete;
}

}  // namespace slotlog::storage
