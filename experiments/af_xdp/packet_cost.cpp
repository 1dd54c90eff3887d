// Times a packet of 200 B over a UDP socket or an AF_XDP socket. compare_packet_cost.sh runs it.
// Usage: packet_cost udp|xdp|xdp-generic ping|echo INTERFACE LOCAL_ADDRESS PEER_ADDRESS

#include <arpa/inet.h>
#include <linux/bpf.h>
#include <linux/if_link.h>
#include <linux/if_xdp.h>
#include <net/if.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr std::size_t kPacketBytes = 200;
constexpr unsigned kBatchSize = 32;
constexpr int kSampleCount = 20'000;

int require_success(long result, const char* call) {
  if (result >= 0) return static_cast<int>(result);
  std::perror(call);
  std::exit(1);
}

class UdpPort {
 public:
  UdpPort(const char* local, const char* peer, bool is_echo) {
    sockaddr_in address{AF_INET, htons(9000 + is_echo), {inet_addr(local)}, {}};
    auto* pointer = reinterpret_cast<sockaddr*>(&address);
    require_success(bind(socket_, pointer, sizeof(address)), "bind");
    address = {AF_INET, htons(9000 + !is_echo), {inet_addr(peer)}, {}};
    require_success(connect(socket_, pointer, sizeof(address)), "connect");
  }
  void send_packets(unsigned count) {
    while (count-- > 0) send(socket_, buffer_.data(), kPacketBytes, 0);
  }
  bool receive_packet() { return recv(socket_, buffer_.data(), buffer_.size(), MSG_DONTWAIT) > 0; }

 private:
  int socket_ = socket(AF_INET, SOCK_DGRAM, 0);
  std::array<char, 2048> buffer_{};
};

// In copy mode, the only one that veth has.
class XdpPort {
 public:
  XdpPort(const char* interface, bool is_generic) {
    const xdp_umem_reg umem{reinterpret_cast<std::uint64_t>(frames_), kMemoryBytes, kFrameBytes};
    require_success(setsockopt(socket_, SOL_XDP, XDP_UMEM_REG, &umem, sizeof(umem)), "UMEM_REG");
    for (const int ring :
         {XDP_UMEM_FILL_RING, XDP_UMEM_COMPLETION_RING, XDP_RX_RING, XDP_TX_RING}) {
      require_success(setsockopt(socket_, SOL_XDP, ring, &kRingSize, sizeof(kRingSize)), "ring");
    }
    xdp_mmap_offsets offsets{};
    socklen_t length = sizeof(offsets);
    require_success(getsockopt(socket_, SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &length), "offsets");
    fill_ = {socket_, offsets.fr, XDP_UMEM_PGOFF_FILL_RING};
    completion_ = {socket_, offsets.cr, XDP_UMEM_PGOFF_COMPLETION_RING};
    input_ = {socket_, offsets.rx, XDP_PGOFF_RX_RING};
    output_ = {socket_, offsets.tx, XDP_PGOFF_TX_RING};
    for (unsigned index = 0; index < kRingSize; ++index)
      fill_.push_entry(std::uint64_t{index} * kFrameBytes);
    sockaddr_xdp address{AF_XDP, XDP_COPY, if_nametoindex(interface), 0, 0};
    require_success(bind(socket_, reinterpret_cast<sockaddr*>(&address), sizeof(address)), "bind");
    attach_program(address.sxdp_ifindex, is_generic ? XDP_FLAGS_SKB_MODE : XDP_FLAGS_DRV_MODE);
  }

  void send_packets(unsigned count) {
    completion_.consumer->store(*completion_.producer, std::memory_order_release);
    while (count-- > 0) {
      const std::uint64_t offset =
          std::uint64_t{kRingSize + *output_.producer % kRingSize} * kFrameBytes;
      std::memcpy(frames_ + offset, buffer_.data(), kPacketBytes);
      output_.push_entry({offset, kPacketBytes, 0});
    }
    while (*output_.consumer != *output_.producer) send(socket_, nullptr, 0, MSG_DONTWAIT);
  }

  bool receive_packet() {
    const std::uint32_t position = *input_.consumer;
    if (position == *input_.producer) return false;
    const xdp_desc descriptor = input_.entries[position % kRingSize];
    std::memcpy(buffer_.data(), frames_ + descriptor.addr, descriptor.len);
    input_.consumer->store(position + 1, std::memory_order_release);
    fill_.push_entry(descriptor.addr);
    return true;
  }

 private:
  static constexpr unsigned kRingSize = 256;
  static constexpr unsigned kFrameBytes = 2048;
  static constexpr std::size_t kMemoryBytes = std::size_t{2} * kRingSize * kFrameBytes;

  template <class Entry>
  struct Ring {
    Ring() = default;
    Ring(int socket, const xdp_ring_offset& offsets, off_t page_offset) {
      auto* base =
          static_cast<char*>(mmap(nullptr, offsets.desc + kRingSize * sizeof(Entry),
                                  PROT_READ | PROT_WRITE, MAP_SHARED, socket, page_offset));
      producer = reinterpret_cast<std::atomic<std::uint32_t>*>(base + offsets.producer);
      consumer = reinterpret_cast<std::atomic<std::uint32_t>*>(base + offsets.consumer);
      entries = reinterpret_cast<Entry*>(base + offsets.desc);
    }
    void push_entry(const Entry& entry) {
      const std::uint32_t position = *producer;
      entries[position % kRingSize] = entry;
      producer->store(position + 1, std::memory_order_release);
    }

    std::atomic<std::uint32_t>* producer = nullptr;
    std::atomic<std::uint32_t>* consumer = nullptr;
    Entry* entries = nullptr;
  };

  static int call_bpf(int command, const bpf_attr& attributes) {
    return require_success(syscall(SYS_bpf, command, &attributes, sizeof(attributes)), "bpf");
  }

  // The program redirects every frame to this socket, until the process exits.
  void attach_program(unsigned interface_index, unsigned flags) const {
    bpf_attr attributes;
    const auto clear_attributes = [&] { std::memset(&attributes, 0, sizeof(attributes)); };
    clear_attributes();
    attributes.map_type = BPF_MAP_TYPE_XSKMAP;
    attributes.key_size = attributes.value_size = 4;
    attributes.max_entries = 1;
    const int map = call_bpf(BPF_MAP_CREATE, attributes);
    const int key = 0;
    clear_attributes();
    attributes.map_fd = map;
    attributes.key = reinterpret_cast<std::uint64_t>(&key);
    attributes.value = reinterpret_cast<std::uint64_t>(&socket_);
    call_bpf(BPF_MAP_UPDATE_ELEM, attributes);
    const std::array<bpf_insn, 6> program{{{BPF_LD | BPF_DW, 1, BPF_PSEUDO_MAP_FD, 0, map},
                                           {},
                                           {BPF_ALU64 | BPF_MOV | BPF_K, 2, 0, 0, key},
                                           {BPF_ALU64 | BPF_MOV | BPF_K, 3, 0, 0, XDP_PASS},
                                           {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map},
                                           {BPF_JMP | BPF_EXIT}}};
    clear_attributes();
    attributes.prog_type = BPF_PROG_TYPE_XDP;
    attributes.insn_cnt = program.size();
    attributes.insns = reinterpret_cast<std::uint64_t>(program.data());
    attributes.license = reinterpret_cast<std::uint64_t>("");
    const int loaded_program = call_bpf(BPF_PROG_LOAD, attributes);
    clear_attributes();
    attributes.link_create.prog_fd = loaded_program;
    attributes.link_create.target_ifindex = interface_index;
    attributes.link_create.attach_type = BPF_XDP;
    attributes.link_create.flags = flags;
    call_bpf(BPF_LINK_CREATE, attributes);
  }

  int socket_ = require_success(socket(AF_XDP, SOCK_RAW, 0), "socket");
  char* frames_ = static_cast<char*>(mmap(nullptr, kMemoryBytes, PROT_READ | PROT_WRITE,
                                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
  Ring<std::uint64_t> fill_;
  Ring<std::uint64_t> completion_;
  Ring<xdp_desc> input_;
  Ring<xdp_desc> output_;
  std::array<char, kFrameBytes> buffer_{};
};

double compute_median_us(std::vector<Clock::duration> samples) {
  std::ranges::sort(samples);
  return std::chrono::duration<double, std::micro>(samples[samples.size() / 2]).count();
}

template <class Port>
void run_role(Port port, bool is_echo) {
  // The script's timeout ends the echo, and a ping whose packet was lost.
  if (is_echo) {
    for (;;) {
      if (port.receive_packet()) port.send_packets(1);
    }
  }
  for (const unsigned count : {1U, kBatchSize}) {
    std::vector<Clock::duration> send_times;
    std::vector<Clock::duration> round_trips;
    for (int sample = 0; sample < kSampleCount / static_cast<int>(count); ++sample) {
      const auto start = Clock::now();
      port.send_packets(count);
      send_times.push_back(Clock::now() - start);
      for (unsigned received = 0; received < count;) received += port.receive_packet();
      round_trips.push_back(Clock::now() - start);
    }
    if (count == 1) std::printf("one way %.2f us, ", compute_median_us(round_trips) / 2);
    std::printf("send in a batch of %u %.2f us, ", count, compute_median_us(send_times) / count);
  }
  const auto start = Clock::now();
  for (int sample = 0; sample < kSampleCount; ++sample) port.receive_packet();
  std::printf("empty poll %.2f us\n", compute_median_us({Clock::now() - start}) / kSampleCount);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    std::fputs("expected 5 arguments: MODE ROLE INTERFACE LOCAL_ADDRESS PEER_ADDRESS\n", stderr);
    return 2;
  }
  const std::string mode = arguments[1];
  const bool is_echo = std::string(arguments[2]) == "echo";
  if (mode == "udp") {
    run_role(UdpPort(arguments[4], arguments[5], is_echo), is_echo);
  } else {
    run_role(XdpPort(arguments[3], mode == "xdp-generic"), is_echo);
  }
}
