#include "server/relay_service/xdp_program.h"

#include <bpf/bpf.h>
#include <linux/if_link.h>

#include <cstring>
#include <vector>

#include "wire/ethernet_frame.h"

// The program only compares bytes with constants, so it is generated here and needs no BPF
// compiler. For each destination it has one block, which jumps to the next at the first mismatch.

namespace roamlink {
namespace {

using Instructions = std::vector<bpf_insn>;

/// Selects bits of the 16-bit word at `offset` in a frame.
struct Field {
  std::int16_t offset = 0;
  std::array<std::uint8_t, 2> mask{0xff, 0xff};
};

/// Returns the fields that all frames to a destination of `family` share, by ascending offset.
std::vector<Field> list_matched_fields(AddressFamily family) {
  const bool is_ipv4 = family == AddressFamily::kIpv4;
  std::vector<Field> fields{{12}};  // EtherType.
  if (is_ipv4) {
    // Version and header length; fragment fields, except "don't fragment"; protocol.
    fields.insert(fields.end(), {{14, {0xff, 0}}, {20, {0xbf, 0xff}}, {22, {0, 0xff}}});
  } else {
    fields.push_back({20, {0xff, 0}});  // Next header.
  }
  const std::int16_t udp_offset = is_ipv4 ? 34 : 54;
  for (std::int16_t offset = udp_offset - (is_ipv4 ? 4 : 16); offset < udp_offset; offset += 2) {
    fields.push_back({offset});  // Destination address.
  }
  fields.push_back({static_cast<std::int16_t>(udp_offset + 2)});  // Destination port.
  return fields;
}

std::uint16_t load_word(const std::uint8_t* bytes) {
  std::uint16_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

constexpr std::uint8_t kContext = BPF_REG_1;
constexpr std::uint8_t kFrameBegin = BPF_REG_2;
constexpr std::uint8_t kFrameEnd = BPF_REG_3;
constexpr std::uint8_t kScratch = BPF_REG_4;
constexpr std::uint8_t kLoadContextField = BPF_LDX | BPF_MEM | BPF_W;
constexpr std::uint8_t kSetConstant = BPF_ALU64 | BPF_MOV;
constexpr bpf_insn kExit{BPF_JMP | BPF_EXIT};

Instructions generate_block(const SocketAddress& destination, int socket_map) {
  std::array<std::uint8_t, 64> example{};
  ByteWriter writer(example);
  encode_ethernet_frame({.destination = destination, .source = destination}, writer);

  Instructions block{
      {BPF_ALU64 | BPF_MOV | BPF_X, kScratch, kFrameBegin},
      {.code = BPF_ALU64, .dst_reg = kScratch, .imm = static_cast<int>(writer.get_size())},  // Add.
      {BPF_JMP | BPF_JGT | BPF_X, kScratch, kFrameEnd}};
  std::vector<std::size_t> jump_indices{block.size() - 1};
  for (const Field& field : list_matched_fields(destination.get_family())) {
    const int mask = load_word(field.mask.data());
    block.push_back({BPF_LDX | BPF_MEM | BPF_H, kScratch, kFrameBegin, field.offset});
    block.push_back({.code = BPF_ALU64 | BPF_AND, .dst_reg = kScratch, .imm = mask});
    jump_indices.push_back(block.size());
    block.push_back({.code = BPF_JMP | BPF_JNE,
                     .dst_reg = kScratch,
                     .imm = load_word(&example.at(field.offset)) & mask});
  }
  // return bpf_redirect_map(socket_map, context->rx_queue_index, XDP_PASS);
  block.insert(block.end(),
               {{kLoadContextField, BPF_REG_2, kContext, offsetof(xdp_md, rx_queue_index)},
                {BPF_LD | BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, socket_map},
                {},  // The second half of the 64-bit load.
                {.code = kSetConstant, .dst_reg = BPF_REG_3, .imm = XDP_PASS},
                {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_redirect_map},
                kExit});
  for (const std::size_t index : jump_indices) block[index].off = block.size() - index - 1;
  return block;
}

Instructions generate_program(std::span<const SocketAddress> destinations, int socket_map) {
  Instructions program{{kLoadContextField, kFrameBegin, kContext, offsetof(xdp_md, data)},
                       {kLoadContextField, kFrameEnd, kContext, offsetof(xdp_md, data_end)}};
  for (const SocketAddress& destination : destinations) {
    std::ranges::copy(generate_block(destination, socket_map), std::back_inserter(program));
  }
  program.insert(program.end(),
                 {{.code = kSetConstant, .dst_reg = BPF_REG_0, .imm = XDP_PASS}, kExit});
  return program;
}

}  // namespace

Result<XdpProgram> XdpProgram::attach(int interface_index,
                                      std::span<const SocketAddress> destinations,
                                      std::span<const int> socket_descriptors) {
  FileDescriptor socket_map(bpf_map_create(BPF_MAP_TYPE_XSKMAP, "roamlink_relay", sizeof(int),
                                           sizeof(int), socket_descriptors.size(), nullptr));
  if (!socket_map.is_valid()) return make_system_error("cannot create a BPF map");
  for (int queue = 0; queue < std::ssize(socket_descriptors); ++queue) {
    if (bpf_map_update_elem(socket_map.get(), &queue, &socket_descriptors[queue], BPF_ANY) != 0) {
      return make_system_error("cannot add a socket to the BPF map");
    }
  }
  const Instructions instructions = generate_program(destinations, socket_map.get());
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, "roamlink_relay", "",
                                             instructions.data(), instructions.size(), nullptr));
  if (!program.is_valid()) return make_system_error("cannot load the XDP program");
  // The kernel's generic mode would see datagrams that GRO has merged, which exceed a frame.
  const bpf_link_create_opts options{.sz = sizeof(options), .flags = XDP_FLAGS_DRV_MODE};
  FileDescriptor link(bpf_link_create(program.get(), interface_index, BPF_XDP, &options));
  if (!link.is_valid()) return make_system_error("cannot attach the XDP program to the driver");
  return XdpProgram(std::move(socket_map), std::move(link));
}

}  // namespace roamlink
