#pragma once

#include <filesystem>
#include <map>

#include "base/file_io.h"
#include "config/cluster_config.h"
#include "protocol/output_extract.h"

// An extract file has one line of JSON per order, one per message of output, and then one with the
// proof. Each line has exactly one valid spelling, so no byte of the file can change unnoticed.
namespace slotlog::audit {

inline constexpr std::size_t kRequiredSignatureCount = 2;

using Signatures = std::map<protocol::ReplicaId, crypto::Signature>;

struct OutputProof {
  protocol::OutputClaim claim;
  // By engine.
  Signatures signatures;
};

struct ExtractProof {
  protocol::ClusterId cluster;
  protocol::ExtractClaim claim;
  Signatures signatures;
  std::optional<OutputProof> output;
};

[[nodiscard]] bool verify_output_signature(const config::ClusterConfig& config,
                                           const protocol::ClusterId& cluster,
                                           const protocol::OutputClaim& claim,
                                           protocol::ReplicaId engine,
                                           const crypto::Signature& signature);

[[nodiscard]] bool verify_extract_signature(const config::ClusterConfig& config,
                                            const ExtractProof& proof, protocol::ReplicaId signer);

// Writes a temporary file, so `path` changes only when the extract is whole.
class ExtractWriter {
 public:
  explicit ExtractWriter(std::filesystem::path path);
  ExtractWriter(const ExtractWriter&) = delete;
  ExtractWriter& operator=(const ExtractWriter&) = delete;
  ~ExtractWriter();

  void write_order(const protocol::ExtractedOrder& order);
  // After all orders.
  void write_message(std::uint64_t sequence, const protocol::OutputRecord& record);
  void finish_file(const ExtractProof& proof);

 private:
  void flush_text();

  std::filesystem::path path_;
  File temporary_file_;
  std::uint64_t size_ = 0;
  std::string text_;
};

// Returns the proof of a well-formed file whose orders and output are those of its claims. Checks
// no signature. Throws std::runtime_error otherwise.
ExtractProof read_extract_file(const std::filesystem::path& path);

// Throws std::runtime_error unless two replicas of `config` signed a claim that covers its time
// range, two engines signed any output, and no recovery or acceptance of a build has since replaced
// any of it.
void check_extract_proof(const config::ClusterConfig& config, const ExtractProof& proof);

}  // namespace slotlog::audit
