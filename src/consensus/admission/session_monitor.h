#pragma once

#include <map>
#include <vector>

#include "consensus/admission/admission.h"

namespace slotlog::consensus {

// Derives the entries that a session's client does not send: a disconnect once the client has been
// silent towards this replica for the timeout or has not replaced a closed link, and a close once a
// command has voided the session or closed its day. Either commits only when every member has
// derived it, and a heartbeat withdraws a disconnect.
//
// Silence is counted in scans, so a replica's own pause adds at most one. A session is heard when
// it queries or commits, so an order costs nothing here.
class SessionMonitor {
 public:
  SessionMonitor(LaneContext& context, Admission& admission)
      : context_(context), admission_(admission), activity_(context.table.get_firm_count()) {}

  // Returns whether the session shares its firm's rate limit again.
  bool note_heartbeat(SessionSlot slot);
  // See Lane::handle_link_loss().
  void note_link_loss(std::span<const SessionSlot> slots, bool is_key_void);
  // Derives each disconnect in a peer's `echo` whose session has no link to this replica, which
  // therefore cannot see one close.
  void handle_echo(const Echo& echo);
  // Whether a client has queried the slot, and its link has not closed since.
  [[nodiscard]] bool has_client(SessionSlot slot) const { return activity_[slot].has_client; }
  // See SessionState::is_abandoned.
  [[nodiscard]] bool is_abandoned(SessionSlot slot) const;
  // The sessions that share the rate limit of the slot's firm, including its own.
  [[nodiscard]] std::uint32_t count_sharing_sessions(SessionSlot slot) const;
  // Call whenever the committed registry has changed.
  void apply_registry();
  // Whether a session whose day has closed is still open.
  [[nodiscard]] bool has_expired_session() const { return !expired_sessions_.empty(); }
  void advance_scans();

 private:
  struct Activity {
    // The committed cursor at the previous scan.
    std::uint64_t generation = 0;
    std::uint64_t next_sequence = 0;
    std::uint32_t silent_scan_count = 0;
    // Since this replica's start.
    bool was_heard = false;
    bool has_client = false;
    // A void key or a pause of this replica closed the latest link.
    bool is_loss_excused = false;
    // When the loss of the client's link counts as silence, unless a heartbeat comes first.
    MonotonicTime reconnect_deadline = MonotonicTime::max();
  };

  // Whether the session is open, and its client may still be reconnecting: after this replica's
  // start, or after the replica itself has caused the loss of the link.
  [[nodiscard]] bool awaits_client(SessionSlot slot) const;
  void detect_own_pause();
  [[nodiscard]] bool shares_rate_limit(SessionSlot slot) const;
  void set_reconnect_deadline(std::vector<SessionId> sessions, MonotonicTime deadline);
  // The deadline that the session's state implies for the other sessions of its closed link.
  [[nodiscard]] MonotonicTime get_extended_deadline(SessionId session) const;
  void check_link_losses();
  void continue_silence_scan();
  void check_silence(SessionSlot slot);
  // Returns whether the firm has a void session that is open.
  bool close_void_sessions(FirmId firm, const FirmRecord& record);
  void close_expired_sessions();
  void derive_close(SessionSlot slot);

  LaneContext& context_;
  Admission& admission_;

  SlotMap<Activity> activity_;
  // The sessions of each closed link, by their reconnect deadline.
  std::multimap<MonotonicTime, std::vector<SessionId>> link_losses_;
  // The first call of advance_scans().
  MonotonicTime start_time_ = MonotonicTime::max();
  // When a client last returned to a session for which awaits_client() held.
  MonotonicTime return_time_;
  // The real time minus the timers' time, and when a pause last raised that by much.
  std::optional<Duration> clock_offset_;
  MonotonicTime pause_end_time_;
  // The slots below this index remain in the current scan.
  std::size_t unscanned_count_ = 0;
  MonotonicTime last_scan_time_;
  bool may_have_void_sessions_ = false;
  MonotonicTime last_close_time_;
  std::vector<SessionId> expired_sessions_;
  // The close of a day that `expired_sessions_` reflects. None expire before the first.
  LogIndex scanned_close_index_{};
  MonotonicTime last_expiry_time_;
};

}  // namespace slotlog::consensus
