#pragma once

#include <vector>

#include "link/net/bundle_set.h"

namespace slotlog::link {

// Collects the output of one polling thread's datagram paths, so that all of a pass's output for a
// peer leaves in one datagram.
class OutputQueue {
 public:
  class Source {
   public:
    // Gives the pending output to the DatagramWriter.
    virtual void post_request() = 0;
    // Follows post_request() of every source in the queue.
    virtual void send_request() = 0;

   protected:
    ~Source() = default;
  };

  // For the sources that send without a sender thread.
  [[nodiscard]] BundleSet& get_bundles() { return bundles_; }

  // Sends at once unless output is held. `source` must not be in the queue.
  void add_source(Source& source) {
    sources_.push_back(&source);
    if (!is_holding_) release_output();
  }
  void remove_source(Source& source) { std::erase(sources_, &source); }

  void hold_output() { is_holding_ = true; }
  void release_output() {
    is_holding_ = false;
    for (Source* source : sources_) source->post_request();
    for (Source* source : sources_) source->send_request();
    sources_.clear();
  }

 private:
  BundleSet bundles_;
  std::vector<Source*> sources_;
  bool is_holding_ = false;
};

}  // namespace slotlog::link
