#pragma once

#include <functional>

#include "gateway/worker.h"
#include "link/os/socket.h"
#include "link/os/source_table.h"

namespace slotlog::gateway {

// Accepts connections and serves them until their password is verified. No handshake, and no input
// of an unknown client, therefore takes a worker's time.
class Acceptor {
 public:
  using WorkerSelector = std::function<Worker&(const Account&)>;

  // Listens. Throws InputError for an invalid TLS certificate or key, and std::system_error.
  Acceptor(ConnectionContext& context, UserDirectory& users, WorkerSelector select_worker);

  [[nodiscard]] const link::Endpoint& get_endpoint() const { return listener_.get_endpoint(); }

  // Waits for events until the next timer at most, and handles them.
  void run_pass();
  // Closes the connections that no worker has.
  void close_connections();

 private:
  using Sources = link::SourceTable<ConnectionId>;

  // Returns false if no connection was pending.
  bool accept_connection();
  // Returns false if every connection has authenticated.
  bool evict_connection();
  void handle_authentication(ConnectionId id, const Authentication& authentication);
  void forget_source(ConnectionId id);
  // Keeps the present certificate while the new files are invalid, and reads them again each
  // second.
  void reload_certificate(MonotonicTime now);

  ConnectionContext* context_;
  WorkerSelector select_worker_;
  std::optional<TlsServer> tls_server_;
  // Of the certificate and the key, when they were last read.
  std::array<std::filesystem::file_time_type, 2> tls_write_times_{};
  MonotonicTime tls_retry_time_ = MonotonicTime::max();
  std::string tls_error_;
  link::ListeningSocket listener_;
  link::Epoll epoll_;
  LoginVerifier verifier_;
  Sources sources_;
  std::unordered_map<ConnectionId, Sources::Handle> source_handles_;
  ConnectionSet connections_;
  std::uint64_t accepted_count_ = 0;
  bool has_work_ = false;
};

}  // namespace slotlog::gateway
