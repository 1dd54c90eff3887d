#include "link/xdp/steering_program.h"

#include <bpf/bpf.h>
#include <fmt/format.h>
#include <linux/if_link.h>

#include <vector>

#include "link/os/close_on_fork.h"

namespace slotlog::link {
namespace {

// A compiled BPF object would make Clang a build dependency, for some 60 instructions.
class Assembler {
 public:
  using Register = std::uint8_t;

  void add_instruction(int code, Register target, Register source, int offset, int immediate) {
    bpf_insn& instruction = instructions_.emplace_back();
    instruction.code = static_cast<std::uint8_t>(code);
    instruction.dst_reg = target & 0xfU;
    instruction.src_reg = source & 0xfU;
    instruction.off = static_cast<std::int16_t>(offset);
    instruction.imm = immediate;
  }
  void apply_constant(int operation, Register target, int value) {
    add_instruction(BPF_ALU64 | operation | BPF_K, target, 0, 0, value);
  }
  void set_sum(Register target, Register source, int addend) {
    add_instruction(BPF_ALU64 | BPF_MOV | BPF_X, target, source, 0, 0);
    apply_constant(BPF_ADD, target, addend);
  }
  void load_value(int size, Register target, Register base, std::size_t offset) {
    add_instruction(BPF_LDX | BPF_MEM | size, target, base, static_cast<int>(offset), 0);
  }
  void store_value(int size, int stack_offset, Register source) {
    add_instruction(BPF_STX | BPF_MEM | size, BPF_REG_10, source, stack_offset, 0);
  }
  void load_map(Register target, int descriptor) {
    add_instruction(BPF_LD | BPF_DW, target, BPF_PSEUDO_MAP_FD, 0, descriptor);
    add_instruction(0, 0, 0, 0, 0);
  }
  void call_helper(bpf_func_id helper) { add_instruction(BPF_JMP | BPF_CALL, 0, 0, 0, helper); }
  void return_result() { add_instruction(BPF_JMP | BPF_EXIT, 0, 0, 0, 0); }

  // Returns the jump's index. With BPF_X in `condition`, `operand` is a register.
  std::size_t add_jump(int condition, Register left, int operand) {
    const bool has_register = BPF_SRC(condition) == BPF_X;
    add_instruction(BPF_JMP | condition, left, has_register ? static_cast<Register>(operand) : 0, 0,
                    has_register ? 0 : operand);
    return instructions_.size() - 1;
  }
  // The next instruction becomes the target of that jump.
  void resolve_jump(std::size_t index) {
    instructions_[index].off = static_cast<std::int16_t>(instructions_.size() - index - 1);
  }

  [[nodiscard]] const std::vector<bpf_insn>& get_instructions() const { return instructions_; }

 private:
  std::vector<bpf_insn> instructions_;
};

std::vector<bpf_insn> assemble_program(int slots_by_key, int sockets_by_slot, int max_frame_bytes) {
  using Header = UdpFrameHeader;
  constexpr Assembler::Register kResult = BPF_REG_0, kContext = BPF_REG_1, kValue = BPF_REG_2,
                                kFrame = BPF_REG_3, kFrameEnd = BPF_REG_4;
  constexpr int kKey = -static_cast<int>(sizeof(SteeringKey));
  Assembler code;
  std::vector<std::size_t> jumps_to_pass;
  const auto pass_if = [&](int condition, Assembler::Register left, int operand) {
    jumps_to_pass.push_back(code.add_jump(condition, left, operand));
  };
  const auto require_field = [&](int size, std::size_t offset, int mask, int value) {
    code.load_value(size, kValue, kFrame, offset);
    code.apply_constant(BPF_AND, kValue, mask);
    pass_if(BPF_JNE, kValue, value);
  };
  const auto look_up_key = [&] {
    code.load_map(BPF_REG_1, slots_by_key);
    code.set_sum(BPF_REG_2, BPF_REG_10, kKey);
    code.call_helper(BPF_FUNC_map_lookup_elem);
  };

  code.load_value(BPF_W, kValue, kContext, offsetof(xdp_md, rx_queue_index));
  pass_if(BPF_JNE, kValue, 0);
  code.load_value(BPF_W, kFrame, kContext, offsetof(xdp_md, data));
  code.load_value(BPF_W, kFrameEnd, kContext, offsetof(xdp_md, data_end));
  code.set_sum(kValue, kFrame, max_frame_bytes);
  pass_if(BPF_JLT | BPF_X, kValue, kFrameEnd);
  code.set_sum(kValue, kFrame, sizeof(Header) + 1);
  pass_if(BPF_JGT | BPF_X, kValue, kFrameEnd);
  require_field(BPF_H, offsetof(Header, ethernet_type), 0xffff, htons(Header::kIpv4Type));
  require_field(BPF_B, offsetof(Header, ip_version_and_length), 0xff, Header::kIpv4WithoutOptions);
  require_field(BPF_H, offsetof(Header, fragment_field), htons(Header::kDontFragment - 1), 0);
  require_field(BPF_B, offsetof(Header, protocol), 0xff, IPPROTO_UDP);

  // Only 16-bit fields are aligned after an Ethernet header.
  for (int offset = 0; offset < static_cast<int>(sizeof(UdpFlow)); offset += 2) {
    code.load_value(BPF_H, kValue, kFrame, offsetof(Header, flow) + offset);
    code.store_value(BPF_H, kKey + offset, kValue);
  }
  code.load_value(BPF_B, kValue, kFrame, sizeof(Header));
  code.store_value(BPF_W, kKey + static_cast<int>(offsetof(SteeringKey, first_byte)), kValue);
  look_up_key();
  const std::size_t jump_if_found = code.add_jump(BPF_JNE, kResult, 0);
  code.store_value(BPF_W, kKey + static_cast<int>(offsetof(UdpFlow, source_address)), kResult);
  code.store_value(BPF_H, kKey + static_cast<int>(offsetof(UdpFlow, source_port)), kResult);
  look_up_key();
  pass_if(BPF_JEQ, kResult, 0);

  code.resolve_jump(jump_if_found);
  code.load_map(BPF_REG_1, sockets_by_slot);
  code.load_value(BPF_W, BPF_REG_2, kResult, 0);
  code.apply_constant(BPF_MOV, BPF_REG_3, XDP_PASS);
  code.call_helper(BPF_FUNC_redirect_map);
  code.return_result();

  for (const std::size_t jump : jumps_to_pass) code.resolve_jump(jump);
  code.apply_constant(BPF_MOV, kResult, XDP_PASS);
  code.return_result();
  return code.get_instructions();
}

// libbpf returns a negative errno value.
FileDescriptor check_descriptor(int result, const char* operation) {
  if (result >= 0) return FileDescriptor(result);
  throw std::runtime_error(
      fmt::format("{} failed: {}{}", operation, std::generic_category().message(-result),
                  result == -EPERM ? "; AF_XDP needs CAP_BPF, CAP_NET_ADMIN and CAP_NET_RAW" : ""));
}

FileDescriptor create_map(bpf_map_type type, const char* name, std::uint32_t key_bytes) {
  return check_descriptor(bpf_map_create(type, name, key_bytes, sizeof(std::uint32_t),
                                         SteeringProgram::kMaxSocketCount, nullptr),
                          "creating a BPF map");
}

}  // namespace

SteeringProgram::SteeringProgram(std::size_t max_frame_bytes)
    : slots_by_key_(create_map(BPF_MAP_TYPE_HASH, "slotlog_keys", sizeof(SteeringKey))),
      sockets_by_slot_(create_map(BPF_MAP_TYPE_XSKMAP, "slotlog_sockets", sizeof(std::uint32_t))) {
  const std::vector<bpf_insn> instructions = assemble_program(
      slots_by_key_.get(), sockets_by_slot_.get(), static_cast<int>(max_frame_bytes));
  bpf_prog_load_opts options{.sz = sizeof(options), .expected_attach_type = BPF_XDP};
  program_ = check_descriptor(bpf_prog_load(BPF_PROG_TYPE_XDP, "slotlog", "", instructions.data(),
                                            instructions.size(), &options),
                              "loading the XDP program");
}

int SteeringProgram::attach_to_device(const EthernetDevice& device) {
  bpf_link_create_opts options{};
  options.sz = sizeof(options);
  // veth's driver mode passes all senders' frames through one queue, and is slower than the generic
  // mode (journal/af-xdp.md).
  options.flags = device.is_veth ? XDP_FLAGS_SKB_MODE : 0;
  const int result = bpf_link_create(program_.get(), device.index, BPF_XDP, &options);
  if (result < 0) return -result;
  attachment_ = FileDescriptor(result);
  set_close_on_fork(result);
  return 0;
}

bool SteeringProgram::set_socket(std::uint32_t slot, int descriptor) {
  return bpf_map_update_elem(sockets_by_slot_.get(), &slot, &descriptor, BPF_ANY) == 0;
}

bool SteeringProgram::add_key(const SteeringKey& key, std::uint32_t slot) {
  return bpf_map_update_elem(slots_by_key_.get(), &key, &slot, BPF_NOEXIST) == 0;
}

void SteeringProgram::remove_key(const SteeringKey& key) {
  bpf_map_delete_elem(slots_by_key_.get(), &key);
}

}  // namespace slotlog::link
