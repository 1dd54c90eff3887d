#include "replica/status/metrics_server.h"

#include "link/handshake/handshake_task.h"
#include "link/os/background_thread.h"
#include "link/os/socket.h"
#include "link/os/source_table.h"
//
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

namespace slotlog::replica {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kMaxConnectionCount = 32;
constexpr std::uint32_t kMaxRequestBytes = 16 << 10;
constexpr Duration kConnectionTimeout = std::chrono::seconds(10);
// How long accepting pauses when the process has no descriptor left.
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(10);

// One request and its response. Its pending operations keep it alive.
struct HttpConnection {
  HttpConnection(boost::asio::io_context& context, FileDescriptor accepted_socket)
      : socket(std::move(accepted_socket)),
        stream(context, socket.get()),
        timer(context, kConnectionTimeout) {
    request.header_limit(kMaxRequestBytes);
  }

  // Cancels the pending operations.
  void close_socket() {
    timer.cancel();
    stream.release();
    socket = {};
  }

  FileDescriptor socket;
  link::DescriptorWatcher stream;
  boost::asio::steady_timer timer;
  boost::beast::flat_buffer buffer{kMaxRequestBytes};
  http::request_parser<http::empty_body> request;
  http::response<http::string_body> response;
};

}  // namespace

class MetricsServer::Worker {
 public:
  Worker(const link::NetworkEndpoint& endpoint, std::function<std::string()> format_metrics)
      : format_metrics_(std::move(format_metrics)),
        socket_(endpoint, link::TcpTimers::kSystemDefault),
        watcher_(context_, socket_.get_descriptor()),
        retry_timer_(context_) {
    wait_for_connection();
    thread_ = link::start_background_thread("metrics", [this] { context_.run(); });
  }

  ~Worker() {
    context_.stop();
    thread_.join();
  }

  [[nodiscard]] const link::Endpoint& get_endpoint() const { return socket_.get_endpoint(); }

 private:
  // Destroying a value closes its connection.
  using ConnectionTable = link::SourceTable<std::shared_ptr<void>>;

  void wait_for_connection() {
    watcher_.async_wait(link::DescriptorWatcher::wait_read, [this](auto /*error*/) {
      if (accept_connection()) return wait_for_connection();
      retry_timer_.expires_after(kAcceptRetryDelay);
      retry_timer_.async_wait([this](auto /*error*/) { wait_for_connection(); });
    });
  }

  bool accept_connection() try {
    auto [socket, source] = socket_.accept_connection();
    if (!socket.is_open()) return errno == EAGAIN || errno == ECONNABORTED;
    if (connections_.get_size() >= kMaxConnectionCount) connections_.evict_value();
    const auto connection = std::make_shared<HttpConnection>(context_, std::move(socket));
    const auto close_socket = [connection](void* /*null*/) { connection->close_socket(); };
    serve_connection(connection, connections_.add_value(source, {nullptr, close_socket}));
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }

  void serve_connection(const std::shared_ptr<HttpConnection>& connection,
                        ConnectionTable::Handle handle) {
    const auto close_connection = [this, connection, handle](auto... /*results*/) {
      if (connection->socket.is_open()) connections_.erase_value(handle);
    };
    connection->timer.async_wait(close_connection);
    http::async_read(connection->stream, connection->buffer, connection->request,
                     [this, connection, close_connection](auto error, auto /*size*/) {
                       if (error) return close_connection();
                       connection->response = make_response(connection->request.get());
                       http::async_write(connection->stream, connection->response,
                                         close_connection);
                     });
  }

  http::response<http::string_body> make_response(const http::request<http::empty_body>& request) {
    http::response<http::string_body> response(http::status::not_found, request.version());
    const bool is_head = request.method() == http::verb::head;
    const auto path = request.target().substr(0, request.target().find('?'));
    if (path == "/metrics" && (is_head || request.method() == http::verb::get)) {
      try {
        response.body() = format_metrics_();
        response.result(http::status::ok);
        response.set(http::field::content_type, "text/plain; version=0.0.4");
      } catch (const std::exception&) {
        response.result(http::status::internal_server_error);
      }
    }
    response.keep_alive(false);
    response.prepare_payload();
    if (is_head) response.body().clear();
    return response;
  }

  std::function<std::string()> format_metrics_;
  boost::asio::io_context context_;
  link::ListeningSocket socket_;
  link::DescriptorWatcher watcher_;
  boost::asio::steady_timer retry_timer_;
  ConnectionTable connections_;
  std::thread thread_;
};

MetricsServer::MetricsServer(const std::string& host, std::uint16_t port,
                             std::function<std::string()> format_metrics) try
    : worker_(
          std::make_unique<Worker>(link::NetworkEndpoint{host, port}, std::move(format_metrics))),
      url_("http://" + link::format_endpoint(worker_->get_endpoint()) + "/metrics") {
} catch (const std::system_error&) {
  throw std::runtime_error("cannot serve metrics on " +
                           link::format_endpoint(link::NetworkEndpoint{host, port}) +
                           ": check metrics_host and metrics_base_port");
}

MetricsServer::~MetricsServer() = default;

}  // namespace slotlog::replica
