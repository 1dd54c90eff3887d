#include "audit/output_export.h"

#include <fmt/format.h>

#include <thread>

#include "client/availability.h"
#include "client/log_source.h"
#include "config/link_setup.h"
#include "protocol/service_messages.h"
#include "slotlog/output_reader.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
using Clock = MonotonicTime::clock;
using State = OutputExtractAnswer::State;

constexpr Duration kPollInterval = std::chrono::milliseconds(5);
constexpr std::string_view kRemedy = "--orders-only exports without the output";

// Sends one request on each new link to three nodes, and passes on a few answers per poll.
class Requester {
 public:
  // `connect` returns a node's ReplicaChannel.
  template <class Connect>
  Requester(ByteVector request, const Connect& connect) : request_(std::move(request)) {
    for (const ReplicaId node : kReplicaIds) channels_.push_back(connect(node, poller_));
  }

  template <class Handler>
  void poll_answers(const Handler& handle_answer) {
    std::this_thread::sleep_for(kPollInterval);
    poller_.poll_network();
    for (const ReplicaId node : kReplicaIds) {
      client::ReplicaChannel& channel = channels_[get_value(node)];
      const bool is_new = channel.adopt_link();
      link::Link* link = channel.get_link();
      if (link == nullptr) continue;
      if (is_new) link->send(request_);
      link->flush();
      if (const std::optional<ByteSpan> record = link->receive(read_buffer_)) {
        handle_answer(node, *record);
      } else if (link->is_closed()) {
        channel.drop_link();
      }
    }
  }

 private:
  ByteVector request_;
  link::Poller poller_;
  std::vector<client::ReplicaChannel> channels_;
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
};

// One engine's output is never delivered, so two must have logged their builds.
bool has_engines(const config::ClusterConfig& config, const link::Credentials& credentials,
                 Duration timeout) {
  ByteVector request;
  encode_message<SubscriberRequest>(EngineLedgerQuery{}, request);
  const config::ClusterConfig quorum_config = client::choose_quorum_transport(config);
  Requester requester(request, [&](ReplicaId replica, link::Poller& poller) {
    return client::ReplicaChannel(quorum_config, credentials, replica, client::LinkSharing::kNone,
                                  poller);
  });
  PerReplica<std::optional<bool>> answers;
  for (const MonotonicTime deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    requester.poll_answers([&](ReplicaId replica, ByteSpan record) {
      const auto response = decode_message<SubscriberResponse>(record);
      if (const auto* answer = response ? std::get_if<EngineLedgerAnswer>(&*response) : nullptr) {
        answers[replica] = std::ranges::count(answer->ledger.engines.values, LogIndex{},
                                              &EngineLedger::Engine::declaration_index) <= 1;
      }
    });
    if (const std::optional<bool> agreed = client::find_agreed_value(answers)) return *agreed;
  }
  throw std::runtime_error(
      fmt::format("no two replicas agree on whether the log has engines; {}", kRemedy));
}

OutputProof collect_signatures(const config::ClusterConfig& config,
                               const link::Credentials& credentials, const OutputQuery& query,
                               Duration timeout) {
  ByteVector request;
  append_value(request, query);
  Requester requester(request, [&](ReplicaId engine, link::Poller& poller) {
    return client::ReplicaChannel(
        config::redirect_to_engines(config, credentials),
        {.endpoint = config::get_engine_endpoint(
             config, config.get_transport(link::Role::kSubscriber), engine),
         .peer = {link::Role::kEngine, get_value(engine)},
         .link_index = link::kExtractLinkIndex},
        poller);
  });
  PerReplica<std::optional<OutputExtractAnswer>> answers;
  // A faulty engine can report progress forever, so that of one alone counts for a limited time.
  PerReplica<MonotonicTime> deadlines{
      {Clock::now() + timeout, Clock::now() + timeout, Clock::now() + timeout}};
  const MonotonicTime start_time = Clock::now();
  for (MonotonicTime verified_time = start_time;;) {
    requester.poll_answers([&](ReplicaId engine, ByteSpan record) {
      const auto answer = decode_value<OutputExtractAnswer>(record);
      if (!answer || answer->claim.query != query ||
          (answer->state == State::kSigned &&
           !verify_output_signature(config, config.get_cluster_id(), answer->claim, engine,
                                    answer->signature))) {
        return;
      }
      if (answer->step_count > answers[engine].value_or(OutputExtractAnswer{}).step_count)
        deadlines[engine] = Clock::now() + timeout;
      answers[engine] = answer;
    });
    const auto has_signed = [&](ReplicaId engine) {
      return answers[engine] && answers[engine]->state == State::kSigned;
    };
    std::vector<std::string> states;
    for (const ReplicaId engine : kReplicaIds) {
      const ReplicaId peer = list_peers(engine)[0];
      if (has_signed(engine) && has_signed(peer) &&
          answers[engine]->claim == answers[peer]->claim) {
        return {answers[engine]->claim,
                {{engine, answers[engine]->signature}, {peer, answers[peer]->signature}}};
      }
      states.push_back(
          fmt::format("engine-{} {}", get_value(engine),
                      !answers[engine] ? "does not answer"
                      : has_signed(engine)
                          ? fmt::format("signed {} messages", answers[engine]->claim.message_count)
                      : answers[engine]->state == State::kScanning ? "has not finished"
                                                                   : "lacks some of the output"));
    }
    const MonotonicTime now = Clock::now();
    const auto active_count =
        std::ranges::count_if(deadlines.values, [now](MonotonicTime time) { return time > now; });
    if (active_count >= 2) verified_time = now;
    const auto lacking_count = std::ranges::count_if(answers.values, [](const auto& answer) {
      return answer && answer->state == State::kNotRetained;
    });
    if (active_count == 0 || lacking_count >= 2 ||
        now - verified_time > 4 * (verified_time - start_time)) {
      throw std::runtime_error(fmt::format("no two engines signed the same output: {}; {}",
                                           fmt::join(states, ", "), kRemedy));
    }
  }
}

void write_messages(const config::ClusterConfig& config, const ExportOptions& options,
                    const OutputClaim& signed_claim, ExtractWriter& writer) {
  OutputReader reader({config.directory});
  const OutputStreamHandle stream = reader.open_stream(
      {.firm = options.firm,
       .from_sequence = signed_claim.first_sequence,
       .from_generation = config.generation,
       .previous_index = 0,
       .from_output_generation = signed_claim.output_generation,
       .key_name = link::format_identity({link::Role::kSubscriber, options.subscriber_id})});
  const std::uint64_t end_sequence = signed_claim.first_sequence + signed_claim.message_count;
  OutputHasher hasher;
  for (MonotonicTime deadline = Clock::now() + options.timeout;
       reader.get_next_sequence(stream) < end_sequence;) {
    const std::span<const OutputMessage> messages = reader.wait(kPollInterval);
    for (const OutputMessage& message : messages) {
      if (message.sequence >= end_sequence) break;
      const OutputRecord record{LogIndex{message.index}, message.payload};
      hasher.add_message(record);
      writer.write_message(message.sequence, record);
    }
    if (!messages.empty()) {
      deadline = Clock::now() + options.timeout;
    } else if (Clock::now() >= deadline || reader.get_status(stream) > OutputStreamStatus::kOpen) {
      throw std::runtime_error(
          fmt::format("cannot read message {}: {}{}; {}", reader.get_next_sequence(stream),
                      reader.explain_status(stream), reader.explain_stall(), kRemedy));
    }
  }
  OutputClaim claim = signed_claim;
  hasher.finish_claim(claim);
  if (claim != signed_claim)
    throw std::runtime_error("the output that two engines sent differs from that which two signed");
}

}  // namespace

std::optional<OutputProof> export_output(const config::ClusterConfig& config,
                                         const ExportOptions& options, const ExtractClaim& claim,
                                         ExtractWriter& writer) {
  const link::Credentials credentials =
      config::load_credentials(config, {link::Role::kSubscriber, options.subscriber_id});
  if (!has_engines(config, credentials, options.timeout)) return std::nullopt;
  OutputProof proof =
      collect_signatures(config, credentials, make_output_query(claim), options.timeout);
  write_messages(config, options, proof.claim, writer);
  return proof;
}

}  // namespace slotlog::audit
