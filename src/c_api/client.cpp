#include "c_api/client.h"

using namespace slotlog;
using namespace slotlog::c_api;

namespace {

const Client& get_client(const SlotlogClient* handle) {
  return *dereference_argument(handle, "client").client;
}

Client& get_owned_client(SlotlogClient* handle) {
  if (dereference_argument(handle, "client").owned_client) [[likely]] {
    return *handle->owned_client;
  }
  throw InputError("client is a view of a SlotlogMarketClient, so it only answers queries");
}

SlotlogResult convert_status(SubmitStatus status) {
  switch (status) {
    case SubmitStatus::kAccepted:
      return SLOTLOG_OK;
    case SubmitStatus::kBackPressure:
      return SLOTLOG_BACK_PRESSURE;
    case SubmitStatus::kUnavailable:
      return SLOTLOG_UNAVAILABLE;
    case SubmitStatus::kSessionEnded:
      return SLOTLOG_SESSION_ENDED;
    case SubmitStatus::kEmptyOrder:
      return SLOTLOG_EMPTY_ORDER;
    case SubmitStatus::kOversizedOrder:
      return SLOTLOG_OVERSIZED_ORDER;
    case SubmitStatus::kHalted:
      return SLOTLOG_HALTED;
  }
  throw std::logic_error("invalid SubmitStatus");
}

SlotlogSessionStatus convert_status(SessionStatus status) {
  switch (status) {
    case SessionStatus::kOpening:
      return SLOTLOG_SESSION_OPENING;
    case SessionStatus::kOpen:
      return SLOTLOG_SESSION_OPEN;
    case SessionStatus::kClosing:
      return SLOTLOG_SESSION_CLOSING;
    case SessionStatus::kClosed:
      return SLOTLOG_SESSION_CLOSED;
    case SessionStatus::kSuperseded:
      return SLOTLOG_SESSION_SUPERSEDED;
    case SessionStatus::kRejected:
    case SessionStatus::kDayClosed:  // No session of the C API names a day.
      return SLOTLOG_SESSION_REJECTED;
  }
  throw std::logic_error("invalid SessionStatus");
}

SlotlogOrderState convert_state(OrderState state) {
  switch (state) {
    case OrderState::kUnknown:
      return SLOTLOG_ORDER_UNKNOWN;
    case OrderState::kCommitted:
      return SLOTLOG_ORDER_COMMITTED;
    case OrderState::kNotCommitted:
      return SLOTLOG_ORDER_NOT_COMMITTED;
  }
  throw std::logic_error("invalid OrderState");
}

SlotlogOutcome convert_outcome(const Outcome& outcome) {
  return {.sequence = outcome.sequence,
          .index = outcome.index,
          .user_data = outcome.user_data,
          .session = static_cast<SlotlogSession>(outcome.session),
          .is_committed = outcome.is_committed};
}

SlotlogCommittedOrder convert_order(const CommittedOrder& order) {
  return {order.generation, order.sequence, order.index};
}

}  // namespace

ClientOptions c_api::make_client_options(const char* cluster_directory, std::uint32_t flags) {
  check_flags(flags, SLOTLOG_CONNECTION_PER_SESSION);
  return {.cluster_directory = &dereference_argument(cluster_directory, "cluster_directory"),
          .uses_connection_per_session = (flags & SLOTLOG_CONNECTION_PER_SESSION) != 0};
}

SessionOptions c_api::make_session_options(std::uint32_t firm, std::uint32_t number,
                                           std::uint32_t flags) {
  check_flags(flags, SLOTLOG_FETCH_HISTORY);
  SessionOptions options{.firm = firm, .fetches_history = (flags & SLOTLOG_FETCH_HISTORY) != 0};
  if (number != SLOTLOG_ANY_SESSION_NUMBER) options.number = number;
  return options;
}

SlotlogResult c_api::report_status(SubmitStatus status) {
  if (status == SubmitStatus::kAccepted) return SLOTLOG_OK;
  return report_result(convert_status(status), describe_status(status));
}

SlotlogResult slotlog_client_create(const char* cluster_directory, uint32_t flags,
                                    SlotlogClient** client) {
  return run_guarded([&] {
    SlotlogClient*& output = dereference_argument(client, "client");
    output =
        new SlotlogClient{std::make_unique<Client>(make_client_options(cluster_directory, flags))};
  });
}

void slotlog_client_destroy(SlotlogClient* client) {
  if (client != nullptr && client->owned_client) delete client;
}

SlotlogResult slotlog_client_open_session(SlotlogClient* client, uint32_t firm, uint32_t number,
                                          uint32_t flags, SlotlogSession* session) {
  return run_guarded([&] {
    SlotlogSession& output = dereference_argument(session, "session");
    const SessionOptions options = make_session_options(firm, number, flags);
    output = static_cast<SlotlogSession>(get_owned_client(client).open_session(options));
  });
}

SlotlogResult slotlog_client_close_session(SlotlogClient* client, SlotlogSession session) {
  return run_guarded([&] { get_owned_client(client).close_session(SessionHandle{session}); });
}

SlotlogResult slotlog_client_release_session(SlotlogClient* client, SlotlogSession session) {
  return run_guarded([&] { get_owned_client(client).release_session(SessionHandle{session}); });
}

SlotlogResult slotlog_client_submit(SlotlogClient* client, SlotlogSession session,
                                    const void* payload, size_t payload_size, uint64_t user_data) {
  return run_guarded([&] {
    const std::span bytes = convert_payload(payload, payload_size);
    return report_status(get_owned_client(client).submit(SessionHandle{session}, bytes, user_data));
  });
}

SlotlogResult slotlog_client_submit_batch(SlotlogClient* client, SlotlogSession session,
                                          const void* payloads, const uint32_t* payload_sizes,
                                          size_t order_count, uint64_t first_user_data,
                                          size_t* accepted_count) {
  return run_guarded([&] {
    size_t& count = dereference_argument(accepted_count, "accepted_count");
    if (payload_sizes == nullptr && order_count > 0) throw_null_argument("payload_sizes");
    const auto* payload = static_cast<const std::byte*>(payloads);
    for (count = 0; count < order_count; payload += payload_sizes[count++]) {
      const SlotlogResult result = slotlog_client_submit(
          client, session, payload, payload_sizes[count], first_user_data + count);
      if (result != SLOTLOG_OK) return result;
    }
    return SLOTLOG_OK;
  });
}

SlotlogResult slotlog_client_flush(SlotlogClient* client) {
  return run_guarded([&] { get_owned_client(client).flush(); });
}

SlotlogResult slotlog_client_wait(SlotlogClient* client, uint64_t timeout_ns,
                                  const SlotlogOutcome** outcomes, size_t* outcome_count) {
  return run_guarded([&] {
    const ArrayOutput output(outcomes, outcome_count);
    if (timeout_ns == 0) {
      get_owned_client(client).poll();
    } else {
      get_owned_client(client).wait(convert_timeout(timeout_ns));
    }
    output.store_elements(client->client->get_outcomes(), client->outcomes, convert_outcome);
  });
}

SlotlogResult slotlog_client_wake(SlotlogClient* client) {
  return run_guarded([&] { get_owned_client(client).wake(); });
}

SlotlogResult slotlog_client_watch_descriptor(SlotlogClient* client, int descriptor) {
  return run_guarded([&] { get_owned_client(client).watch_descriptor(descriptor); });
}

SlotlogResult slotlog_client_is_available(const SlotlogClient* client, bool* is_available) {
  return run_guarded([&] {
    dereference_argument(is_available, "is_available") = get_client(client).is_available();
  });
}

SlotlogResult slotlog_client_get_session_state(const SlotlogClient* client, SlotlogSession session,
                                               SlotlogSessionState* state) {
  return run_guarded([&] {
    const Client& source = get_client(client);
    const SessionHandle handle{session};
    dereference_argument(state, "state") = {
        .identity = convert_identity(source.get_identity(handle)),
        .disconnect_index = source.get_disconnect_index(handle),
        .outstanding_count = static_cast<uint32_t>(source.get_outstanding_count(handle)),
        .status = convert_status(source.get_status(handle))};
  });
}

SlotlogResult slotlog_client_explain_refusal(SlotlogClient* client, SlotlogSession session,
                                             const char** explanation) {
  return run_guarded([&] {
    std::string text = get_client(client).explain_refusal(SessionHandle{session});
    client->explanation = std::move(text);
    dereference_argument(explanation, "explanation") = client->explanation.c_str();
  });
}

SlotlogResult slotlog_client_get_history(SlotlogClient* client, SlotlogSession session,
                                         const SlotlogCommittedOrder** orders,
                                         size_t* order_count) {
  return slotlog_client_get_history_from(client, session, 0, orders, order_count);
}

SlotlogResult slotlog_client_get_history_from(SlotlogClient* client, SlotlogSession session,
                                              uint64_t from_generation,
                                              const SlotlogCommittedOrder** orders,
                                              size_t* order_count) {
  return run_guarded([&] {
    const auto history =
        get_client(client).get_history(SessionHandle{session}, convert_optional(from_generation));
    ArrayOutput(orders, order_count).store_elements(history, client->history, convert_order);
  });
}

SlotlogResult slotlog_client_resolve_order(const SlotlogClient* client, SlotlogSession session,
                                           uint64_t cluster_generation, uint64_t generation,
                                           uint64_t sequence, SlotlogOrderResolution* resolution) {
  return run_guarded([&] {
    const auto [state, index] = get_client(client).resolve_order(
        SessionHandle{session}, {cluster_generation, generation, sequence});
    dereference_argument(resolution, "resolution") = {index, convert_state(state)};
  });
}

SlotlogResult slotlog_client_get_durable_index(const SlotlogClient* client, uint64_t* index) {
  return run_guarded(
      [&] { dereference_argument(index, "index") = get_client(client).get_durable_index(); });
}

SlotlogResult slotlog_client_get_cluster_generation(const SlotlogClient* client,
                                                    uint64_t* generation) {
  return run_guarded([&] {
    dereference_argument(generation, "generation") = get_client(client).get_cluster_generation();
  });
}

SlotlogResult slotlog_client_find_recovery(const SlotlogClient* client, uint64_t from_generation,
                                           SlotlogRecovery* recovery) {
  return run_guarded([&] {
    dereference_argument(recovery, "recovery") =
        convert_recovery(get_client(client).find_recovery(from_generation).value_or(Recovery{}));
  });
}
