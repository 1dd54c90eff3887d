#pragma once

#include <future>
#include <thread>

#include "audit/extract_file.h"
#include "base/time.h"
#include "link/poller.h"

namespace slotlog::audit {

class SignatureSource;

// Asks all replicas to sign an extract, on a thread of its own. It connects at construction, so
// that their scans begin before the start of the range is trimmed.
class SignatureCollector {
 public:
  SignatureCollector(const config::ClusterConfig& config, std::uint32_t subscriber_id);
  SignatureCollector(const SignatureCollector&) = delete;
  SignatureCollector& operator=(const SignatureCollector&) = delete;
  ~SignatureCollector();

  // Call it once. The result is the first claim that two replicas signed, or IndexNotRetainedError,
  // or std::runtime_error if they make no progress for `timeout`.
  std::shared_future<ExtractProof> start_collection(const protocol::ExtractQuery& query,
                                                    Duration timeout);

 private:
  ExtractProof collect_signatures(const protocol::ExtractQuery& query, Duration timeout,
                                  const std::stop_token& stop_token);

  config::ClusterConfig config_;
  link::Poller poller_;
  std::vector<SignatureSource> sources_;
  std::jthread thread_;
};

}  // namespace slotlog::audit
