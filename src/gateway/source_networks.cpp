#include "gateway/source_networks.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

#include "base/errors.h"

namespace slotlog::gateway {
namespace {

using protocol::IpAddress;
using protocol::SourceNetwork;
using protocol::SourceNetworks;

constexpr unsigned kAddressBits = 128;
// An IPv4 address follows this prefix.
constexpr unsigned kIpv4PrefixBits = 96;
constexpr IpAddress kIpv4Prefix = [] {
  IpAddress address{};
  address[10] = address[11] = std::byte{0xff};
  return address;
}();

IpAddress clear_host_bits(IpAddress address, unsigned prefix_length) {
  for (unsigned bit = prefix_length; bit < kAddressBits; ++bit) {
    address[bit / 8] &= ~(std::byte{0x80} >> bit % 8);
  }
  return address;
}

bool is_ipv4(const IpAddress& address) {
  return clear_host_bits(address, kIpv4PrefixBits) == kIpv4Prefix;
}

std::string format_network(const SourceNetwork& network) {
  const unsigned length = network.prefix_length - (is_ipv4(network.address) ? kIpv4PrefixBits : 0);
  return format_address(network.address) +
         (network.prefix_length == kAddressBits ? "" : fmt::format("/{}", length));
}

SourceNetwork parse_network(const std::string& text) {
  const std::size_t slash = std::min(text.find('/'), text.size());
  const std::string host = text.substr(0, slash);
  IpAddress address = kIpv4Prefix;
  const bool has_ipv4_form = ::inet_pton(AF_INET, host.c_str(), &address[kIpv4PrefixBits / 8]) == 1;
  bool is_parsed = has_ipv4_form || ::inet_pton(AF_INET6, host.c_str(), address.data()) == 1;
  const unsigned offset = has_ipv4_form ? kIpv4PrefixBits : 0;
  unsigned length = kAddressBits - offset;
  if (slash < text.size()) {
    const char* end = text.data() + text.size();
    const std::from_chars_result result = std::from_chars(text.data() + slash + 1, end, length);
    is_parsed &= result.ec == std::errc() && result.ptr == end;
  }
  if (!is_parsed || length > kAddressBits - offset || offset + length == 0) {
    throw InputError(fmt::format(
        "the network is '{}', expected an IP address, a network such as 10.1.0.0/16, or `any`",
        text));
  }
  const SourceNetwork network{clear_host_bits(address, offset + length),
                              static_cast<std::uint8_t>(offset + length)};
  if (network.address == address) return network;
  throw InputError(fmt::format("the network '{}' has host bits, expected {} or {}", text,
                               format_network(network), host));
}

}  // namespace

SourceNetworks parse_networks(const std::string& text) {
  SourceNetworks networks{};
  if (text == "any") return networks;
  std::vector<std::string> parts;
  boost::split(parts, text, boost::is_any_of(", "), boost::token_compress_on);
  if (parts.size() > networks.size()) {
    throw InputError(
        fmt::format("there are {} networks, expected at most {}", parts.size(), networks.size()));
  }
  std::ranges::transform(parts, networks.begin(), parse_network);
  return networks;
}

std::string format_networks(const SourceNetworks& networks) {
  std::string text;
  for (const SourceNetwork& network : networks) {
    if (network.prefix_length != 0) text += (text.empty() ? "" : ",") + format_network(network);
  }
  return networks == SourceNetworks{} ? "any" : text;
}

std::string format_address(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const bool has_ipv4_form = is_ipv4(address);
  ::inet_ntop(has_ipv4_form ? AF_INET : AF_INET6, &address[has_ipv4_form ? kIpv4PrefixBits / 8 : 0],
              text.data(), text.size());
  return text.data();
}

bool is_address_allowed(const SourceNetworks& networks, const IpAddress& address) {
  return networks == SourceNetworks{} || std::ranges::any_of(networks, [&](const auto& network) {
           return network.prefix_length != 0 && is_ipv4(network.address) == is_ipv4(address) &&
                  clear_host_bits(address, network.prefix_length) == network.address;
         });
}

IpAddress get_peer_address(int socket) {
  sockaddr_storage peer{};
  socklen_t length = sizeof(peer);
  IpAddress address{};
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &length) != 0) return address;
  if (peer.ss_family == AF_INET) {
    address = kIpv4Prefix;
    std::memcpy(&address[kIpv4PrefixBits / 8], &reinterpret_cast<sockaddr_in&>(peer).sin_addr, 4);
  } else {
    std::memcpy(address.data(), &reinterpret_cast<sockaddr_in6&>(peer).sin6_addr, address.size());
  }
  return address;
}

}  // namespace slotlog::gateway
