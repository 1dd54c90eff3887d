#include "fetch/fetcher.h"

#include <bit>
#include <limits>
#include <system_error>

#include "base/assertion.h"

namespace slotlog::fetch {
namespace {

// Bounds the duration of one call of poll_downloads().
constexpr std::size_t kLocalReadsPerPoll = 32;
constexpr Duration kMaxAttemptTimeout = std::chrono::hours(24 * 365);

}  // namespace

Fetcher::Fetcher(std::vector<Source> sources, MonotonicTime now, const Settings& settings)
    : settings_(settings), caller_time_(now) {
  SLOTLOG_ASSERT(sources.size() <= std::numeric_limits<SourceSet>::digits);
  SLOTLOG_ASSERT(settings.max_chunk_size > 0 && settings.max_chunk_size <= kMaxChunkSize);
  const auto first_sequence = static_cast<std::uint64_t>(now.time_since_epoch().count());
  for (Source& source : sources) {
    sources_.push_back({std::move(source), RequestWindow(settings, first_sequence)});
  }
}

void Fetcher::add_download(const std::shared_ptr<Download>& download, SourceSet sources) {
  sources &= static_cast<SourceSet>((1U << sources_.size()) - 1);
  waiting_.push_back({download, sources, SourceSets(sources & reachable_sources_),
                      Backoff(settings_.measurement_interval, settings_.stall_timeout / 2),
                      Backoff(settings_.probe_interval, kMaxAttemptTimeout)});
}

void Fetcher::set_reachable_sources(SourceSet sources) {
  if (std::exchange(reachable_sources_, sources) == sources) return;
  for (std::list<Transfer>* transfers : {&active_, &waiting_}) {
    for (Transfer& transfer : *transfers) {
      transfer.sets.add_sources(sources & transfer.permitted_sources);
    }
  }
}

template <class Action>
void Fetcher::update_transfer(Transfer& transfer, const Action& action) {
  const std::shared_ptr<Download> download = transfer.download.lock();
  try {
    if (download) action(*download);
  } catch (const std::system_error& error) {
    download->status_.outcome = Outcome::kLocalError;
    download->status_.error = error.what();
  }
  if (download && download->get_outcome() == Outcome::kPending) return;
  transfer.download.reset();
  transfer.stream.reset();
}

Fetcher::Transfer* Fetcher::find_transfer(std::uint64_t stream) {
  const auto found = std::ranges::find_if(active_, [stream](const Transfer& transfer) {
    return transfer.stream && transfer.stream->id == stream;
  });
  return found == active_.end() ? nullptr : &*found;
}

void Fetcher::advance_clock(MonotonicTime now) {
  const Duration elapsed = std::clamp<Duration>(now - std::exchange(caller_time_, now), Duration{},
                                                settings_.measurement_interval / 2);
  now_ += elapsed;
  for (std::size_t source = 0; source < sources_.size(); ++source) {
    if (sources_[source].window.advance_measurement(elapsed, now_)) drain_slow_streams(source);
  }
}

bool Fetcher::poll_downloads(MonotonicTime now) {
  advance_clock(now);
  for (Transfer& transfer : active_) {
    update_transfer(transfer, [&](Download& download) { check_timeouts(transfer, download); });
  }
  activate_downloads();
  bool has_read = false;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    SourceState& source = sources_[index];
    if (source.is_local()) has_read |= read_local_source(index);
    if (const auto sequence = source.window.take_ping(now_)) {
      const ReadRequest& latest = source.latest_request;
      send_request(source, *sequence == latest.sequence ? latest : ReadRequest{*sequence});
    }
  }
  return has_read || std::ranges::any_of(sources_, [](const SourceState& source) {
           return !source.unanswered_requests.empty();
         });
}

bool Fetcher::read_local_source(std::size_t source) {
  ObjectStore& store = *std::get<ObjectStore*>(sources_[source].endpoint);
  std::deque<ReadRequest>& requests = sources_[source].unanswered_requests;
  if (requests.empty()) return false;
  for (std::size_t count = 0; count < kLocalReadsPerPoll && !requests.empty(); ++count) {
    const Answer answer = answer_request(store, requests.front(), response_buffer_);
    requests.pop_front();
    handle_response(source, answer.message);
  }
  if (requests.empty()) store.close_objects();
  return true;
}

bool Fetcher::handle_message(std::size_t source, ByteSpan message, MonotonicTime now) {
  advance_clock(now);
  return handle_response(source, message);
}

bool Fetcher::handle_response(std::size_t source, ByteSpan message) {
  const auto decoded = protocol::decode_message<Message>(message);
  const auto* response = decoded ? std::get_if<ReadResponse>(&*decoded) : nullptr;
  if (response == nullptr) return false;
  RequestWindow& window = sources_[source].window;
  while (const auto lost = window.take_lost_request(response->sequence)) {
    Transfer* transfer = find_transfer(lost->stream);
    if (transfer == nullptr) continue;
    // A source could otherwise starve one download, and keep its rate high with another.
    update_transfer(*transfer, [&](Download& download) {
      start_stream(*transfer, download, make_source_set(source));
    });
  }
  const auto request = window.take_answered_request(response->sequence, now_);
  if (Transfer* transfer = request ? find_transfer(request->stream) : nullptr) {
    update_transfer(*transfer, [&](Download& download) {
      accept_response(*transfer, download, *response, request->size);
    });
  }
  activate_downloads();
  return true;
}

void Fetcher::accept_response(Transfer& transfer, Download& download, const ReadResponse& response,
                              std::size_t requested_size) {
  Stream& stream = *transfer.stream;
  const std::size_t source = stream.source;
  const ByteSpan bytes = response.bytes.first(std::min(response.bytes.size(), requested_size));
  const bool is_whole = bytes.size() == requested_size;
  const bool is_drained = --stream.outstanding_count == 0;
  const bool is_last = response.is_last || (is_whole && is_drained &&
                                            stream.remainder.offset == stream.remainder.end_offset);
  if (!bytes.empty() || is_last) {
    sources_[source].window.count_accepted_bytes(bytes.size());
    stream.has_delivered = true;
    transfer.progress_time = now_;
    download.status_.contributors |= make_source_set(source);
    download.status_.lacking_sources = 0;
    const std::uint64_t stream_id = stream.id;
    deliver_bytes(transfer, download, bytes, is_last);
    if (download.get_outcome() != Outcome::kPending || transfer.stream->id != stream_id) return;
  }
  if (!is_whole) {
    // A source that reads sequentially may only have lost its position, so a new stream asks again.
    if (!stream.has_delivered) download.status_.lacking_sources |= make_source_set(source);
    download.status_.declining_sources |= download.status_.lacking_sources;
    download.status_.has_single_source = transfer.has_single_source =
        std::cmp_greater_equal(std::popcount(download.status_.declining_sources),
                               std::max<std::size_t>(sources_.size(), 2) - 1);
    if (transfer.declined_sources == 0) transfer.declined_time = now_;
    if (!sources_[source].is_local()) {
      transfer.declined_sources |= make_source_set(source);
    }
  }
  if (!is_whole || (is_drained && stream.drain_deadline)) {
    start_stream(transfer, download, transfer.declined_sources);
  }
}

void Fetcher::deliver_bytes(Transfer& transfer, Download& download, ByteSpan bytes, bool is_last) {
  const Download::Verdict verdict = download.append_bytes(bytes, is_last);
  if (verdict == Download::Verdict::kVerified) {
    download.status_.outcome = Outcome::kVerified;
  } else if (verdict == Download::Verdict::kRefuted || is_last) {
    const SourceSet contributors = download.status_.contributors;
    download.status_.suspects |= contributors;
    for (std::size_t source = 0; source < sources_.size(); ++source) {
      if (contributors == make_source_set(source)) sources_[source].window.demote_source(now_);
    }
    transfer.attempt_timeout.set_delay(
        std::max(transfer.attempt_timeout.get_delay(), 2 * (now_ - transfer.attempt_time)));
    transfer.sets.exclude_refuted_set(contributors);
    start_attempt(transfer, download);
  }
}

void Fetcher::check_timeouts(Transfer& transfer, Download& download) {
  if (now_ >= transfer.declined_time + settings_.probe_interval) transfer.declined_sources = 0;
  if (now_ >= transfer.progress_time + settings_.stall_timeout) {
    transfer.sets.exclude_current_set();
    start_attempt(transfer, download);
  } else if (transfer.sets.has_alternative() &&
             now_ >= transfer.attempt_time + transfer.attempt_timeout.get_delay()) {
    transfer.attempt_timeout.double_delay();
    transfer.sets.select_next_set();
    start_attempt(transfer, download);
  } else if (const Stream& stream = *transfer.stream;
             stream.drain_deadline &&
             (stream.outstanding_count == 0 || now_ >= *stream.drain_deadline)) {
    stream.has_delivered ? transfer.drain_timeout.reset_delay()
                         : transfer.drain_timeout.double_delay();
    start_stream(transfer, download, transfer.declined_sources);
  }
}

void Fetcher::drain_slow_streams(std::size_t source) {
  const double rate = sources_[source].window.get_rate(now_);
  for (Transfer& transfer : active_) {
    std::optional<Stream>& stream = transfer.stream;
    if (!stream || stream->source != source || stream->drain_deadline) continue;
    const auto others = static_cast<SourceSet>(
        transfer.sets.get_current_set() & ~transfer.declined_sources & ~make_source_set(source));
    if (others != 0 &&
        sources_[select_source(others)].window.get_rate(now_) > std::max(2 * rate, rate)) {
      stream->drain_deadline = now_ + transfer.drain_timeout.get_delay();
    }
  }
}

std::size_t Fetcher::select_source(SourceSet sources) const {
  const auto get_rank = [this](std::size_t source) {
    return std::pair(sources_[source].window.get_rate(now_), sources_[source].is_local());
  };
  std::optional<std::size_t> fastest;
  for (std::size_t source = 0; source < sources_.size(); ++source) {
    if ((sources & make_source_set(source)) == 0) continue;
    if (!fastest || get_rank(source) > get_rank(*fastest)) fastest = source;
  }
  return fastest.value();
}

void Fetcher::start_stream(Transfer& transfer, Download& download, SourceSet avoided_sources) {
  const auto sources =
      static_cast<SourceSet>(transfer.sets.get_current_set() & ~download.status_.lacking_sources);
  if (sources == 0) {
    transfer.sets.exclude_current_set();
    return start_attempt(transfer, download);
  }
  const auto preferred_sources = static_cast<SourceSet>(sources & ~avoided_sources);
  const bool has_preferred_source =
      preferred_sources != 0 &&
      sources_[select_source(preferred_sources)].window.get_rate(now_) >= 0;
  transfer.stream = {++stream_count_,
                     select_source(has_preferred_source ? preferred_sources : sources),
                     download.resume_download()};
  if (const auto& remainder = transfer.stream->remainder;
      remainder.offset >= remainder.end_offset) {
    deliver_bytes(transfer, download, {}, true);
  }
}

void Fetcher::start_attempt(Transfer& transfer, Download& download) {
  DownloadStatus& status = download.status_;
  if (transfer.sets.get_current_set() == 0) {
    status.outcome = status.suspects != 0 ? Outcome::kRefuted : Outcome::kUnavailable;
    return;
  }
  if (status.contributors != 0) download.discard_bytes();
  status.contributors = status.lacking_sources = 0;
  transfer.attempt_time = transfer.progress_time = now_;
  start_stream(transfer, download);
}

void Fetcher::activate_downloads() {
  active_.remove_if([](const Transfer& transfer) { return transfer.download.expired(); });
  const auto exempt_count =
      static_cast<std::size_t>(std::ranges::count_if(active_, &Transfer::has_single_source));
  while (!waiting_.empty() && active_.size() < settings_.max_active_downloads + exempt_count) {
    active_.splice(active_.end(), waiting_, waiting_.begin());
    Transfer& transfer = active_.back();
    update_transfer(transfer, [&](Download& download) { start_attempt(transfer, download); });
    if (transfer.download.expired()) active_.pop_back();
  }
  for (std::size_t source = 0; source < sources_.size(); ++source) send_requests(source);
}

// The downloads take turns, so a large one does not delay the others.
void Fetcher::send_requests(std::size_t source) {
  RequestWindow& window = sources_[source].window;
  while (const std::uint32_t chunk_size = window.get_chunk_size()) {
    Transfer* next = nullptr;
    for (Transfer& transfer : active_) {
      const std::optional<Stream>& stream = transfer.stream;
      if (stream && stream->source == source && !stream->drain_deadline &&
          stream->remainder.offset < stream->remainder.end_offset &&
          (next == nullptr || transfer.request_number < next->request_number)) {
        next = &transfer;
      }
    }
    if (next == nullptr) return;
    next->request_number = ++request_count_;
    Stream& stream = *next->stream;
    auto& [name, offset, end_offset] = stream.remainder;
    const auto size =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(chunk_size, end_offset - offset));
    ++stream.outstanding_count;
    ReadRequest& request = sources_[source].latest_request;
    request = {window.add_request(stream.id, size, now_), name, offset, size};
    send_request(sources_[source], request);
    offset += size;
  }
}

void Fetcher::send_request(SourceState& source, const ReadRequest& request) {
  if (const auto* send = std::get_if<SendMessage>(&source.endpoint)) {
    (*send)(protocol::encode_message<Message>(request, request_buffer_));
  } else {
    source.unanswered_requests.push_back(request);
  }
}

}  // namespace slotlog::fetch
