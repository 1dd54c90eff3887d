#include "order_paths.h"

#include "bench/gateway_users.h"
#include "bench/soupbintcp_client.h"
#include "slotlog/client.h"
#include "slotlog/output_reader.h"
#include "slotlog/slotlog.h"

namespace slotlog::bench {
namespace {

std::uint64_t read_order_number(ByteSpan payload) {
  std::uint64_t number = 0;
  copy_bytes(payload.first(sizeof(number)), &number);
  return number;
}

void require_success(bool has_succeeded, std::string_view message) {
  if (!has_succeeded) throw std::runtime_error(std::string(message));
}

class CppPath : public OrderPath {
 public:
  explicit CppPath(const PathOptions& options)
      : client_({.cluster_directory = options.cluster_directory}),
        session_(client_.open_session({.firm = options.firm})) {}

  bool send_order(ByteSpan payload) override {
    const SubmitStatus status = client_.submit(session_, payload, read_order_number(payload));
    if (status == SubmitStatus::kBackPressure) return false;
    require_success(status == SubmitStatus::kAccepted, describe_status(status));
    return true;
  }

  void collect_completions(std::vector<std::uint64_t>& numbers) override {
    client_.poll();
    for (const Outcome& outcome : client_.get_outcomes()) {
      require_success(outcome.is_committed, "an order's outcome is unknown");
      numbers.push_back(outcome.user_data);
    }
  }

 private:
  Client client_;
  SessionHandle session_;
};

class CppEchoPath final : public CppPath {
 public:
  explicit CppEchoPath(const PathOptions& options)
      : CppPath(options), reader_({.cluster_directory = options.cluster_directory}) {
    reader_.open_stream({.firm = options.firm});
  }

  void collect_completions(std::vector<std::uint64_t>& numbers) override {
    CppPath::collect_completions(committed_numbers_);
    committed_numbers_.clear();
    for (const OutputMessage& message : reader_.poll()) {
      numbers.push_back(read_order_number(message.payload));
    }
  }

 private:
  OutputReader reader_;
  std::vector<std::uint64_t> committed_numbers_;
};

class CPath final : public OrderPath {
 public:
  explicit CPath(const PathOptions& options) {
    SlotlogClient* client = nullptr;
    check_result(slotlog_client_create(options.cluster_directory.c_str(), 0, &client));
    client_.reset(client);
    check_result(slotlog_client_open_session(client, options.firm, 0, 0, &session_));
  }

  bool send_order(ByteSpan payload) override {
    const SlotlogResult result = slotlog_client_submit(client_.get(), session_, payload.data(),
                                                       payload.size(), read_order_number(payload));
    if (result == SLOTLOG_BACK_PRESSURE) return false;
    check_result(result);
    return true;
  }

  void collect_completions(std::vector<std::uint64_t>& numbers) override {
    const SlotlogOutcome* outcomes = nullptr;
    std::size_t outcome_count = 0;
    check_result(slotlog_client_wait(client_.get(), 0, &outcomes, &outcome_count));
    for (const SlotlogOutcome& outcome : std::span(outcomes, outcome_count)) {
      require_success(outcome.is_committed, "an order's outcome is unknown");
      numbers.push_back(outcome.user_data);
    }
  }

 private:
  static void check_result(SlotlogResult result) {
    if (result != SLOTLOG_OK) throw std::runtime_error(slotlog_get_error_message());
  }

  std::unique_ptr<SlotlogClient, void (*)(SlotlogClient*)> client_{nullptr, slotlog_client_destroy};
  SlotlogSession session_ = 0;
};

class GatewayPath final : public OrderPath {
 public:
  explicit GatewayPath(const PathOptions& options)
      : client_({{"127.0.0.1", options.gateway_port},
                 get_user_name(options.firm),
                 add_gateway_users(options.cluster_directory, std::array{options.firm})}) {}

  bool send_order(ByteSpan payload) override {
    if (!client_.has_room()) return false;
    client_.queue_order(payload);
    return true;
  }

  void collect_completions(std::vector<std::uint64_t>& numbers) override {
    client_.send_output();
    client_.receive_messages(
        [&](ByteSpan answer) { numbers.push_back(read_order_number(answer)); });
  }

 private:
  SoupBinTcpClient client_;
};

}  // namespace

std::unique_ptr<OrderPath> make_order_path(const std::string& name, const PathOptions& options) {
  if (name == "cpp") return std::make_unique<CppPath>(options);
  if (name == "c") return std::make_unique<CPath>(options);
  if (name == "cpp-echo") return std::make_unique<CppEchoPath>(options);
  return std::make_unique<GatewayPath>(options);
}

}  // namespace slotlog::bench
