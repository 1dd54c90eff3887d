#include "engine/context.h"

#include <fmt/format.h>
#include <unistd.h>

#include "config/config_file.h"
#include "config/key_file.h"
#include "config/key_owner.h"
#include "config/layout.h"
#include "config/link_setup.h"

namespace slotlog::engine {
namespace {

config::ClusterConfig load_checked_config(const EngineOptions& options) {
  if (options.snapshot_interval == 0) {
    throw InputError("snapshot_interval is 0, expected at least 1");
  }
  config::ClusterConfig config = config::load_cluster_config(options.cluster_directory);
  config::check_identity(config, {link::Role::kReplica, options.replica});
  return config;
}

// Whether the directory has a key of this seat that a replacement has retired, and not the new one.
bool is_host_replaced(const config::ClusterConfig& config, const link::PeerIdentity& engine) {
  const link::PeerIdentity replica{link::Role::kReplica, engine.id};
  std::vector<crypto::PublicKey> keys;
  for (const link::PeerIdentity& identity : {engine, replica}) {
    const std::filesystem::path path = config::get_key_path(config, identity);
    const auto key =
        ::access(path.c_str(), R_OK) == 0 ? config::try_read_key_file(path) : std::nullopt;
    if (key) keys.push_back(key->get_public_key());
  }
  const auto retires_key = [&](const protocol::CertifiedChange& certified) {
    return certified.change.kind == protocol::ChangeKind::kBeginReplica &&
           std::ranges::find_first_of(keys, certified.change.retired_keys) != keys.end();
  };
  return std::ranges::count(keys, config.find_public_key(replica)) == 0 &&
         std::ranges::any_of(config.membership_changes, retires_key);
}

// A rotation replaces cluster.toml and the key file one after the other. An InputError would tell a
// supervisor not to restart the engine.
crypto::SecretKey load_engine_key(const config::ClusterConfig& config,
                                  const link::PeerIdentity& engine) try {
  return config::load_secret_key(config, engine);
} catch (const InputError& error) {
  if (is_host_replaced(config, engine)) throw InputError(config::describe_retirement(engine));
  throw std::runtime_error(error.what());
}

void deliver_event(const EngineOptions& options, std::string_view text,
                   std::uint64_t dropped_count) try {
  if (dropped_count > 0) {
    options.report_event(
        fmt::format("dropped {} events while report_event was blocked", dropped_count));
  }
  options.report_event(text);
} catch (const std::exception&) {
  return;  // There is no other way to report it, and a failed log write must not stop the engine.
}

}  // namespace

Context::Context(const EngineOptions& engine_options,
                 const std::vector<std::string>& public_stream_names)
    : options(engine_options),
      config(load_checked_config(options)),
      replica(static_cast<protocol::ReplicaId>(options.replica)),
      directory(config::get_engine_directory(config, replica)),
      public_streams(public_stream_names),
      live_config_(std::make_shared<config::LiveConfig>(config)),
      credentials_(config::redirect_to_engines(
          config, config::make_credentials(
                      live_config_, {link::Role::kEngine, options.replica},
                      load_engine_key(config, {link::Role::kEngine, options.replica})))),
      events_("engine-events", std::bind_front(deliver_event, std::cref(options))) {
  credentials_.find_public_key = std::bind_front(&Context::find_public_key, this);
}

void Context::report_event(std::string_view text) const {
  if (options.report_event) events_.push_line(std::string(text));
}

link::Credentials Context::get_replica_credentials() const {
  return config::make_credentials(live_config_, credentials_.identity, credentials_.secret_key);
}

std::optional<protocol::EngineLedger> Context::get_ledger() const {
  const std::lock_guard lock(mutex_);
  return ledger_;
}

void Context::set_ledger(const protocol::EngineLedger& ledger) {
  const std::lock_guard lock(mutex_);
  ledger_ = ledger;
}

std::optional<protocol::EngineDeclaration> Context::get_declaration() const {
  const std::lock_guard lock(mutex_);
  return declaration_;
}

void Context::set_declaration(const protocol::EngineDeclaration& declaration) {
  const std::lock_guard lock(mutex_);
  declaration_ = declaration;
}

void Context::set_disk_error(std::string text) {
  constexpr Duration kLifetime = std::chrono::seconds(3);
  const MonotonicTime now = MonotonicTime::clock::now();
  const std::lock_guard lock(mutex_);
  disk_error_ = std::move(text);
  disk_error_end_time_ = now + kLifetime;
}

std::string Context::get_disk_error() const {
  const std::lock_guard lock(mutex_);
  return MonotonicTime::clock::now() < disk_error_end_time_ ? disk_error_ : std::string();
}

void Context::publish_registry(const protocol::Registry& registry) {
  const std::lock_guard lock(mutex_);
  registry_ = registry;
  reader_grants_ = registry.list_reader_grants();
  ++registry_version_;
}

bool Context::is_declaration_durable() const {
  const std::lock_guard lock(mutex_);
  return declaration_ && declaration_ == durable_declaration_;
}

void Context::set_durable_declaration(const protocol::EngineDeclaration& declaration) {
  const std::lock_guard lock(mutex_);
  durable_declaration_ = declaration;
}

std::map<protocol::LogIndex, protocol::LogIndex> Context::get_void_output() const {
  const std::lock_guard lock(mutex_);
  return registry_.get_void_output();
}

ring::RefusalCounters& Context::get_refusal_counters(const link::PeerIdentity& source) const {
  const std::lock_guard lock(mutex_);
  return refusal_counters_[source];
}

std::map<link::PeerIdentity, ring::RefusalCounts> Context::list_refusals() const {
  std::map<link::PeerIdentity, ring::RefusalCounts> refusals;
  const std::lock_guard lock(mutex_);
  for (const auto& [source, counters] : refusal_counters_) {
    if (const auto counts = counters.get_counts(); counts != ring::RefusalCounts{}) {
      refusals.emplace(source, counts);
    }
  }
  return refusals;
}

bool Context::may_read_output(const protocol::KeyOwner& reader, protocol::OutputId id) const {
  const std::lock_guard lock(mutex_);
  return protocol::may_read_output(reader, id, reader_grants_);
}

std::optional<crypto::PublicKey> Context::find_public_key(
    const link::PeerIdentity& identity) const {
  if (const std::optional<protocol::KeyOwner> owner = config::find_key_owner(identity)) {
    const std::lock_guard lock(mutex_);
    return config::find_valid_key(config, registry_, *owner);
  }
  // The snapshot thread checks all of its links' keys at once.
  constexpr Duration kMaxKeyAge = std::chrono::milliseconds(1);
  const auto key = live_config_->reload_config(kMaxKeyAge)->find_public_key(identity);
  const std::lock_guard lock(mutex_);
  return key && config::is_key_void(registry_, identity, *key) ? std::nullopt : key;
}

}  // namespace slotlog::engine
