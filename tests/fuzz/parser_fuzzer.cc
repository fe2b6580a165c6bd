// libFuzzer targets for the project's parsers. CELLFS_FUZZ_TARGET selects one. A target fails by
// crashing, by a sanitizer's report or by a failed CHECK.
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/mman.h>

#include <map>

#include "auth/acl.h"
#include "auth/token.h"
#include "base/checksum.h"
#include "base/record_format.h"
#include "base/units.h"
#include "cli/account_file.h"
#include "client/cached_contents.h"
#include "client/disk_cache.h"
#include "maintenance/afs/converter.h"
#include "maintenance/afs/protection.h"
#include "maintenance/pack.h"
#include "rpc/tls/record_cipher.h"
#include "store/checkpoint_file.h"
#include "store/encoding.h"
#include "store/frame.h"
#include "unit/rpc/raw_client.h"

namespace cellfs {
namespace {

// A file in memory, whose path can be opened.
File make_memory_file(std::string_view contents) {
  FileDescriptor descriptor(memfd_create("input", 0));
  const Path path = fmt::format("/proc/self/fd/{}", descriptor.get());
  File file(std::move(descriptor), path);
  CHECK(file.write(contents));
  return file;
}

// Damages valid `bytes`, because random ones never pass a checksum.
std::string apply_xor(std::string bytes, std::string_view mask) {
  for (size_t index = 0; index < std::min(mask.size(), bytes.size()); ++index)
    bytes[index] ^= mask[index];
  return bytes;
}

void overwrite_file(const Path& path, std::string_view contents) {
  CHECK(File::open(path, O_WRONLY | O_CREAT | O_TRUNC).value().write(contents));
}

stream::ChunkReader make_chunk_reader(std::string_view bytes) {
  return
      [chunk = std::optional<std::string>(bytes)]() mutable -> Result<std::optional<std::string>> {
        return std::exchange(chunk, std::nullopt);
      };
}

Result<> decode_stream(std::string_view bytes) {
  return stream::visit_records(*stream::decode_chunks(make_chunk_reader(bytes)),
                               [](pb::StreamRecord&) { return Result<>(); });
}

void fuzz_text(const std::string& input) {
  (void)parse_size(input);
  (void)parse_duration(input);
  (void)parse_time_limit(input);
  (void)parse_address(input);
  (void)auth::decode_token("cellfs1." + input);
  if (const auto rights = auth::parse_rights(input))
    CHECK(*auth::parse_rights(auth::format_rights(*rights)) == *rights);
}

// Also frames the input's lines with valid checksums, so that they reach the records' validation.
void fuzz_stream(const std::string& input) {
  (void)decode_stream(stream::Encoder().take_bytes() + input);
  stream::Encoder encoder;
  pb::StreamRecord record;
  record.mutable_header();
  encoder.add_record(record);
  std::istringstream lines(input);
  for (std::string line; std::getline(lines, line, '\xff');) {
    if (record.ParseFromString(line)) encoder.add_record(record);
  }
  encoder.add_trailer();
  (void)decode_stream(encoder.take_bytes());
}

// A dump that converts must give a valid change stream.
void fuzz_afs_dump(const std::string& input) {
  maintenance::afs::DumpReader reader(make_chunk_reader(input));
  const auto header = reader.read_volume_header();
  if (!header || !*header) return;
  maintenance::afs::Converter converter(
      reader, [](int32_t id) { return id % 2 == 0; }, **header, {}, "bench.test");
  std::string bytes;
  const Result<> converted = stream::encode_stream(converter, [&](std::string_view chunk) {
    bytes += chunk;
    return Result<>();
  });
  if (converted) CHECK(decode_stream(bytes));
}

void fuzz_afs_users(const std::string& input) {
  (void)maintenance::afs::parse_protection_database(input);
}

void fuzz_accounts(const std::string& input) { (void)cli::parse_account_file(input); }

void fuzz_pack(const std::string& input) {
  (void)maintenance::read_pack_index(make_memory_file(input).get_path());
}

void fuzz_location_log(const std::string& input) {
  std::string_view data = input;
  (void)take_file_header(data, "log");
  pb::StreamRecord message;
  while (take_record(data, message)) {
  }
  (void)contains_record(data);
}

void fuzz_segment(const std::string& input) {
  store::FrameBuilder builder;
  builder.reset({.segment = 1, .position = 1});
  builder.add_operations("operations");
  const std::string bytes = apply_xor(std::string(builder.finish(/*salt=*/1)), input);
  store::FrameReader reader(std::make_shared<File>(make_memory_file(bytes)), 1, 1, 0);
  const auto frame = reader.read_frame();
  if (frame && *frame) CHECK((*frame)->operations == "operations");
}

// Also with a valid checksum, so that the input reaches the message's parser.
void fuzz_checkpoint(const std::string& input) {
  static const TemporaryDirectory directory;
  const Path path = directory.get_path() / "checkpoint";
  for (const std::string& contents :
       {input, std::string(as_bytes(compute_checksum(input))) + input}) {
    overwrite_file(path, contents);
    if (const auto checkpoint = store::read_checkpoint_file(directory.get_path()))
      CHECK(checkpoint->value().format_version() <= store::kFormatVersion);
  }
}

// After any damage to its files, the cache must return a prefix of the stored data.
void fuzz_disk_cache(const std::string& input) {
  const TemporaryDirectory directory;
  EventLoop loop;
  const auto open_cache = [&] {
    return client::open_disk_cache(loop, directory.get_path(), kGiB, "cell").value();
  };
  const std::string data = std::string(client::kBlockBytes, 'a') + "last block";
  pb::FileStatus file;
  file.mutable_attributes()->set_size(data.size());
  open_cache()->store_data({}, file, 0, data, nullptr);

  FuzzedDataProvider masks(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  for (const std::string extension : {"keys", "data"}) {
    const Path path = directory.get_path() / ("cellfs-cache-v1/0000000000000000." + extension);
    const std::string mask = masks.ConsumeRandomLengthString();
    std::string contents = read_file(path).value();
    if (masks.ConsumeBool()) contents.resize(mask.size());
    overwrite_file(path, apply_xor(contents, mask));
  }
  const auto cache = open_cache();
  const std::string loaded =
      run_to_completion(loop, cache->load_data({}, file.attributes(), 0, data.size()));
  CHECK(input.empty() ? loaded == data : data.starts_with(loaded));
}

void fuzz_tls_record(const std::string& input) {
  const auto record = rpc::find_first_record(input);
  rpc::Buffer plaintext;
  if (record && !record->empty()) CHECK(!rpc::RecordCipher({}, {}).open_record(*record, plaintext));
}

// Sends the input to a real server on loopback, after a valid login.
class FrameTarget : public rpc::RpcTest {
 public:
  FrameTarget() { start_server(); }
  void TestBody() override {}

  void send_input(const std::string& input) {
    rpc::RawClient client(*server_);
    client.log_in();
    client.write_bytes(input);
    take_held_calls(0);
  }
};

void fuzz_rpc_frames(const std::string& input) {
  static auto* const target = new FrameTarget();
  target->send_input(input);
}

}  // namespace
}  // namespace cellfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cellfs;
  static const auto run_target = std::map<std::string, void (*)(const std::string&)>{
      {"text", fuzz_text},
      {"stream", fuzz_stream},
      {"afs_dump", fuzz_afs_dump},
      {"afs_users", fuzz_afs_users},
      {"accounts", fuzz_accounts},
      {"pack", fuzz_pack},
      {"location_log", fuzz_location_log},
      {"segment", fuzz_segment},
      {"checkpoint", fuzz_checkpoint},
      {"disk_cache", fuzz_disk_cache},
      {"tls_record", fuzz_tls_record},
      {"rpc_frames",
       fuzz_rpc_frames}}.at(std::getenv("CELLFS_FUZZ_TARGET"));
  const google::protobuf::LogSilencer silencer;
  run_target(std::string(data, data + size));
  return 0;
}
