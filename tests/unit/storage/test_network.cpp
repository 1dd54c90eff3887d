#include "unit/storage/test_network.h"

namespace slotlog::storage {

using namespace protocol;

void TestNetwork::poll_replica(std::size_t id, MonotonicTime now) {
  // Enough for a query, a download and the next query.
  constexpr int kMaxRoundCount = 3;
  // Bounds a cycle of losses and repetitions.
  constexpr int kMaxRequestsPerRound = 1000;
  ReplicaStorage& storage = (*replicas_)[id].get_storage();
  storage.connect_peers([this](ReplicaId peer, ByteSpan message) {
    const auto decoded = decode_message<fetch::Message>(fetch::unwrap_peer_message(message));
    requests_.emplace_back(peer, std::get<fetch::ReadRequest>(decoded.value()));
  });
  Stores stores;
  bool has_work = true;
  for (int round = 0; round < kMaxRoundCount && has_work; ++round) {
    has_work = storage.poll_maintenance(now) || !requests_.empty();
    (*replicas_)[id].flush();
    for (int count = 0; count < kMaxRequestsPerRound && !requests_.empty(); ++count) {
      const auto [peer, request] = requests_.front();
      requests_.pop_front();
      answer_request(id, peer, request, stores, now);
    }
  }
  requests_.clear();
}

void TestNetwork::answer_request(std::size_t id, ReplicaId peer, const fetch::ReadRequest& request,
                                 Stores& stores, MonotonicTime now) {
  const std::size_t source = get_value(peer);
  if (is_lost(id, source)) return;
  if (!stores[peer]) stores[peer] = (*replicas_)[source].get_storage().create_object_store();
  ByteVector buffer;
  const ByteSpan answer = fetch::answer_request(*stores[peer], request, buffer).message;
  auto response = std::get<fetch::ReadResponse>(decode_message<fetch::Message>(answer).value());
  ByteVector bytes(response.bytes.begin(), response.bytes.end());
  if (is_lost(source, id) ||
      (request.size != 0 && !filter_response(source, request, bytes, response.is_last))) {
    return;
  }
  response.bytes = bytes;
  (*replicas_)[id].get_storage().get_fetcher().handle_message(
      source, encode_message<fetch::Message>(response, buffer), now);
}

std::optional<Checkpoint> find_served_base(ReplicaStorage& storage) {
  const auto certificate = storage.get_transfer_store().find_base_certificate();
  if (!certificate) return std::nullopt;
  const auto store = storage.create_object_store();
  fetch::Fetcher fetcher({store.get()}, {});
  const auto table = std::make_shared<fetch::DigestDownload>(
      fetch::make_table_name(certificate->checkpoint), kMebibyte);
  fetcher.add_download(table);
  while (fetcher.poll_downloads({})) {
  }
  if (table->get_outcome() != fetch::Outcome::kVerified) return std::nullopt;
  return certificate->checkpoint;
}

}  // namespace slotlog::storage
