#include "engine/output_service.h"

#include "base/file_io.h"
#include "config/layout.h"
#include "config/link_setup.h"
#include "protocol/codec.h"

namespace slotlog::engine {
namespace {

using config::Transport;

constexpr std::size_t kMaxQueuedCommands = 1024;
constexpr std::size_t kCommandsPerPass = 32;
constexpr std::size_t kMaxLinksPerIdentity = 64;
// Requests that wait for their firm's time share cause no wake-up.
constexpr Duration kMaxSleep = std::chrono::milliseconds(50);

link::ListenerOptions make_listener_options(const Context& context, link::Poller& poller) {
  const config::ClusterConfig& config = context.config;
  create_directories_durably(config::get_engine_socket_path(config, context.replica).parent_path());
  std::vector endpoints{get_engine_endpoint(config, Transport::kSharedMemory, context.replica)};
  if (config.get_address(context.get_credentials().identity)) {
    const bool uses_rdma = uses_transport(config.settings, Transport::kRdma);
    endpoints.push_back(get_engine_endpoint(
        config, uses_rdma ? Transport::kRdma : Transport::kNetwork, context.replica));
  }
  return {.endpoints = endpoints,
          .allowed_roles = {link::Role::kFirm, link::Role::kEngine, link::Role::kSubscriber,
                            link::Role::kGateway, link::Role::kReader},
          .on_link_ready = [&poller] { poller.wake(); },
          .get_key_time =
              [&context](const link::PeerIdentity& peer) {
                return peer.role != link::Role::kEngine ? context.progress.get_caught_up_time()
                                                        : MonotonicTime::max();
              },
          .max_links_per_peer = kMaxLinksPerIdentity,
          .max_firm_link_bytes = config.settings.firm_link_memory_bytes,
          .network = config::make_network_options(config.settings)};
}

}  // namespace

OutputService::OutputService(Context& context, const StoredOutput& stored,
                             PeerLinkHandler on_peer_link)
    : context_(&context),
      on_peer_link_(std::move(on_peer_link)),
      history_(context, stored, [this] { poller_.wake(); }),
      gate_(context),
      listener_(context.get_credentials(), make_listener_options(context, poller_)),
      thread_("engine-output", poller_, context.config.settings.idle_mode, kMaxSleep,
              std::bind_front(&OutputService::run_pass, this)) {
  context.progress.set_durable_listener([this] { poller_.wake(); });
}

void OutputService::push_command(OutputCommand command) {
  commands_.push_value(std::move(command));
  poller_.wake();
}

bool OutputService::has_room() const { return commands_.get_size() < kMaxQueuedCommands; }

void OutputService::finish_step(MonotonicTime start_time) {
  if (!lease_policy_.record_step(start_time, MonotonicTime::clock::now())) {
    return thread_.end_lease();
  }
  thread_.request_lease();
  thread_.run_leased_pass();
}

std::size_t OutputService::run_pass(MonotonicTime now) {
  std::size_t work_count = run_commands();
  // A stream cannot rewind. Its reader redials and reopens it at the next undelivered message.
  const std::uint64_t fetched_count = context_->fetched_segment_count.load();
  if (std::exchange(fetched_segment_count_, fetched_count) != fetched_count) {
    std::erase_if(links_, std::mem_fn(&FirmLink::has_skipped_gap));
  }
  // It precedes the check of the keys, so that they are at least as recent.
  const MonotonicTime key_time = context_->is_state_confirmed.load()
                                     ? context_->progress.get_caught_up_time()
                                     : MonotonicTime{};
  work_count += update_links();
  Progress& progress = context_->progress;
  const bool has_durable_readers = std::ranges::any_of(links_, &FirmLink::is_durable);
  if (has_durable_readers != progress.has_durable_readers())
    progress.set_durable_readers(has_durable_readers);
  const protocol::OutputHeartbeat heartbeat{
      context_->get_state(now), progress.get_durable_index().value_or(protocol::LogIndex{})};
  for (FirmLink& link : links_) work_count += link.run_pass(now, key_time, heartbeat, read_buffer_);
  if (signer_.has_links() && key_time != MonotonicTime{}) work_count += sign_extracts(now);
  return work_count;
}

// The applying thread queues an entry's output before it publishes the index. It holds output back
// only while its declaration is not durable.
std::size_t OutputService::sign_extracts(MonotonicTime now) {
  const std::uint64_t applied_index = context_->applied_index.load();
  if (context_->is_declaration_durable() && commands_.get_size() == 0)
    complete_index_ = applied_index;
  return signer_.poll_links(now, complete_index_, read_buffer_);
}

// The merged streams get the output first, so its storage does not delay them.
std::size_t OutputService::run_commands() {
  while (taken_commands_.size() < kCommandsPerPass && history_.has_room()) {
    std::optional<OutputCommand> command = commands_.pop_value();
    if (!command) break;
    const auto* batch =
        std::get_if<OutputBatch>(&taken_commands_.emplace_back(std::move(*command)));
    if (batch == nullptr) break;
    forward_batch(*batch);
  }
  const std::size_t command_count = taken_commands_.size();
  if (command_count == 0) return 0;
  for (FirmLink& link : links_) link.flush_merged_output();
  for (const OutputCommand& command : taken_commands_) {
    std::visit([this](const auto& held) { handle_command(held); }, command);
  }
  taken_commands_.clear();
  return command_count;
}

void OutputService::forward_batch(const OutputBatch& batch) {
  // A revoked key must read no output of the entries after its revocation.
  check_keys();
  protocol::visit_list<OutputBatch::FirmRecord>(batch.records, [this](const auto& item) {
    for (ServedStream& stream : streams_by_output_[item.firm]) {
      stream.link->forward_record(stream, item.record);
    }
  });
}

void OutputService::check_keys() {
  const std::uint64_t registry_version = context_->get_registry_version();
  if (std::exchange(registry_version_, registry_version) == registry_version) return;
  for (FirmLink& link : links_) link.check_keys();
}

std::size_t OutputService::update_links() {
  check_keys();
  std::erase_if(links_, std::mem_fn(&FirmLink::has_ended));
  std::unique_ptr<link::Link> link = listener_.take_link();
  if (!link) return 0;
  // During the replay after a start, a subscriber's key may be valid that later entries make void.
  if (const link::Role role = link->get_peer().role;
      role == link::Role::kSubscriber && link->get_link_index() == link::kExtractLinkIndex) {
    poller_.add_link(*link);
    signer_.add_link(std::move(link));
  } else if (role == link::Role::kEngine || (role == link::Role::kSubscriber &&
                                             link->get_link_index() != link::kOutputLinkIndex)) {
    if (role == link::Role::kEngine || context_->progress.get_caught_up_time() != MonotonicTime{}) {
      on_peer_link_(std::move(link));
    }
  } else if (has_history_) {
    poller_.add_link(*link);
    ring::RefusalCounters& refusals = context_->get_refusal_counters(link->get_peer());
    links_.emplace_back(std::move(link), history_, gate_, streams_by_output_, refusals);
  }
  return 1;
}

void OutputService::handle_command(const OutputBatch& batch) {
  protocol::visit_list<OutputBatch::FirmRecord>(
      batch.records, [this](const auto& item) { history_.append_record(item.firm, item.record); });
}

void OutputService::handle_command(const SegmentEnd& end) {
  history_.finish_segment(end.index, end.ends_chain);
}

void OutputService::handle_command(const DayHistory& days) {
  history_.set_days(days);
  for (FirmLink& link : links_) link.report_day();
}

void OutputService::handle_command(const OutputRestart& restart) {
  links_.clear();
  signer_.drop_links();
  complete_index_ = 0;
  history_.restart_history(restart);
  has_history_ = true;
}

}  // namespace slotlog::engine
