#include "rpc/tls/aes_gcm.h"

#include <gtest/gtest.h>

namespace cellfs::rpc {
namespace {

void check_round_trip(AesGcm& sender, AesGcm& receiver, size_t size) {
  const AesGcm::Nonce nonce{static_cast<uint8_t>(size)};
  const std::array<uint8_t, 5> header{1, 2, 3, 4, 5};
  const std::vector<uint8_t> expected(size, 'x');
  std::vector<uint8_t> ciphertext = expected;
  const AesGcm::Tag tag = sender.encrypt(nonce, header, ciphertext);
  const std::array<AesGcm::Bytes, 2> parts{std::span(expected).first(size - 1),
                                           std::span(expected).last(1)};
  std::vector<uint8_t> joined_ciphertext(size);
  EXPECT_EQ(sender.encrypt_parts(nonce, header, parts, joined_ciphertext.data()), tag);
  EXPECT_EQ(joined_ciphertext, ciphertext);

  std::vector<uint8_t> plaintext(size);
  EXPECT_TRUE(receiver.decrypt(nonce, header, ciphertext, tag, plaintext.data()));
  EXPECT_EQ(plaintext, expected);
  ciphertext.back() ^= 1;
  EXPECT_FALSE(receiver.decrypt(nonce, header, ciphertext, tag, plaintext.data()));
}

TEST(AesGcmTest, LibrariesInteroperate) {
  AesGcm fastest;
  AesGcm portable(AesGcm::Library::kOpenSsl);
  fastest.set_key({7});
  portable.set_key({7});
  for (const size_t size : {1, 16, 17, 16385}) {
    check_round_trip(fastest, portable, size);
    check_round_trip(portable, fastest, size);
  }
}

}  // namespace
}  // namespace cellfs::rpc
