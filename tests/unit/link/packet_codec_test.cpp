#include "link/net/packet_codec.h"

#include "unit/link/link_fixture.h"

namespace slotlog::link {
namespace {

const crypto::Digest kSecret{std::byte{1}};

class PacketCodecTest : public testing::Test {
 protected:
  ByteVector encode_packet() {
    ByteVector bytes(kPacketOverheadBytes + slots.size());
    EXPECT_EQ(sender.encode_packet({{.position = 6}, slots}, bytes), bytes.size());
    return bytes;
  }
  static bool is_accepted(PacketCodec& codec, ByteVector bytes) {
    MutableByteSpan remaining = bytes;
    return codec.decode_packet(remaining).has_value();
  }

  ByteVector slots = make_record(1, 64);
  PacketCodec sender{kSecret};
  PacketCodec receiver{kSecret};
};

TEST_F(PacketCodecTest, RoundTripsWithoutClearSlots) {
  ByteVector bytes = encode_packet();
  EXPECT_EQ(std::search(bytes.begin(), bytes.end(), slots.begin(), slots.end()), bytes.end());
  MutableByteSpan remaining = bytes;
  const Packet packet = receiver.decode_packet(remaining).value();
  EXPECT_EQ(packet.header.position, 6U);
  EXPECT_TRUE(std::ranges::equal(packet.slots, slots));
  EXPECT_TRUE(remaining.empty());
}

TEST_F(PacketCodecTest, RefusesEveryFlippedBitAndStillAcceptsTheOriginal) {
  const ByteVector original = encode_packet();
  for (std::size_t bit = 0; bit < 8 * original.size(); ++bit) {
    ByteVector bytes = original;
    bytes[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(is_accepted(receiver, bytes)) << bit;
  }
  EXPECT_TRUE(is_accepted(receiver, original));
}

TEST_F(PacketCodecTest, RefusesAReplayAndAnotherSecret) {
  const ByteVector older = encode_packet();
  const ByteVector newer = encode_packet();
  PacketCodec other_direction(crypto::Digest{std::byte{2}});
  EXPECT_FALSE(is_accepted(other_direction, newer));
  EXPECT_TRUE(is_accepted(receiver, newer));
  EXPECT_FALSE(is_accepted(receiver, newer));
  EXPECT_TRUE(is_accepted(receiver, older));
  EXPECT_FALSE(is_accepted(receiver, older));
}

TEST_F(PacketCodecTest, AcceptsEachOvertakenPacketAtMostOnce) {
  std::vector<ByteVector> packets(200);
  for (ByteVector& packet : packets) packet = encode_packet();
  for (const std::size_t newest_index : {99, 199}) {
    for (std::size_t age = 0; age < 100; ++age) {
      EXPECT_EQ(is_accepted(receiver, packets[newest_index - age]), age < 64) << age;
    }
    for (std::size_t index = 0; index <= newest_index; ++index) {
      EXPECT_FALSE(is_accepted(receiver, packets[index])) << index;
    }
  }
}

TEST_F(PacketCodecTest, BothEndsChangeKeysAtAnEpoch) {
  constexpr std::uint64_t kEpochSize = std::uint64_t{1} << RotatingCipher::kEpochShift;
  for (const std::uint64_t epoch : {1, 1000}) {
    sender = PacketCodec(kSecret, epoch * kEpochSize - 2);
    for (int count = 0; count < 3; ++count) EXPECT_TRUE(is_accepted(receiver, encode_packet()));
  }
}

// A number that lost its high bits would repeat a nonce, or count as a replay.
TEST_F(PacketCodecTest, NumbersPass32Bits) {
  constexpr std::uint64_t kLimit = std::uint64_t{1} << 32;
  const ByteVector first_packet = encode_packet();
  sender = PacketCodec(kSecret, kLimit - 2);
  const std::array packets{encode_packet(), encode_packet(), encode_packet()};
  const auto get_ciphertext = [](ByteSpan packet) {
    return packet.last(64 + AesGcm::kTagBytes).first(64);
  };
  EXPECT_FALSE(std::ranges::equal(get_ciphertext(packets[2]), get_ciphertext(first_packet)));
  for (const int index : {2, 0, 1}) EXPECT_TRUE(is_accepted(receiver, packets[index])) << index;
  for (const ByteVector& packet : packets) EXPECT_FALSE(is_accepted(receiver, packet));
  EXPECT_FALSE(is_accepted(receiver, first_packet));
}

void expect_interoperation(AesGcm& sealer, AesGcm& opener) {
  const AesGcm::Key key{std::byte{7}};
  const AesGcm::Nonce nonce{std::byte{9}};
  const ByteVector associated_data = make_record(1, 27);
  ASSERT_TRUE(sealer.set_key(key) && opener.set_key(key));
  for (const std::size_t size : {0, 64, 1408, 16320}) {
    ByteVector plaintext = make_record(size, size + 8);
    plaintext.resize(size);
    ByteVector message(size + AesGcm::kTagBytes);
    ASSERT_TRUE(sealer.seal_message(nonce, associated_data, plaintext, message.data()));
    ByteVector copy = message;
    EXPECT_FALSE(opener.open_message(nonce, make_record(2, 27), copy));
    ASSERT_TRUE(opener.open_message(nonce, associated_data, message));
    EXPECT_TRUE(std::ranges::equal(ByteSpan(message).first(size), plaintext));
  }
}

TEST(AesGcmTest, EachLibraryOpensWhatTheOtherSealed) {
  const auto openssl = make_openssl_aes_gcm();
  const auto ipsec_mb = make_ipsec_mb_aes_gcm();
  if (!ipsec_mb) GTEST_SKIP() << "libipsec-mb is not available";
  expect_interoperation(*openssl, *ipsec_mb);
  expect_interoperation(*ipsec_mb, *openssl);
}

}  // namespace
}  // namespace slotlog::link
