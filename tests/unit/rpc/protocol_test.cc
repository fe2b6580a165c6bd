// The server against a plain OpenSSL peer, and against malformed input.
#include "rpc/tls/record_cipher.h"
#include "unit/rpc/raw_client.h"

namespace cellfs::rpc {
namespace {

class ProtocolTest : public RpcTest {
 protected:
  void SetUp() override { start_server(); }
  void TearDown() override { EXPECT_OK(call_method(*open_channel())); }

  static ErrorCode get_close_code(const RawClient::Frame& frame) {
    EXPECT_EQ(frame.header.type, FrameType::kClose);
    return from_proto(get_value(Channel::parse_payload<pb::Error>(frame.payload))).code;
  }
};

TEST_F(ProtocolTest, InteroperatesWithOpenSslAcrossKeyUpdatesAndPadding) {
  RawClient client(*server_);
  EXPECT_EQ(get_value(Channel::parse_payload<pb::Welcome>(client.log_in().payload)).version(),
            kMaximumProtocolVersion);
  EXPECT_EQ(SSL_get_negotiated_group(client.get_ssl()), NID_X25519);
  SSL_set_block_padding(client.get_ssl(), 512);
  for (const int update : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED}) {
    for (const size_t size : {0, 100, 100'000}) {
      ASSERT_EQ(SSL_key_update(client.get_ssl(), update), 1);
      const std::string text(size, '\0');
      client.send_call(kLeaseEcho, text);
      EXPECT_EQ(client.read_frame().payload, make_payload(text).SerializeAsString());
    }
  }
}

TEST_F(ProtocolTest, RefusesAnUnknownVersion) {
  EXPECT_EQ(get_close_code(RawClient(*server_).log_in("9", 50)), ErrorCode::kUnsupportedVersion);
}

TEST_F(ProtocolTest, TellsAClientOfTheFirstReleaseToUpgrade) {
  EXPECT_THAT(RawClient(*server_).log_in("9", 1, 2).payload, ::testing::HasSubstr("upgrade"));
}

TEST_F(ProtocolTest, RefusesAUserCallThatClaimsToNeedNoCredit) {
  RawClient client(*server_);
  client.log_in();
  client.write_header({.type = FrameType::kCall, .method_id = kEcho.id(), .timeout_ms = 60'000});
  EXPECT_EQ(get_close_code(client.read_frame()), ErrorCode::kInvalidArgument);
}

TEST_F(ProtocolTest, RefusesACallBeforeTheHello) {
  RawClient client(*server_);
  client.start_tls();
  client.send_call(kEcho);
  EXPECT_EQ(get_close_code(client.read_frame()), ErrorCode::kInvalidArgument);
}

TEST_F(ProtocolTest, RefusesAnOversizedFrameByItsHeader) {
  RawClient client(*server_);
  client.log_in();
  client.write_header({.payload_size = UINT32_MAX, .type = FrameType::kCall});
  EXPECT_EQ(get_close_code(client.read_frame()), ErrorCode::kTooLarge);
}

TEST_F(ProtocolTest, ClosesAConnectionThatDoesNotSpeakTls) {
  const RawClient client(*server_);
  const std::string_view request = "GET / HTTP/1.1\r\n\r\n";
  ASSERT_EQ(write(client.get_socket(), request.data(), request.size()), request.size());
  wait_until([&] { return is_closed_by_peer(client.get_socket()); });
  EXPECT_EQ(get_refusal_count("slow_client"), 0);
}

TEST(RecordCipherTest, UpdatesItsKeyAtTheRecordLimit) {
  RecordCipher sender({1}, {2}, 2);
  RecordCipher receiver({2}, {1});
  Buffer records;
  for (const char* text : {"a", "b", "c", "d", "e"}) sender.seal_records(text, records);
  Buffer plaintext;
  size_t record_count = 0;
  for (; !records.is_empty(); ++record_count) {
    const std::string_view record = get_value(find_first_record(records.get_view()));
    ASSERT_OK(receiver.open_record(record, plaintext));
    records.consume(record.size());
  }
  EXPECT_EQ(plaintext.get_view(), "abcde");
  EXPECT_EQ(record_count, 7);
}

TEST(RecordCipherTest, RejectsChangedAndReplayedRecords) {
  Buffer record;
  RecordCipher({1}, {2}).seal_records("text", record);
  Buffer plaintext;
  for (size_t index = 0; index < record.get_size(); ++index) {
    std::string changed(record.get_view());
    changed[index] ^= 1;
    EXPECT_FALSE(RecordCipher({2}, {1}).open_record(changed, plaintext)) << index;
  }
  RecordCipher receiver({2}, {1});
  EXPECT_OK(receiver.open_record(record.get_view(), plaintext));
  EXPECT_FALSE(receiver.open_record(record.get_view(), plaintext));
  EXPECT_EQ(plaintext.get_view(), "text");
}

}  // namespace
}  // namespace cellfs::rpc
