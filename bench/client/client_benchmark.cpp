// The CPU cost of the client's protocol logic, without links.

#include <benchmark/benchmark.h>

#include "client/log_stream.h"
#include "client/session.h"
#include "protocol/batch_record.h"

namespace slotlog::client {
namespace {

using namespace protocol;

struct NullEnvironment final : SessionEnvironment {
  void send_request(ReplicaId, ByteSpan) override {}
  void send_attach(ReplicaId) override {}
  void report_result(const OrderResult&) override {}
  void count_false_acknowledgment(ReplicaId) override {}
};

// One iteration submits an order and handles its three acknowledgments. It hashes the order twice:
// once in the session and once for the acknowledgments. Subtract measure_digest once.
void measure_session(benchmark::State& state) {
  const Ed25519Keyring keyring(crypto::SecretKey::generate_key(), {}, {});
  const Authenticator authenticator({}, keyring);
  ResendPolicy policy(std::chrono::milliseconds(10), 1);
  NullEnvironment environment;
  const SessionParameters parameters;
  Session session(parameters, authenticator, policy, environment);
  const auto broadcast_response = [&](const auto& response) {
    for (const ReplicaId replica : kReplicaIds) session.handle_response(replica, response, {});
  };
  const auto acknowledge_order = [&](const Order& order) {
    broadcast_response(Acknowledgment{order.session, order.sequence, compute_order_digest(order),
                                      LogIndex{order.sequence + 1}});
  };
  for (const ReplicaId replica : kReplicaIds) session.handle_connect(replica, {});
  broadcast_response(SessionState{});
  acknowledge_order({SessionId{1}, 0, EntryType::kSessionOpen, parameters.nonce});

  const ByteVector payload(state.range());
  std::uint64_t sequence = 0;
  while (state.KeepRunning()) {
    if (session.submit_order(payload, 0) != SubmitStatus::kAccepted) state.SkipWithError("refused");
    acknowledge_order({SessionId{1}, ++sequence, EntryType::kOrder, payload});
  }
}
BENCHMARK(measure_session)->Arg(64)->Arg(4096);

void measure_digest(benchmark::State& state) {
  const ByteVector payload(state.range());
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(compute_order_digest({SessionId{1}, 1, EntryType::kOrder, payload}));
  }
}
BENCHMARK(measure_digest)->Arg(64)->Arg(4096);

// The argument is the number of 64-byte orders per batch.
void measure_log_stream(benchmark::State& state) {
  const ByteVector payload(64);
  const std::vector<Order> orders(state.range(), {SessionId{1}, 1, EntryType::kOrder, payload});
  const ByteVector record = make_batch_record({}, 0, orders);
  std::vector<Entry> entries;
  while (state.KeepRunningBatch(state.range())) {
    LogStream stream(1, record.size());
    entries.clear();
    stream.handle_data({stream.restart_stream().stream_id, 0, {}, record}, entries);
    benchmark::DoNotOptimize(entries.data());
  }
}
BENCHMARK(measure_log_stream)->Arg(1)->Arg(256);

}  // namespace
}  // namespace slotlog::client
