#include <list>

#include "audit/engine_copy.h"
#include "base/whole_file.h"
#include "config/link_setup.h"
#include "engine_store/copied_files.h"
#include "engine_store/engine_mirror.h"
#include "engine_store/object_server.h"
#include "unit/engine/engine_fixture.h"

namespace slotlog::engine {
namespace {

using namespace protocol;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Serves the files of a stopped engine in its place.
class FileSource final : private fetch::ObjectStore {
 public:
  enum class Answer : std::uint8_t { kWhole, kAbsent, kOneByte };
  // `index` is that of a snapshot, or the first one of a segment.
  using SelectAnswer = std::function<Answer(FileKind kind, std::uint64_t index)>;

  FileSource(const config::ClusterConfig& config, ReplicaId engine, std::filesystem::path directory,
             SelectAnswer select_answer)
      : directory_(std::move(directory)),
        select_answer_(std::move(select_answer)),
        listener_(
            config::load_credentials(config, {link::Role::kEngine, get_value(engine)}),
            {.endpoints = {get_engine_endpoint(config, config::Transport::kSharedMemory, engine)},
             .allowed_roles = {link::Role::kSubscriber, link::Role::kEngine}}) {}

  void poll_links(MonotonicTime now) {
    if (std::unique_ptr<link::Link> link = listener_.take_link()) link_ = std::move(link);
    if (!link_) return;
    while (const std::optional<ByteSpan> record = link_->receive(read_buffer_)) {
      const auto message = decode_message<EnginePeerMessage>(*record);
      server_.handle_message(std::get<PeerFetch>(message.value()).message);
    }
    if (now >= answer_time_) server_.serve_requests(answer_time_ = now);
    if (now >= heartbeat_time_) {
      heartbeat_time_ = now + 100ms;
      link_->send(encode_message<EnginePeerMessage>(PeerMarks{}, send_buffer_));
    }
    link_->flush();
  }

  std::size_t slow_answer_count = 0;

 private:
  fetch::ReadResult read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                MutableByteSpan output) override {
    const auto kind = static_cast<FileKind>(name.kind);
    std::optional<SegmentIndex> index;
    if (kind == FileKind::kIndex) index = find_index(name.digest);
    const Answer answer = select_answer_(kind, index ? index->name.first_index : name.first);
    if (answer == Answer::kAbsent || output.empty()) return {};
    if (answer == Answer::kOneByte) {
      output = output.first(1);
      answer_time_ += 500ms;
      ++slow_answer_count;
    }
    if (index) return fetch::read_from_memory(encode_segment_index(*index), offset, output);
    const File file(get_file_path(directory_, kind, name.first), O_RDONLY);
    return {file.read_at(name.last + offset, output).size()};
  }

  [[nodiscard]] std::optional<SegmentIndex> find_index(const crypto::Digest& digest) const {
    for (const std::uint64_t first_index : list_files(directory_, FileKind::kIndex)) {
      auto index = read_segment_index(get_file_path(directory_, FileKind::kIndex, first_index));
      if (index.value().name.index.digest == digest) return index;
    }
    return std::nullopt;
  }

  std::filesystem::path directory_;
  SelectAnswer select_answer_;
  link::Listener listener_;
  std::unique_ptr<link::Link> link_;
  ByteVector send_buffer_;
  // Each call of serve_requests() answers one request.
  fetch::Server server_{*this,
                        [this](ByteSpan bytes) { send_fetch_message(*link_, bytes, send_buffer_); },
                        {.bytes_per_call = 1}};
  MonotonicTime answer_time_{};
  MonotonicTime heartbeat_time_{};
  ring::ReadBuffer read_buffer_{link::kMaxRecordBytes};
};

using enum FileSource::Answer;

// The engines are stopped. Each has three segments, and the snapshots 200 and 300.
class SlowSourceTest : public EngineTest {
 protected:
  using ObjectFilter = std::function<bool(FileKind kind, std::uint64_t index)>;

  SlowSourceTest() {
    start_engines();
    commit_up_to(250);
    earlier_ledger_ = ledger_;
    commit_up_to(350);
    stop_and_trim(300);
  }

  void start_source(std::uint8_t engine, FileSource::Answer answer, const ObjectFilter& filter) {
    sources_.emplace_back(config_, ReplicaId{engine}, get_engine_directory(engine),
                          [answer, filter](FileKind kind, std::uint64_t index) {
                            return filter(kind, index) ? answer : kWhole;
                          });
  }
  // Engine 0 serves the objects of `is_deleted` slowly, and the others lack them.
  void start_sources(const ObjectFilter& is_deleted, std::uint8_t engine_count = 3) {
    for (std::uint8_t engine = 0; engine < engine_count; ++engine) {
      start_source(engine, engine == 0 ? kOneByte : kAbsent, is_deleted);
    }
  }

  template <class Condition>
  [[nodiscard]] bool serve_until(const Condition& condition) {
    return client::run_until(condition, [this] {
      for (FileSource& source : sources_) source.poll_links(Clock::now());
      std::this_thread::sleep_for(1ms);
    });
  }
  [[nodiscard]] bool serve_until_slow_answer() {
    return serve_until([this] { return sources_.front().slow_answer_count != 0; });
  }
  [[nodiscard]] bool serve_until_copied() {
    return serve_until([this] { return copy_.get_snapshot_index() == 300; });
  }

  [[nodiscard]] bool has_copied_segment(std::uint64_t first_index) const {
    return read_whole_file(get_file_path(get_copied_engine_directory(copy_directory_),
                                         FileKind::kOutput, first_index)) ==
           read_whole_file(get_output_path(1, first_index));
  }

  EngineLedger earlier_ledger_;
  std::list<FileSource> sources_;
  std::filesystem::path copy_directory_ = config_.directory / "copy";
  audit::EngineCopy copy_{config_, 0, copy_directory_};
};

bool is_earlier_snapshot(FileKind kind, std::uint64_t index) {
  return kind == FileKind::kSnapshot && index == 200;
}

TEST_F(SlowSourceTest, StandbyAsksTheEnginesThatConnectAfterTheSlowOne) {
  const auto is_any_object = [](FileKind /*kind*/, std::uint64_t /*index*/) { return true; };
  start_source(0, kOneByte, is_any_object);
  copy_.set_ledger(ledger_);
  ASSERT_TRUE(serve_until_slow_answer());
  start_source(1, kWhole, is_any_object);
  start_source(2, kWhole, is_any_object);
  ASSERT_TRUE(serve_until_copied());
  EXPECT_TRUE(has_copied_segment(1) && has_copied_segment(101) && has_copied_segment(201));
}

TEST_F(SlowSourceTest, StandbyLeavesADeletedSnapshot) {
  start_sources(is_earlier_snapshot);
  copy_.set_ledger(earlier_ledger_);
  ASSERT_TRUE(serve_until_slow_answer());
  copy_.set_ledger(ledger_);
  EXPECT_TRUE(serve_until_copied());
}

TEST_F(SlowSourceTest, StandbyDoesNotWaitForADeletedIndex) {
  start_sources(
      [](FileKind kind, std::uint64_t index) { return kind != FileKind::kSnapshot && index == 1; });
  copy_.set_ledger(ledger_);
  ASSERT_TRUE(serve_until_copied());
  EXPECT_TRUE(has_copied_segment(101) && has_copied_segment(201));
}

TEST_F(SlowSourceTest, StandbyCopiesTheSegmentBesideDeletedOnes) {
  start_sources(
      [](FileKind kind, std::uint64_t index) { return kind == FileKind::kOutput && index != 1; });
  copy_.set_ledger(ledger_);
  ASSERT_TRUE(serve_until_copied());
  EXPECT_TRUE(has_copied_segment(1));
}

// The files of engine 2, which the test's thread mirrors from the other two.
class WipedEngineTest : public SlowSourceTest {
 protected:
  void poll_mirror(const EngineLedger& ledger) {
    const MonotonicTime now = Clock::now();
    poller_.poll_network();
    client_.poll_sources(now);
    mirror_.expect_snapshot(ledger, 1);
    mirror_.poll_mirror(ledger, now);
  }

  static void ignore_event(std::string_view /*text*/) {}

  EngineStore store_{config_.directory / "wiped", config_, ignore_event};
  link::Poller poller_;
  ObjectClient client_{config_,
                       config::redirect_to_engines(
                           config_, config::load_credentials(config_, {link::Role::kEngine, 2})),
                       poller_, ignore_event};
  EngineMirror mirror_{store_, client_};
};

TEST_F(WipedEngineTest, LeavesADeletedSnapshot) {
  start_sources(is_earlier_snapshot, 2);
  EXPECT_TRUE(serve_until([&] {
    poll_mirror(sources_.front().slow_answer_count == 0 ? earlier_ledger_ : ledger_);
    return store_.get_certified_snapshot().get_index() == 300;
  }));
}

TEST_F(WipedEngineTest, ListWithTheDigestOfAnIndexDoesNotHideThatIndex) {
  const auto is_list = [](FileKind kind, std::uint64_t /*index*/) {
    return kind == FileKind::kList;
  };
  start_source(0, kAbsent, is_list);
  start_source(1, kAbsent, is_list);
  const ObjectDigest digest = ledger_.certificates[0].digest.output;
  ASSERT_TRUE(serve_until([&] {
    poll_mirror({});
    return mirror_.poll_list(digest) != nullptr;
  }));
  ASSERT_TRUE(serve_until([&] {
    static_cast<void>(mirror_.poll_list(digest));
    poll_mirror(ledger_);
    return mirror_.is_complete() && store_.get_certified_snapshot().get_index() == 300;
  }));
  EXPECT_EQ(store_.get_manifest().segments.size(), 3U);
}

}  // namespace
}  // namespace slotlog::engine
