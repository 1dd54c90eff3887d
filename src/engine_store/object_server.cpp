#include "engine_store/object_server.h"

namespace slotlog::engine {
namespace {

using namespace protocol;

constexpr Duration kHeartbeatInterval = Duration(kEngineStallTimeout) / 4;
constexpr Duration kReleaseTimeout = std::chrono::seconds(30);

fetch::ReadResult read_file(const File& file, std::uint64_t offset, MutableByteSpan output) {
  return {file.read_at(offset, output).size()};
}

}  // namespace

fetch::ObjectName make_object_name(FileKind kind, const crypto::Digest& digest, std::uint64_t index,
                                   std::uint64_t offset) {
  return {static_cast<std::uint8_t>(kind), index, offset, digest};
}

void send_fetch_message(link::Link& link, ByteSpan message, ByteVector& buffer) {
  link.send(encode_message<EnginePeerMessage>(PeerFetch{message}, buffer));
}

ObjectServer::ObjectServer(std::unique_ptr<link::Link> link, const EngineStore& store)
    : link_(std::move(link)), store_(&store), server_(*this, [this](ByteSpan message) {
        send_fetch_message(*link_, message, send_buffer_);
      }) {}

void ObjectServer::send_marks(const ByteVector& marks, MonotonicTime now) {
  if (marks == sent_marks_ && now < heartbeat_time_) return;
  sent_marks_ = marks;
  heartbeat_time_ = now + kHeartbeatInterval;
  link_->send(encode_message<EnginePeerMessage>(PeerMarks{marks}, send_buffer_));
  link_->flush();
}

std::size_t ObjectServer::serve_requests(MonotonicTime now, ring::ReadBuffer& read_buffer) {
  for (std::size_t count = 0; count < fetch::kMaxOutstandingRequests; ++count) {
    const std::optional<ByteSpan> record = link_->receive(read_buffer);
    if (!record) break;
    const std::optional<EnginePeerMessage> message = decode_message<EnginePeerMessage>(*record);
    const auto* request = message ? std::get_if<PeerFetch>(&*message) : nullptr;
    if (request == nullptr || !server_.handle_message(request->message)) {
      link_->count_malformed_message();
    }
  }
  const std::size_t request_count = server_.serve_requests(now);
  link_->flush();
  if (request_count != 0) release_time_ = now + kReleaseTimeout;
  if (now >= release_time_) snapshot_file_.reset();
  return request_count;
}

fetch::ReadResult ObjectServer::read_object(const fetch::ObjectName& name, std::uint64_t offset,
                                            MutableByteSpan output) {
  const std::filesystem::path& directory = store_->get_directory();
  const auto kind = static_cast<FileKind>(name.kind);
  switch (kind) {
    case FileKind::kSnapshot: {
      const StoredSnapshot* snapshot = store_->find_snapshot(name.first);
      if (snapshot != nullptr && snapshot->is_complete &&
          snapshot->digest.snapshot.digest == name.digest) {
        snapshot_file_.emplace(get_file_path(directory, kind, name.first), O_RDONLY);
        snapshot_digest_ = name.digest;
      }
      if (!snapshot_file_ || snapshot_digest_ != name.digest) return {};
      return read_file(*snapshot_file_, offset, output);
    }
    case FileKind::kIndex: {
      const auto index = store_->get_output().find_index(name.digest);
      if (!index) return {};
      return fetch::read_from_memory(encode_segment_index(*index), offset, output);
    }
    case FileKind::kOutput:
      return read_file({get_file_path(directory, kind, name.first), O_RDONLY}, name.last + offset,
                       output);
    case FileKind::kList:
      return read_file({get_list_path(directory, name.digest), O_RDONLY}, offset, output);
    case FileKind::kPartition:
      break;
  }
  return {};
}

}  // namespace slotlog::engine
