#include "audit/extract_signatures.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/quorum_value.h"
#include "client/log_source.h"
#include "config/link_setup.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
using Clock = std::chrono::steady_clock;

constexpr Duration kRequestInterval = std::chrono::milliseconds(20);
// Progress that only one replica reports may be false. That replica gets this multiple of the
// timeout and of the time for which two reported progress, and this long for each entry of the
// range.
constexpr int kMaxScanTimeRatio = 4;
constexpr Duration kMaxScanTimePerEntry = std::chrono::microseconds(100);

}  // namespace

// Repeats the query to one replica until it has a valid signature.
class SignatureSource {
 public:
  SignatureSource(const config::ClusterConfig& config, const link::Credentials& credentials,
                  ReplicaId replica, link::Poller& poller)
      : config_(&config),
        replica_(replica),
        channel_(config, credentials, replica, client::LinkSharing::kNone, poller) {}

  void start_timeout(MonotonicTime now) { progress_time_ = now; }

  void poll_replica(const ExtractQuery& query, MonotonicTime now) {
    // A replica that has restarted scans from the start.
    if (channel_.adopt_link()) next_index_ = {};
    link::Link* link = channel_.get_link();
    if (proof_ || link == nullptr) return;
    // Each request has one answer, so this bounds the work for a faulty replica.
    for (int count = 0; count < 16 && !proof_; ++count) {
      const std::optional<ByteSpan> record = link->receive(read_buffer_);
      if (!record) break;
      const auto response = decode_message<SubscriberResponse>(*record);
      const auto* answer = response ? std::get_if<ExtractAnswer>(&*response) : nullptr;
      if (answer != nullptr && answer->claim.query == query) handle_answer(*answer, now);
    }
    if (link->is_closed()) return channel_.drop_link();
    if (proof_) return;
    link->send(encode_message<SubscriberRequest>(query, send_buffer_));
    link->flush();
  }

  [[nodiscard]] const std::optional<ExtractProof>& get_proof() const { return proof_; }
  [[nodiscard]] MonotonicTime get_progress_time() const { return progress_time_; }

  // The start of the replica's log if that is too late for the query, or else 0.
  [[nodiscard]] std::uint64_t get_first_index() const { return first_index_; }

  [[nodiscard]] std::string describe_state() const {
    const auto failure = channel_.get_connect_failure();
    return fmt::format("replica-{} {}", get_value(replica_),
                       failure && !proof_ ? "is unreachable: " + failure->message : state_);
  }

 private:
  void handle_answer(const ExtractAnswer& answer, MonotonicTime now) {
    if (answer.state == ExtractState::kBusy) {
      state_ = "is signing another extract for this subscriber";
      if (std::exchange(busy_index_, answer.index) != answer.index) progress_time_ = now;
    } else if (answer.state == ExtractState::kScanning) {
      state_ =
          fmt::format("cannot read index {}, or has not synced the range", get_value(answer.index));
      if (answer.index > next_index_) progress_time_ = now;
      next_index_ = std::max(next_index_, answer.index);
    } else if (answer.state == ExtractState::kTrimmed) {
      state_ = fmt::format("has trimmed its log up to index {}", get_value(answer.index));
      first_index_ = get_value(answer.index);
    } else {
      ExtractProof proof{config_->get_cluster_id(), answer.claim, {{replica_, answer.signature}}};
      state_ = "sent an invalid signature";
      if (!verify_extract_signature(*config_, proof, replica_)) return;
      state_ = fmt::format("signed {} orders", answer.claim.order_count);
      proof_ = std::move(proof);
      progress_time_ = MonotonicTime::max();
    }
  }

  const config::ClusterConfig* config_;
  ReplicaId replica_;
  client::ReplicaChannel channel_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
  ByteVector send_buffer_;
  std::string state_ = "does not answer";
  LogIndex next_index_{};
  std::uint64_t first_index_ = 0;
  // Of the scan that this query waits for.
  LogIndex busy_index_{};
  MonotonicTime progress_time_;
  std::optional<ExtractProof> proof_;
};

namespace {

std::optional<ExtractProof> find_agreed_proof(const std::vector<SignatureSource>& sources) {
  for (std::size_t replica = 0; replica < kReplicaCount; ++replica) {
    std::optional<ExtractProof> proof = sources[replica].get_proof();
    const std::optional<ExtractProof>& other = sources[(replica + 1) % kReplicaCount].get_proof();
    if (!proof || !other || proof->claim != other->claim) continue;
    proof->signatures.insert(*other->signatures.begin());
    return proof;
  }
  return std::nullopt;
}

// Two replicas must have signed or be making progress, and at least one must not have signed.
bool has_timed_out(const std::vector<SignatureSource>& sources, MonotonicTime deadline) {
  std::array<MonotonicTime, kReplicaCount> times;
  std::ranges::transform(sources, times.begin(), &SignatureSource::get_progress_time);
  std::ranges::sort(times);
  return times[0] == MonotonicTime::max() ||
         (times[1] == MonotonicTime::max() ? times[0] : times[1]) < deadline;
}

// Whether a correct replica has made progress since `time`. Of two that signed different claims,
// one is the liar.
bool has_verified_progress(const std::vector<SignatureSource>& sources, MonotonicTime time) {
  const auto has_signed = [](const SignatureSource& source) {
    return source.get_proof().has_value();
  };
  const auto is_scanning = [&](const SignatureSource& source) {
    return !has_signed(source) && source.get_progress_time() >= time;
  };
  return std::ranges::count_if(sources, is_scanning) >= 2 ||
         std::ranges::count_if(sources, has_signed) >= 2;
}

}  // namespace

SignatureCollector::SignatureCollector(const config::ClusterConfig& config,
                                       std::uint32_t subscriber_id)
    : config_(client::choose_quorum_transport(config)) {
  const link::Credentials credentials =
      config::load_credentials(config, {link::Role::kSubscriber, subscriber_id});
  sources_.reserve(kReplicaCount);
  for (const ReplicaId id : kReplicaIds) sources_.emplace_back(config_, credentials, id, poller_);
}

SignatureCollector::~SignatureCollector() = default;

std::shared_future<ExtractProof> SignatureCollector::start_collection(const ExtractQuery& query,
                                                                      Duration timeout) {
  std::packaged_task<ExtractProof(std::stop_token)> task(
      std::bind_front(&SignatureCollector::collect_signatures, this, query, timeout));
  std::shared_future<ExtractProof> proof = task.get_future();
  thread_ = std::jthread(std::move(task));
  return proof;
}

ExtractProof SignatureCollector::collect_signatures(const ExtractQuery& query, Duration timeout,
                                                    const std::stop_token& stop_token) {
  const auto entry_count =
      static_cast<std::int64_t>(get_value(query.last_index) - get_value(query.after_index));
  MonotonicTime now = Clock::now();
  for (SignatureSource& source : sources_) source.start_timeout(now);
  MonotonicTime deadline = now + kMaxScanTimeRatio * timeout + entry_count * kMaxScanTimePerEntry;
  while (true) {
    poller_.poll_network();
    const MonotonicTime previous_time = std::exchange(now, Clock::now());
    for (SignatureSource& source : sources_) source.poll_replica(query, now);
    if (const auto proof = find_agreed_proof(sources_)) return *proof;
    if (has_verified_progress(sources_, now - timeout))
      deadline += kMaxScanTimeRatio * (now - previous_time);
    std::array<std::uint64_t, kReplicaCount> first_indexes{};
    std::ranges::transform(sources_, first_indexes.begin(), &SignatureSource::get_first_index);
    if (get_second_highest(first_indexes) != 0 || has_timed_out(sources_, now - timeout) ||
        now >= deadline || stop_token.stop_requested()) {
      const std::string message = fmt::format(
          "no two replicas signed the same extract: {}; {}; {}", sources_[0].describe_state(),
          sources_[1].describe_state(), sources_[2].describe_state());
      const std::uint64_t first_index = std::ranges::max(first_indexes);
      if (first_index != 0) throw IndexNotRetainedError(message, first_index);
      throw std::runtime_error(message);
    }
    std::this_thread::sleep_for(kRequestInterval);
  }
}

}  // namespace slotlog::audit
