#include "unit/volume/volume_fixture.h"
#include <future>

namespace cellfs::volume {

VolumeFixture::VolumeFixture() {
  open_partition();
  volume_ = create_volume(kVolumeId);
}

void VolumeFixture::close_partition() {
  volume_.reset();
  partition_.reset();
}

void VolumeFixture::open_partition() {
  partition_ = get_value(Partition::open(options_));
  volume_ = find_volume(kVolumeId);
}

void VolumeFixture::reopen_partition() {
  close_partition();
  open_partition();
}

VolumePtr VolumeFixture::find_volume(uint64_t id, bool is_replica) const {
  for (const VolumePtr& volume : partition_->list_volumes()) {
    const pb::VolumeDescriptor descriptor = volume->get_info().metadata->volume();
    if (descriptor.id() == id && descriptor.is_replica() == is_replica) return volume;
  }
  return nullptr;
}

VolumePtr VolumeFixture::create_empty_volume(uint64_t id, bool is_replica) {
  pb::VolumeDescriptor descriptor;
  descriptor.set_id(id);
  descriptor.set_is_replica(is_replica);
  return partition_->create_volume(descriptor);
}

VolumePtr VolumeFixture::create_volume(uint64_t id) {
  VolumePtr volume = create_empty_volume(id, /*is_replica=*/false);
  EXPECT_OK(volume->mutate_and_wait(
      [](Transaction& transaction) { return transaction.create_root({}, {}); }));
  return volume;
}

Result<Commit> VolumeFixture::mutate_as(PrincipalId user, const TransactionHook& body) const {
  std::promise<Result<Commit>> promise;
  auto commit = promise.get_future();
  Mutation mutation{.user = user};
  mutation.body = [&](Transaction& transaction) -> Result<std::string> {
    TRY(run_hook(body, transaction));
    return {};
  };
  mutation.on_done = [promise = std::move(promise)](Result<Commit> result) mutable {
    promise.set_value(std::move(result));
  };
  volume_->mutate(std::move(mutation));
  return commit.get();
}

void VolumeFixture::mutate(const TransactionHook& body) {
  if (const Result<> result = volume_->mutate_and_wait(body); !result)
    throw std::runtime_error(result.error().message);
}

InodeId VolumeFixture::create_file(std::string_view name, std::string_view data,
                                   InodeId directory) {
  InodeId file{};
  mutate([&](Transaction& transaction) -> Result<> {
    TRY_ASSIGN(file, transaction.create_inode(directory, name, {}));
    return {};
  });
  write_file(file, 0, data);
  return file;
}

InodeId VolumeFixture::create_directory(std::string_view name, InodeId directory) {
  InodeId child{};
  mutate([&](Transaction& transaction) -> Result<> {
    TRY_ASSIGN(child, transaction.create_inode(directory, name, {.type = pb::FILE_TYPE_DIRECTORY}));
    return {};
  });
  return child;
}

void VolumeFixture::write_file(InodeId file, uint64_t offset, std::string_view data) {
  for (size_t written = 0; written < data.size(); written += kMaxIoBytes) {
    mutate([&](Transaction& transaction) {
      return transaction.write_file(file, offset + written, data.substr(written, kMaxIoBytes));
    });
  }
}

void VolumeFixture::remove_file(std::string_view name) {
  mutate([&](Transaction& transaction) {
    return transaction.remove_entry(kRootInode, name, /*is_directory=*/false);
  });
}

SnapshotId VolumeFixture::create_snapshot(std::string_view label) {
  const SnapshotPin pin = get_value(volume_->create_snapshot());
  mutate([&](Transaction& transaction) {
    return transaction.set_label(label, SnapshotId{pin->id()});
  });
  return SnapshotId{pin->id()};
}

void VolumeFixture::remove_label(std::string_view label) {
  mutate([&](Transaction& transaction) -> Result<> {
    transaction.remove_label(label);
    return {};
  });
}

InodeId VolumeFixture::resolve_path(const Path& path) const {
  InodeId inode = kRootInode;
  for (const Path& name : path) {
    const InodePtr child = get_value(get_reader().lookup(inode, name.string())).child;
    if (!child) return {};
    inode = InodeId{child->attributes().inode()};
  }
  return inode;
}

std::string VolumeFixture::make_random_data(size_t size) {
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  std::ranges::generate(words, std::ref(random_));
  return {reinterpret_cast<const char*>(words.data()), size};
}

Result<std::string> read_whole_file(const Reader& reader, InodeId file) {
  std::string contents;
  std::string data;
  do {
    TRY(reader.read_file(file, contents.size(), kMaxIoBytes, data));
    contents += data;
  } while (data.size() == kMaxIoBytes);
  return contents;
}

std::vector<Entry> list_whole_directory(const Reader& reader, InodeId directory) {
  std::vector<Entry> entries;
  while (true) {
    const Listing listing =
        get_value(reader.list_directory(directory, entries.empty() ? "" : entries.back().name, 37));
    entries.insert(entries.end(), listing.entries.begin(), listing.entries.end());
    if (listing.is_complete) return entries;
  }
}

// Passes the stream through its codec, which verifies the order of the records.
Records read_difference(const Volume& volume, SnapshotId base, SnapshotId snapshot) {
  const auto source = get_value(volume.open_difference(base, snapshot));
  stream::Encoder encoder;
  stream::Decoder decoder;
  Records records;
  for (stream::Chunk chunk; !chunk.is_last;) {
    chunk = get_value(stream::encode_next_chunk(*source, encoder));
    decoder.add_bytes(chunk.bytes);
    while (auto record = get_value(decoder.read_record())) records.push_back(*std::move(record));
  }
  return records;
}

Result<> stage_records(const VolumePtr& volume, const Records& records) {
  Receiver receiver(volume);
  for (const pb::StreamRecord& record : records) TRY(receiver.add_record(record));
  return receiver.seal();
}

void publish_with_label(const Volume& volume, std::string_view label) {
  get_value(publish_staged(volume, [&](Transaction& transaction) {
    return transaction.set_label(label,
                                 SnapshotId{transaction.get_metadata().snapshots().rbegin()->id()});
  }));
}

void expect_healthy(const Volume& volume) {
  const pb::CheckResult result = get_value(check_volume(volume, /*scrubs_data=*/true));
  EXPECT_THAT(result.structure_problems(), ::testing::IsEmpty());
  EXPECT_EQ(result.damaged_ranges_size(), 0);
}

}  // namespace cellfs::volume
