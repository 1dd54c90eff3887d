#pragma once

#include <map>
#include <memory>

#include "engine/context.h"
#include "protocol/engine_messages.h"

namespace slotlog::engine {

// Decides who may read a firm's output, and bounds what one firm can cost the others.
class StreamGate {
 public:
  // Held for as long as the stream is open. It counts against the firm's streams.
  using Permit = std::shared_ptr<const crypto::PublicKey>;

  // A link that is over a budget still gets one signature check per interval, so that other links
  // cannot starve it.
  static constexpr Duration kGuaranteedOpenInterval = std::chrono::milliseconds(100);

  using Reader = protocol::KeyOwner;

  // What the gate records about one link's requests.
  struct LinkUsage {
    MonotonicTime last_failure_time = MonotonicTime::min();
  };

  // `context` must outlive the gate.
  explicit StreamGate(const Context& context) : context_(&context) {}

  // False while `reader` has used up its share of time for signature checks.
  [[nodiscard]] bool has_budget(Reader reader, MonotonicTime now) const;
  // False while failed checks alone have used up the share of `dialer`, unless this link has had
  // none lately.
  [[nodiscard]] bool may_send_requests(Reader dialer, const LinkUsage& usage,
                                       MonotonicTime now) const;
  // The result refers to no received bytes. Its stream name is empty unless the engine has it.
  [[nodiscard]] protocol::OpenOutput copy_request(protocol::OpenOutput request) const;
  // `request` is from copy_request(). Returns null for a refusal. The time is charged to
  // `request.reader` if the signature is valid, and otherwise to `dialer`, which authenticated the
  // link.
  [[nodiscard]] Permit admit_stream(const protocol::OpenOutput& request, Reader dialer,
                                    LinkUsage& usage, ByteSpan channel_binding, MonotonicTime now);
  // The number of builds that the operator has accepted.
  [[nodiscard]] std::uint32_t get_output_generation() const;
  // Where the output became void that the reader may have received; 0 if none did.
  [[nodiscard]] protocol::LogIndex find_first_void_index(const protocol::OpenOutput& request) const;
  // False once the firm is revoked or has another key.
  [[nodiscard]] bool is_key_valid(Reader reader, const crypto::PublicKey& key) const;
  // A reader loses a firm's output with the last drop-copy user that names both.
  [[nodiscard]] bool may_read_output(Reader reader, protocol::OutputId id) const {
    return context_->may_read_output(reader, id);
  }

 private:
  const Context* context_;
  // Per reader. Each stream holds a copy, so use_count() counts them.
  std::map<Reader, Permit> permits_;
  // Per reader, the end of the time that was charged for all its checks, and for the failed ones.
  std::map<Reader, MonotonicTime> charge_end_times_;
  std::map<Reader, MonotonicTime> failure_charge_end_times_;
};

}  // namespace slotlog::engine
