// The CPU cost of the client's protocol logic, without links.

#include <benchmark/benchmark.h>

#include "client/log_stream.h"
#include "client/session_multiplexer.h"
#include "protocol/batch_record.h"

namespace slotlog::client {
namespace {

using namespace protocol;

// An open session whose requests go nowhere.
class NullClient final : SessionEnvironment, MultiplexerEnvironment {
 public:
  NullClient() {
    multiplexer_.add_session(session_);
    for (const ReplicaId replica : kReplicaIds) session_.handle_connect(replica, {});
    broadcast_response(SessionState{});
    const Order open{SessionId{1}, 0, EntryType::kSessionOpen, parameters_.nonce};
    broadcast_response(Acknowledgment{open.session, 0, compute_order_digest(open), LogIndex{1}});
  }

  // Sends one batch, and handles its three acknowledgments. Returns whether all have committed.
  bool commit_batch(ByteSpan payload, std::int64_t order_count) {
    for (std::int64_t count = 0; count < order_count; ++count) session_.submit_order(payload, 0);
    multiplexer_.send_batch();
    broadcast_response(BatchAcknowledgment{next_number_++, LogIndex{2}, {}, true});
    return session_.get_outstanding_count() == 0;
  }

 private:
  template <class Response>
  void broadcast_response(const Response& response) {
    for (const ReplicaId replica : kReplicaIds) multiplexer_.handle_response(replica, response, {});
  }
  void send_request(ReplicaId, ByteSpan) override {}
  void send_order(ReplicaSet recipients, ByteSpan order) override {
    multiplexer_.add_order(session_, recipients, order);
  }
  void send_record(ReplicaSet, ByteSpan, std::size_t) override {}
  void send_attach(ReplicaId) override {}
  void report_result(const OrderResult&) override {}
  void count_false_acknowledgment(ReplicaId) override {}

  const Ed25519Keyring keyring_{crypto::SecretKey::generate_key(), {}, {}};
  const Authenticator authenticator_{{}, keyring_};
  ResendPolicy policy_{std::chrono::milliseconds(10), 1};
  const SessionParameters parameters_;
  Session session_{parameters_, authenticator_, policy_, *this};
  SessionMultiplexer multiplexer_{*this, kSessionWindow};
  BatchNumber next_number_ = 0;
};

// The arguments are the payload size and the orders per batch. An iteration is one order.
void measure_session(benchmark::State& state) {
  NullClient client;
  const ByteVector payload(state.range(0));
  while (state.KeepRunningBatch(state.range(1))) {
    if (!client.commit_batch(payload, state.range(1))) state.SkipWithError("no commit");
  }
}
BENCHMARK(measure_session)->Args({64, 1})->Args({64, 32})->Args({4096, 1});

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
