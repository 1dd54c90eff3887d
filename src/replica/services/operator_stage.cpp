#include "replica/services/operator_stage.h"

#include <spdlog/spdlog.h>

#include "protocol/service_messages.h"

namespace slotlog::replica {

using namespace protocol;

namespace {

constexpr std::size_t kEventsPerPass = 64;
constexpr std::size_t kMaxGatewayCount = 64;
// How long the status shows a gateway that has ended without a last report.
constexpr Duration kGatewayRetention = std::chrono::hours(1);

bool is_allowed(const OperatorRequest& request, const link::Link& link) {
  if (link.get_link_index() == kRouteLinkIndex) return std::holds_alternative<RouteQuery>(request);
  return std::holds_alternative<GatewayUserQuery>(request) ||
         std::holds_alternative<GatewayReport>(request) ==
             (link.get_peer().role == link::Role::kGateway);
}

}  // namespace

std::size_t OperatorStage::run_pass(MonotonicTime /*now*/) {
  std::erase_if(connections_,
                [](const Connection& connection) { return connection.link->is_closed(); });
  std::size_t work_count = log_events();
  while (LinkLease link = channel_->operator_links.take_lease()) {
    connections_.push_back({std::move(link), FreshnessTracker(*catch_up_)});
    ++work_count;
  }
  for (Connection& connection : connections_) work_count += answer_request(connection);
  return work_count;
}

std::size_t OperatorStage::answer_request(Connection& connection) {
  link::Link& link = *connection.link;
  const std::optional<ByteSpan> record = link.receive(read_buffer_);
  if (!record) return 0;
  const auto request = decode_message<OperatorRequest>(*record);
  const auto* user_query = request ? std::get_if<GatewayUserQuery>(&*request) : nullptr;
  if (!request || !is_allowed(*request, link)) {
    link.count_malformed_message();
    return 1;
  }
  if (user_query != nullptr && user_query->round > connection.round) {
    connection.round = user_query->round;
    connection.freshness = FreshnessTracker(*catch_up_);
  }
  std::visit([&](const auto& value) { this->handle_request(connection, value); }, *request);
  link.flush();
  return 1;
}

void OperatorStage::handle_request(Connection& connection, const StatusRequest& request) {
  link::Link& link = *connection.link;
  const std::size_t max_size = link.get_max_send_bytes() - 1 - get_encoded_size(StatusResponse{});
  std::erase_if(gateways_, [now = MonotonicTime::clock::now()](const GatewaySummary& gateway) {
    return now - gateway.report_time > kGatewayRetention;
  });
  StatusReport report = collect_report_();
  report.gateways = gateways_;
  const std::string json = format_status_json(report, max_size);
  link.send(encode_message<OperatorResponse>(
      StatusResponse{request.request_id, std::as_bytes(std::span(json))}, buffer_));
}

// The freshness is read before the registry, so that the state is at least as recent. The state as
// of a numbered command cannot be outdated.
template <class Query>
void OperatorStage::handle_request(Connection& connection, const Query& query) {
  // The link's key may have been replaced in the batches that this replica lacks.
  if (catch_up_->is_catching_up()) return;
  Freshness freshness = Freshness::kCurrent;
  if constexpr (std::is_same_v<Query, DayQuery>) {
    freshness = connection.freshness.get_freshness(registry_->get_scanned_index());
  } else if constexpr (!std::is_same_v<Query, CommandQuery>) {
    freshness = connection.freshness.get_freshness();
  }
  if (freshness == Freshness::kVotePending) return;
  std::optional<RegistryAnswer> answer = keys_->answer_query(query);
  if (!answer) return;
  answer->durable_index = status_->get_durable_index();
  answer->freshness = freshness;
  answer->standby_index = standby_->get_index(MonotonicTime::clock::now());
  connection.link->send(encode_message<OperatorResponse>(*answer, buffer_));
}

void OperatorStage::handle_request(Connection& connection, const RouteQuery& query) {
  const Freshness freshness =
      catch_up_->is_catching_up() ? Freshness::kVotePending : connection.freshness.get_freshness();
  const RegistryPointer registry = registry_->get_registry();
  const TradingDay day = registry->get_effective_day(halted_generation_);
  if (day.number < query.min_day || registry->get_command_count() < query.min_command_count) return;
  const Routes& routes = registry->get_routes();
  const ByteVector page = encode_routes(query.is_pending ? routes.pending : routes.current,
                                        query.previous_key, kRoutesPerAnswer);
  // No key moves unless every partition is halted.
  const bool may_be_outdated =
      day.state == TradingState::kHalted && registry->is_routing_unsettled(halted_generation_);
  connection.link->send(encode_message<OperatorResponse>(
      RouteAnswer{query.request_id, day.number, registry->count_partitions(), may_be_outdated, page,
                  freshness},
      buffer_));
}

void OperatorStage::handle_request(Connection& /*connection*/, const CommandRequest& request) {
  if (command_lane_->commands.push_value(request)) command_lane_->poller->wake();
}

void OperatorStage::handle_request(Connection& /*connection*/, const GatewayReport& report) {
  std::erase_if(gateways_, [&](const auto& gateway) { return gateway.report.name == report.name; });
  if (report.state == GatewayState::kStopped) return;
  if (gateways_.size() == kMaxGatewayCount) gateways_.erase(gateways_.begin());
  gateways_.push_back({report, MonotonicTime::clock::now()});
}

std::size_t OperatorStage::log_events() {
  return channel_->events.consume_values<LogEvent>(kEventsPerPass, [](const LogEvent& event) {
    const std::string_view text(reinterpret_cast<const char*>(event.text.data()),
                                event.text.size());
    spdlog::default_logger_raw()->log(WallTime(Duration(event.wall_time_ns)), {},
                                      spdlog::level::info, text);
  });
}

}  // namespace slotlog::replica
