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

  // What the gate records about one link's requests.
  struct LinkUsage {
    // Another firm than the link's own has had a stream. Such links have a budget of their own.
    bool has_other_firms = false;
    MonotonicTime last_charge_time = MonotonicTime::min();
  };

  // `context` must outlive the gate.
  explicit StreamGate(const Context& context) : context_(&context) {}

  // False while `link_firm` has used up its share of time for signature checks, unless it has not
  // been charged for this link lately.
  [[nodiscard]] bool may_send_requests(std::uint32_t link_firm, const LinkUsage& usage,
                                       MonotonicTime now) const;
  // Returns null for a refusal. The time is charged to `link_firm`, which authenticated the link.
  [[nodiscard]] Permit admit_stream(const protocol::OpenOutput& request, std::uint32_t link_firm,
                                    LinkUsage& usage, ByteSpan channel_binding, MonotonicTime now);
  // False once the firm is revoked or has another key.
  [[nodiscard]] bool is_key_valid(std::uint32_t firm, const crypto::PublicKey& key) const;

 private:
  const Context* context_;
  // Per firm. Each stream holds a copy, so use_count() counts them.
  std::map<std::uint32_t, Permit> permits_;
  // Per firm and `has_other_firms`, the end of the time that was charged for its requests.
  std::map<std::pair<std::uint32_t, bool>, MonotonicTime> charge_end_times_;
};

}  // namespace slotlog::engine
