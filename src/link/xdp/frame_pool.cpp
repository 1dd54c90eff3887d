#include "link/xdp/frame_pool.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "base/errors.h"
#include "base/units.h"
#include "link/os/close_on_fork.h"

namespace slotlog::link {
namespace {

std::byte* map_frames() {
  void* memory = ::mmap(nullptr, FramePool::kLockedBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw_system_error("mapping the AF_XDP frames");
  // Each frame would otherwise be a TLB miss, and each fork would copy the pinned pages.
  ::madvise(memory, FramePool::kLockedBytes, MADV_HUGEPAGE);
  ::madvise(memory, FramePool::kLockedBytes, MADV_DONTFORK);
  return static_cast<std::byte*>(memory);
}

// A child's copy would keep the device's queue busy. libxdp 1.3 does not set SOCK_CLOEXEC.
void keep_from_children(int descriptor) {
  ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  set_close_on_fork(descriptor);
}

std::string explain_umem_error(int error) {
  if (error == EPERM) return "; it needs CAP_NET_RAW";
  if (error == EAFNOSUPPORT) return "; the kernel lacks CONFIG_XDP_SOCKETS";
  if (error != ENOBUFS && error != ENOMEM) return "";
  return fmt::format("; it needs a memlock limit of {} MiB", FramePool::kLockedBytes / kMebibyte);
}

}  // namespace

FramePool::FramePool()
    : memory_(map_frames(), [](std::byte* memory) { ::munmap(memory, kLockedBytes); }) {
  const xsk_umem_config config{
      .fill_size = kReceiveFrameCount, .comp_size = kTransmitFrameCount, .frame_size = kFrameBytes};
  xsk_umem* umem = nullptr;
  if (const int error = -xsk_umem__create(&umem, memory_.get(), kLockedBytes, &fill_ring_,
                                          &completion_ring_, &config)) {
    throw std::runtime_error(fmt::format("opening an AF_XDP socket failed: {}{}",
                                         std::generic_category().message(error),
                                         explain_umem_error(error)));
  }
  umem_.reset(umem);
  keep_from_children(xsk_umem__fd(umem));
  std::vector<std::uint64_t> frames(kReceiveFrameCount);
  for (std::size_t index = 0; index < frames.size(); ++index) frames[index] = index * kFrameBytes;
  release_received_frames(frames);
}

// The kernel uses zero copy if the driver has it.
int FramePool::open_socket(const std::string& device_name, Direction direction, XdpSocket& socket) {
  const std::lock_guard lock(socket_mutex_);
  const bool receives = direction == Direction::kReceive;
  xsk_socket_config config{};
  config.rx_size = kReceiveRingSize;
  config.tx_size = kTransmitRingSize;
  config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;  // NOLINT(*-union-access)
  xsk_socket* handle = nullptr;
  if (const int error = -xsk_socket__create(&handle, device_name.c_str(), 0, umem_.get(),
                                            receives ? &socket.receive_ring : nullptr,
                                            receives ? nullptr : &socket.transmit_ring, &config)) {
    return error;
  }
  socket.handle.reset(handle);
  socket.descriptor = xsk_socket__fd(handle);
  keep_from_children(socket.descriptor);
  return 0;
}

// The fill ring has room for all of these frames.
void FramePool::release_received_frames(std::vector<std::uint64_t>& frames) {
  const std::lock_guard lock(fill_mutex_);
  const auto count = static_cast<std::uint32_t>(frames.size());
  std::uint32_t position = 0;
  // The kernel publishes its position lazily, so the room may not be visible yet.
  if (xsk_ring_prod__reserve(&fill_ring_, count, &position) != count) return;
  for (const std::uint64_t address : frames) {
    *xsk_ring_prod__fill_addr(&fill_ring_, position++) = address - address % kFrameBytes;
  }
  xsk_ring_prod__submit(&fill_ring_, count);
  frames.clear();
}

// The completion ring has room for all of these frames, so it serves as their free list. Frames
// that were never used come last, which keeps the others in the cache.
void FramePool::take_transmit_frames(std::uint32_t count, std::vector<std::uint64_t>& frames) {
  const std::lock_guard lock(completion_mutex_);
  std::uint32_t position = 0;
  const std::uint32_t completed_count = xsk_ring_cons__peek(&completion_ring_, count, &position);
  for (std::uint32_t index = 0; index < completed_count; ++index) {
    frames.push_back(*xsk_ring_cons__comp_addr(&completion_ring_, position + index));
  }
  xsk_ring_cons__release(&completion_ring_, completed_count);
  for (count -= completed_count; count > 0 && next_unused_frame_ < kLockedBytes / kFrameBytes;
       --count) {
    frames.push_back(next_unused_frame_++ * kFrameBytes);
  }
}

}  // namespace slotlog::link
