#include "audit/extract_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "audit/void_output.h"
#include "base/errors.h"
#include "base/hex.h"
#include "base/text_encoding.h"
#include "base/whole_file.h"
#include "config/timestamp.h"

namespace slotlog::audit {
namespace {

using namespace protocol;
using Json = nlohmann::ordered_json;

// An extract has the lowest version that can express it, so that earlier releases read it if they
// can, and otherwise refuse it.
constexpr std::uint64_t kExtractVersion = 1;
constexpr std::uint64_t kVersionWithOutput = 2;
constexpr std::uint64_t kVersionWithPartitionCount = 3;
constexpr std::size_t kFlushSize = 1 << 20;
constexpr std::size_t kMaxLineLength = 4 * kMaxPayloadSize;

// The same as a line of `slotlog tail --json`, but fixed by kExtractVersion.
std::string format_order(const ExtractedOrder& order) {
  return fmt::format(
      R"({{"index": {}, "type": "{}", "timestamp_ns": {}, "firm": {}, "session": {}, )"
      R"("generation": {}, "sequence": {}, "payload_hex": "{}"}})",
      get_value(order.index), order.is_halted ? "halted_order" : "order", order.timestamp_ns,
      get_value(get_firm(order.session)), get_session_number(get_slot(order.session)),
      get_generation(order.session), order.sequence, encode_hex(order.payload));
}

std::string format_message(std::uint64_t sequence, const OutputRecord& record) {
  return fmt::format(R"({{"index": {}, "type": "output", "sequence": {}, "payload_hex": "{}"}})",
                     get_value(record.index), sequence, encode_hex(record.payload));
}

Json format_signatures(const Signatures& signatures, const char* role) {
  Json list = Json::array();
  for (const auto& [signer, signature] : signatures) {
    list.push_back({{role, get_value(signer)}, {"signature", encode_hex(signature)}});
  }
  return list;
}

std::string format_proof(const ExtractProof& proof) {
  const ExtractClaim& claim = proof.claim;
  Json json{{"type", "proof"},
            {"version", proof.output ? kVersionWithOutput : kExtractVersion},
            {"cluster_id", encode_hex(proof.cluster.name)},
            {"cluster_generation", proof.cluster.generation},
            {"firm", get_value(claim.query.firm)},
            {"since_ns", claim.query.since_ns},
            {"until_ns", claim.query.until_ns},
            {"after_index", get_value(claim.query.after_index)},
            {"last_index", get_value(claim.query.last_index)},
            {"after_timestamp_ns", claim.after_timestamp_ns},
            {"last_timestamp_ns", claim.last_timestamp_ns},
            {"order_count", claim.order_count},
            {"digest", encode_hex(claim.digest)},
            {"signatures", format_signatures(proof.signatures, "replica")}};
  if (claim.query.partition_count != 1) {
    json["version"] = kVersionWithPartitionCount;
    json["partition_count"] = claim.query.partition_count;
  }
  if (const std::optional<OutputProof>& output = proof.output) {
    json["output"] = {{"output_generation", output->claim.output_generation},
                      {"first_sequence", output->claim.first_sequence},
                      {"message_count", output->claim.message_count},
                      {"digest", encode_hex(output->claim.digest)},
                      {"signatures", format_signatures(output->signatures, "engine")}};
  }
  return json.dump();
}

// These parsers may truncate a value. The caller notices when it formats the result.
template <class Bytes>
Bytes parse_bytes(const Json& json) {
  Bytes bytes{};
  static_cast<void>(decode_hex(json.get_ref<const std::string&>(), bytes));
  return bytes;
}

std::uint64_t parse_number(const Json& json, const char* key) {
  const Json& value = json.at(key);
  return value.is_number_unsigned() ? value.get<std::uint64_t>() : 0;
}

ExtractedOrder parse_order(const Json& json, ByteVector& payload) {
  payload = decode_hex(json.at("payload_hex").get_ref<const std::string&>()).value_or(ByteVector());
  const SessionSlot slot =
      make_session_slot(static_cast<FirmId>(parse_number(json, "firm")),
                        static_cast<std::uint32_t>(parse_number(json, "session")));
  return {LogIndex{parse_number(json, "index")},
          parse_number(json, "timestamp_ns"),
          make_session_id(slot, parse_number(json, "generation")),
          parse_number(json, "sequence"),
          payload,
          json.at("type") == "halted_order"};
}

Signatures parse_signatures(const Json& json, const char* role) {
  Signatures signatures;
  for (const Json& entry : json.at("signatures")) {
    signatures[kReplicaIds[parse_number(entry, role) % kReplicaCount]] =
        parse_bytes<crypto::Signature>(entry.at("signature"));
  }
  return signatures;
}

ExtractProof parse_proof(const Json& json) {
  if (const std::uint64_t version = parse_number(json, "version");
      version < kExtractVersion || version > kVersionWithPartitionCount) {
    throw std::runtime_error(
        fmt::format("the extract has version {}, and this release reads {} to {}", version,
                    kExtractVersion, kVersionWithPartitionCount));
  }
  ExtractProof proof{
      {parse_bytes<ClusterName>(json.at("cluster_id")), parse_number(json, "cluster_generation")},
      {{static_cast<FirmId>(parse_number(json, "firm")), parse_number(json, "since_ns"),
        parse_number(json, "until_ns"), LogIndex{parse_number(json, "after_index")},
        LogIndex{parse_number(json, "last_index")}},
       parse_number(json, "after_timestamp_ns"),
       parse_number(json, "last_timestamp_ns"),
       parse_number(json, "order_count"),
       parse_bytes<Digest>(json.at("digest"))}};
  proof.signatures = parse_signatures(json, "replica");
  if (json.contains("partition_count")) {
    proof.claim.query.partition_count =
        static_cast<std::uint32_t>(parse_number(json, "partition_count"));
  }
  if (const auto output = json.find("output"); output != json.end()) {
    proof.output = {
        {make_output_query(proof.claim),
         static_cast<std::uint32_t>(parse_number(*output, "output_generation")),
         parse_number(*output, "first_sequence"), parse_number(*output, "message_count"),
         parse_bytes<Digest>(output->at("digest"))},
        parse_signatures(*output, "engine")};
  }
  return proof;
}

struct ParsedOutput {
  OutputHasher hasher;
  // After the latest message; nothing without one.
  std::optional<std::uint64_t> end_sequence;
};

bool parse_message(const Json& json, std::string_view line, ParsedOutput& output) {
  const ByteVector payload =
      decode_hex(json.at("payload_hex").get_ref<const std::string&>()).value_or(ByteVector());
  const OutputRecord record{LogIndex{parse_number(json, "index")}, payload};
  const std::uint64_t sequence = output.end_sequence.value_or(parse_number(json, "sequence"));
  output.hasher.add_message(record);
  output.end_sequence = sequence + 1;
  return format_message(sequence, record) == line;
}

bool is_output_proved(ParsedOutput& output, const std::optional<OutputProof>& proof) {
  if (!proof) return !output.end_sequence;
  OutputClaim claim = proof->claim;
  output.hasher.finish_claim(claim);
  return claim == proof->claim &&
         (!output.end_sequence ||
          *output.end_sequence == claim.first_sequence + claim.message_count);
}

// Returns false if `line` is invalid.
bool parse_line(std::string_view line, ExtractHasher& hasher, ParsedOutput& output,
                std::optional<ExtractProof>& proof) {
  if (line.ends_with('\r')) line.remove_suffix(1);
  try {
    const Json json = Json::parse(line);
    if (json.at("type") == "proof") return format_proof(proof.emplace(parse_proof(json))) == line;
    if (json.at("type") == "output") return parse_message(json, line, output);
    ByteVector payload;
    const ExtractedOrder order = parse_order(json, payload);
    hasher.add_order(order);
    return !output.end_sequence && format_order(order) == line;
  } catch (const Json::exception&) {
    return false;
  }
}

}  // namespace

bool verify_extract_signature(const config::ClusterConfig& config, const ExtractProof& proof,
                              ReplicaId signer) {
  return crypto::verify_signature(
      config.find_public_key({link::Role::kReplica, get_value(signer)}).value(),
      encode_extract_statement(proof.cluster, proof.claim), proof.signatures.at(signer));
}

bool verify_output_signature(const config::ClusterConfig& config, const ClusterId& cluster,
                             const OutputClaim& claim, ReplicaId engine,
                             const crypto::Signature& signature) {
  const auto key = config.find_public_key({link::Role::kEngine, get_value(engine)});
  return key && crypto::verify_signature(*key, encode_output_statement(cluster, claim), signature);
}

ExtractWriter::ExtractWriter(std::filesystem::path path)
    : path_(std::move(path)),
      temporary_file_(fmt::format("{}.{}.partial", path_.string(), ::getpid()),
                      O_WRONLY | O_CREAT | O_TRUNC, 0666) {}

ExtractWriter::~ExtractWriter() {
  std::error_code ignored;
  std::filesystem::remove(temporary_file_.get_path(), ignored);
}

void ExtractWriter::write_order(const ExtractedOrder& order) {
  text_.append(format_order(order)).push_back('\n');
  if (text_.size() >= kFlushSize) flush_text();
}

void ExtractWriter::write_message(std::uint64_t sequence, const OutputRecord& record) {
  text_.append(format_message(sequence, record)).push_back('\n');
  if (text_.size() >= kFlushSize) flush_text();
}

void ExtractWriter::finish_file(const ExtractProof& proof) {
  text_.append(format_proof(proof)).push_back('\n');
  flush_text();
  temporary_file_.sync_data();
  std::filesystem::rename(temporary_file_.get_path(), path_);
  sync_path(std::filesystem::absolute(path_).parent_path());
}

void ExtractWriter::flush_text() {
  temporary_file_.write_at(size_, std::as_bytes(std::span(text_)));
  size_ += text_.size();
  text_.clear();
}

ExtractProof read_extract_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) throw_system_error("open " + path.string());
  ExtractHasher hasher;
  ParsedOutput output;
  std::optional<ExtractProof> proof;
  std::vector<char> line(kMaxLineLength);
  for (std::uint64_t number = 1; file.peek() != std::ifstream::traits_type::eof(); ++number) {
    // A line without a newline sets eofbit, and one that is too long failbit.
    if (proof || !file.getline(line.data(), std::ssize(line)).good() ||
        !parse_line(
            skip_byte_order_mark(std::string_view(line.data(), file.gcount() - 1), path.string()),
            hasher, output, proof)) {
      throw std::runtime_error(
          fmt::format("{}: line {} is not as `slotlog export` writes it", path.string(), number));
    }
  }
  if (!proof) throw std::runtime_error(path.string() + " does not end with a proof");
  ExtractClaim claim = proof->claim;
  hasher.finish_claim(claim);
  if (claim != proof->claim) {
    throw std::runtime_error(fmt::format("the {} orders in {} are not the {} that its proof covers",
                                         claim.order_count, path.string(),
                                         proof->claim.order_count));
  }
  if (!is_output_proved(output, proof->output)) {
    throw std::runtime_error(
        fmt::format("the output in {} is not that which its proof covers", path.string()));
  }
  return *proof;
}

void check_extract_proof(const config::ClusterConfig& config, const ExtractProof& proof) {
  if (proof.cluster.name != config.cluster_id) {
    throw std::runtime_error("the extract is of another cluster than cluster.toml");
  }
  for (const auto& [replica, signature] : proof.signatures) {
    if (verify_extract_signature(config, proof, replica)) continue;
    throw std::runtime_error(
        fmt::format("the signature of replica-{} is invalid: the proof was altered, or "
                    "cluster.toml has another "
                    "key for that replica than at the export",
                    get_value(replica)));
  }
  if (proof.signatures.size() < kRequiredSignatureCount) {
    throw std::runtime_error(fmt::format("the extract has {} of {} signatures",
                                         proof.signatures.size(), kRequiredSignatureCount));
  }
  if (const std::optional<OutputProof>& output = proof.output;
      output && (output->signatures.size() < kRequiredSignatureCount ||
                 !std::ranges::all_of(output->signatures, [&](const auto& entry) {
                   return verify_output_signature(config, proof.cluster, output->claim, entry.first,
                                                  entry.second);
                 }))) {
    throw std::runtime_error(
        "the output lacks two engines' valid signatures: the proof was altered, or cluster.toml "
        "has other keys for them than at the export");
  }
  if (!covers_time_range(proof.claim)) {
    throw std::runtime_error(
        fmt::format("the signed entries, from {} to {}, do not cover the range",
                    config::format_timestamp(proof.claim.after_timestamp_ns),
                    config::format_timestamp(proof.claim.last_timestamp_ns)));
  }
  // A cluster.toml from before a recovery has the same keys, and knows of no replaced entry.
  const auto index = config::find_first_reassigned_index(
      config, std::min(proof.cluster.generation, config.generation));
  if (index && *index <= get_value(proof.claim.query.last_index)) {
    throw std::runtime_error(fmt::format(
        "the extract ends at index {}, and a later recovery replaced the entries from index {}",
        get_value(proof.claim.query.last_index), *index));
  }
  if (proof.output) check_output_generation(config, proof.output->claim);
}

}  // namespace slotlog::audit
