#include "consensus/checkpoint/checkpoint_transfer.h"

namespace slotlog::consensus {
namespace {

using namespace protocol;

// Above the size of any encoded table. Bounds the memory that a faulty peer's chunks take.
constexpr std::uint64_t get_max_table_size(std::uint64_t slot_count) {
  return (std::uint64_t{16} << 20) + slot_count * kSessionWindow * 2 * sizeof(Acknowledgment);
}

}  // namespace

CheckpointTransfer::CheckpointTransfer(ReplicaId id, const TransferSettings& settings,
                                       std::size_t slot_count, const Authenticator& authenticator,
                                       TransferStore& store, const SendToPeer& send)
    : tick_interval_(settings.tick_interval),
      server_(settings, store, send),
      fetcher_(id, settings, get_max_table_size(slot_count), authenticator, store, send) {}

bool CheckpointTransfer::handle_message(ReplicaId source, ByteSpan message) {
  const auto decoded = decode_message<PeerMessage>(message);
  if (!decoded) return false;
  if (const auto* progress = std::get_if<LogProgress>(&*decoded)) {
    server_.handle_progress(source, *progress);
  } else if (const auto* request = std::get_if<TableRequest>(&*decoded)) {
    server_.handle_request(source, *request);
  } else if (const auto* offer = std::get_if<CheckpointOffer>(&*decoded)) {
    fetcher_.handle_offer(source, *offer);
  } else if (const auto* chunk = std::get_if<TableChunk>(&*decoded)) {
    fetcher_.handle_chunk(source, *chunk);
  } else if (const auto* response = std::get_if<CertificateRepairResponse>(&*decoded)) {
    return fetcher_.handle_confirmation(source, response->certificate.checkpoint);
  } else {
    return false;
  }
  return true;
}

void CheckpointTransfer::run_timers(MonotonicTime now, std::uint64_t next_batch_number,
                                    const FetchProgress& progress) {
  if (now < next_tick_time_) return;
  next_tick_time_ = now + tick_interval_;
  server_.run_tick();
  fetcher_.run_tick(next_batch_number, progress);
}

}  // namespace slotlog::consensus
