#include "gateway/source_networks.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace slotlog::gateway {
namespace {

bool is_allowed(const std::string& networks, const std::string& address) {
  return is_address_allowed(parse_networks(networks), parse_networks(address)[0].address);
}

TEST(SourceNetworks, PrefixSelectsTheAddresses) {
  EXPECT_TRUE(is_allowed("any", "2001:db8::1"));
  EXPECT_TRUE(is_allowed("10.1.2.0/23", "10.1.3.255"));
  EXPECT_FALSE(is_allowed("10.1.2.0/23", "10.1.4.0"));
  EXPECT_FALSE(is_allowed("10.1.2.0/23", "10.1.1.255"));
  EXPECT_TRUE(is_allowed("10.0.0.1, 2001:db8::/33", "2001:db8:7fff::1"));
  EXPECT_FALSE(is_allowed("10.0.0.1, 2001:db8::/33", "2001:db8:8000::1"));
  EXPECT_FALSE(is_allowed("2001:db8::1", "2001:db8::2"));
}

TEST(SourceNetworks, NetworkCoversOnlyItsAddressFamily) {
  EXPECT_TRUE(is_allowed("0.0.0.0/0", "192.0.2.1"));
  EXPECT_FALSE(is_allowed("0.0.0.0/0", "::1"));
  EXPECT_FALSE(is_allowed("::/8", "192.0.2.1"));
  EXPECT_TRUE(is_allowed("192.0.2.1", "::ffff:192.0.2.1"));
}

TEST(SourceNetworks, FormatIsTheParsersInput) {
  for (const char* text : {"any", "0.0.0.0/0", "10.1.0.0/16,192.0.2.7,2001:db8::/32,::1"}) {
    EXPECT_EQ(format_networks(parse_networks(text)), text);
  }
}

TEST(SourceNetworks, InvalidTextIsRefused) {
  for (const char* text : {"", "host", "10.0.0", "10.0.0.0/", "10.0.0.0/33", "10.0.0.0/-1", "::/0",
                           "10.0.0.0/8x", "10.0.0.1/8", "::1/129", "any,10.0.0.1", "10.0.0.1,",
                           "::1,::2,::3,::4,::5,::6,::7,::8,::9"}) {
    EXPECT_THROW(static_cast<void>(parse_networks(text)), InputError) << text;
  }
}

}  // namespace
}  // namespace slotlog::gateway
