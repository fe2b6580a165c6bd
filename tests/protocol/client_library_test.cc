// The client library against real servers.
#include <random>

#include "client/disk_cache.h"
#include "client/path.h"
#include "protocol/fixture.h"

namespace cellfs::client {
namespace {

template <typename T>
T run_task(Task<Result<T>> task) {
  return get_value(run_to_completion(get_test_loop(), std::move(task)));
}

// Keeps the clients answering meanwhile.
void run_command(std::vector<std::string> arguments) {
  auto command = std::async(std::launch::async, run_cellfs, std::move(arguments));
  wait_until([&] { return command.wait_for(0s) == std::future_status::ready; });
  command.get();
}

class ClientLibraryTest : public ProtocolTest {
 protected:
  std::unique_ptr<Client> create_client(ClientOptions options = {},
                                        const std::string& user = "owner") {
    const CellConfig config = get_value(load_config(get_cell().get_admin_config_path())).cell;
    rpc::Credentials credentials = get_value(rpc::load_credentials(config, {}));
    credentials.token = issue_token(user);
    options.call_interceptor = [this](rpc::Channel& channel, const pb::MethodDeclaration& method,
                                      const rpc::Message& request, TimePoint deadline,
                                      auto on_reply) {
      // A set, so that retries and hedges on a loaded machine do not count.
      if (method.call_class() == pb::CALL_CLASS_USER)
        requests_.emplace(method.id(), request.SerializeAsString());
      channel.start_call(method, request, deadline, std::move(on_reply));
    };
    auto locations =
        std::make_shared<LocationCache>(get_test_loop(), credentials, config.location_servers);
    return std::make_unique<Client>(get_test_loop(), credentials, locations, std::move(options));
  }

  void put_file(const std::string& name, const std::string& data) {
    auto request = make_create_request({{live_}, name}, pb::FILE_TYPE_REGULAR, 0644);
    request.set_mode(pb::CREATE_MODE_REPLACE);
    request.set_data(data);
    run_task(uncached_->mutate<pb::CreateFile>(live_, request));
  }

  void put_files(int file_count) {
    for (int index = 0; index < file_count; ++index)
      put_file(fmt::format("{:03}", index), std::string(100 + index, 'x'));
  }

  void release_volume() const { run_command({"volume", "release", volume_name_}); }

  // Returns the root directory's files, and leaves in requests_ only the calls that this took.
  std::map<std::string, std::string> read_files(Client& client, View view) {
    requests_.clear();
    std::map<std::string, std::string> files;
    const Listing listing = run_task(client.list_directory(view, kRootInode));
    for (const DirectoryEntry& entry : *listing.entries) {
      const Status file = run_task(client.lookup_name(view, kRootInode, entry.name)).child.value();
      EXPECT_EQ(file.get_inode(), entry.inode);
      files[entry.name] = run_task(client.read_file(file.view, entry.inode, 0, kMaxIoBytes)).data;
      EXPECT_EQ(files[entry.name].size(), file.attributes.size());
    }
    return files;
  }

  std::shared_ptr<DiskCache> open_cache() const {
    return get_value(open_disk_cache(get_test_loop(), directory_.get_path(), 64 * kMiB, "cell"));
  }

  const View live_{VolumeId{view_.volume_id()}};
  const View released_{live_.volume, pb::VIEW_KIND_RELEASE};
  TemporaryDirectory directory_;
  std::set<std::pair<uint32_t, std::string>> requests_;
  std::unique_ptr<Client> uncached_ = create_client({.cache_bytes = 0});
};

// Reads or changes one of a few files. It can fail in a race with another such operation.
Task<Result<>> run_random_operation(Client& client, View view, uint64_t seed) {
  std::mt19937_64 random(seed);
  const EntryAddress entry{{view}, std::to_string(random() % 4)};
  const EntryAddress other{{view}, std::to_string(random() % 4)};
  const uint64_t offset = random() % (150 * kKiB);
  const std::string data(1 + random() % (80 * kKiB), static_cast<char>(seed));
  const uint64_t action = random() % 16;
  if (action < 2) {
    auto request = make_create_request(entry, pb::FILE_TYPE_REGULAR, 0644);
    request.set_mode(static_cast<pb::CreateMode>(random() % pb::CreateMode_ARRAYSIZE));
    request.set_data(data);
    CO_TRY(co_await client.mutate<pb::CreateFile>(view, request));
    co_return {};
  }
  CO_TRY_ASSIGN(const Status file, co_await get_entry_status(client, entry, {}));
  const uint64_t inode = file.attributes.inode();
  const auto mutate = [&]<typename Method>(Method, const std::string& text) {
    typename Method::Request request;
    CHECK(google::protobuf::TextFormat::ParseFromString(text, &request));
    if constexpr (requires { request.data(); }) request.set_data(data);
    return client.mutate<Method>(view, std::move(request));
  };
  if (action < 5) {
    const bool is_append = action == 2 && file.attributes.size() < 200 * kKiB;
    CO_TRY(co_await mutate(pb::WriteFile(), fmt::format("inode: {} offset: {} is_append: {}", inode,
                                                        offset, is_append)));
  } else if (action == 5) {
    CO_TRY(co_await mutate(pb::SetAttributes(),
                           fmt::format("inode: {} changes <size: {}>", inode, offset)));
  } else if (action == 6) {
    CO_TRY(co_await mutate(pb::PunchHole(), fmt::format("inode: {} offset: {} length: {}", inode,
                                                        offset, data.size())));
  } else if (action == 7) {
    CO_TRY(co_await mutate(pb::LinkFile(),
                           fmt::format("inode: {} directory: 1 name: '{}'", inode, other.name)));
  } else if (action == 8) {
    CO_TRY(
        co_await mutate(pb::RenameFile(),
                        fmt::format("source_directory: 1 target_directory: 1 "
                                    "source_name: '{}' target_name: '{}' mode: {}",
                                    entry.name, other.name, random() % pb::RenameMode_ARRAYSIZE)));
  } else if (action == 9) {
    CO_TRY(co_await remove_entry(client, entry, pb::FILE_TYPE_REGULAR, {}));
  } else if (action == 10) {
    CO_TRY(co_await client.list_directory(view, kRootInode));
  } else {
    CO_TRY(co_await client.read_file(view, InodeId{inode}, offset, data.size()));
  }
  co_return {};
}

TEST_F(ClientLibraryTest, CachesAgreeWithTheServerAfterRacingOperationsACrashAndAMove) {
  const std::array clients = {
      create_client(), create_client({.prefetches = true}),
      create_client({.cache_bytes = 300 * kKiB, .disk_cache = open_cache()})};
  std::mt19937_64 random(1);
  size_t cached_check_count = 0;
  for (int round = 0; round < 600; ++round) {
    // Files that several clients keep changing get no callbacks, so at first only one client works.
    const size_t client_count = round < 300 ? 1 : clients.size();
    size_t pending_count = 1 + random() % 6;
    for (size_t count = pending_count; count > 0; --count) {
      Client& client = *clients[random() % client_count];
      spawn_task(run_random_operation(client, live_, random()), [&](Result<> result) {
        EXPECT_THAT(get_error_code(result), testing::AnyOf(std::nullopt, ErrorCode::kNotFound,
                                                           ErrorCode::kExists, ErrorCode::kStale))
            << result.error().message;
        --pending_count;
      });
    }
    if (round == 400) {
      run_loop_for(200us);
      crash_server();
    }
    if (round == 500) run_command({"volume", "move", volume_name_, "file-1"});
    wait_until([&] { return pending_count == 0; });
    const auto expected = read_files(*uncached_, live_);
    for (size_t index = 0; index < client_count; ++index) {
      ASSERT_TRUE(read_files(*clients[index], live_) == expected) << "round " << round;
      cached_check_count += requests_.empty();
    }
  }
  EXPECT_GT(cached_check_count, 200U);
}

TEST_F(ClientLibraryTest, FetchesAndRevalidatesADirectoryInAFewCalls) {
  put_files(200);
  const auto client = create_client({.prefetches = true});
  const auto expected = read_files(*uncached_, live_);
  EXPECT_EQ(read_files(*client, live_), expected);
  EXPECT_LE(requests_.size(), 5U);
  crash_server();
  run_task(client->read<pb::GetVolumeInfo>(live_, {}));
  const InodeId file = run_task(uncached_->list_directory(live_, kRootInode)).entries->back().inode;
  ASSERT_FALSE(client->find_status(live_, file));
  requests_.clear();
  run_task(client->get_status(live_, kRootInode));
  wait_until([&] { return client->find_status(live_, file).has_value(); });
  EXPECT_EQ(requests_.size(), 2U);
  EXPECT_EQ(read_files(*client, live_), expected);
  EXPECT_EQ(requests_.size(), 0U);
}

TEST_F(ClientLibraryTest, ReadAheadRequiresACallbackIfItsReaderDoes) {
  put_file("file", "start");
  const InodeId file =
      run_task(uncached_->lookup_name(live_, kRootInode, "file")).child->get_inode();
  pb::WriteFile::Request write;
  write.set_inode(std::to_underlying(file));
  write.set_offset(kMaxIoBytes);
  write.set_data("second chunk");
  run_task(uncached_->mutate<pb::WriteFile>(live_, write));
  const auto client = create_client({.prefetches = true});
  run_task(client->lookup_name(live_, kRootInode, "file"));
  requests_.clear();
  run_task(client->read_file(live_, file, 0, kMaxIoBytes / 2, {.requires_callback = true}));
  std::set<uint64_t> offsets;
  for (const auto& [method_id, payload] : requests_) {
    if (method_id != rpc::get_declaration<pb::ReadFile>().id()) continue;
    const auto request = get_value(rpc::Channel::parse_payload<pb::ReadFile::Request>(payload));
    EXPECT_TRUE(request.header().requires_callback());
    offsets.insert(request.offset());
  }
  EXPECT_EQ(offsets, (std::set<uint64_t>{0, kMaxIoBytes}));
}

TEST_F(ClientLibraryTest, ReleaseRefetchesOnlyTheChangedFileAndLeavesReadersOnTheOldOne) {
  put_files(50);
  run_command({"volume", "add-replica", volume_name_, "file-0"});
  release_volume();
  const auto client = create_client();
  const auto old_files = read_files(*client, released_);
  const View old_view = run_task(client->get_status(released_, kRootInode)).view;
  put_file("007", "changed");
  release_volume();
  wait_until([&] { return read_files(*client, released_).at("007") == "changed"; });
  // The release number with the change list, the listing, and the file's attributes and data.
  EXPECT_LE(requests_.size(), 4U);
  EXPECT_EQ(read_files(*client, old_view), old_files);
}

TEST_F(ClientLibraryTest, ReaderLearnsOfANewCopyFromAFileServer) {
  put_file("file", "contents");
  run_command({"volume", "add-replica", volume_name_, "file-0"});
  release_volume();
  const auto client = create_client({.cache_bytes = 0});
  read_files(*client, released_);
  const VolumeLocation& location = *client->get_locations().find_location(live_.volume);
  run_command({"volume", "add-replica", volume_name_, "file-1"});
  wait_until([&] {
    read_files(*client, released_);
    return location.replicas.size() == 2;
  });
}

TEST_F(ClientLibraryTest, NewClientTakesUnchangedDataFromTheDiskCache) {
  put_files(50);
  auto client = create_client({.prefetches = true, .disk_cache = open_cache()});
  read_files(*client, live_);
  run_to_completion(get_test_loop(), client->surrender_leases());
  client.reset();
  put_file("007", "changed");
  const auto expected = read_files(*uncached_, live_);
  EXPECT_EQ(read_files(*create_client({.prefetches = true, .disk_cache = open_cache()}), live_),
            expected);
  EXPECT_EQ(requests_.size(), 2U);  // The listing and the changed file.
}

// A tree in which each directory above the last level has five subdirectories, and each one file.
class PrefetchTest : public ClientLibraryTest {
 protected:
  static constexpr size_t kDirectoryCount = 156;

  PrefetchTest() { fill_directory(kRoot, 3); }

  void fill_directory(uint64_t directory, int depth) {
    owner_.call<pb::CreateFile>(
        "directory: {0} name: 'file' type: FILE_TYPE_REGULAR mode: 0644 data: '{0}'", directory);
    for (int index = 0; depth > 0 && index < 5; ++index)
      fill_directory(owner_.create_directory(directory, std::to_string(index)), depth - 1);
  }

  // Returns the number of files.
  static size_t scan_tree(Client& client, View view, bool reads_files, int max_depth = 3,
                          InodeId directory = kRootInode) {
    size_t file_count = 0;
    const Listing listing = run_task(client.list_directory(view, directory));
    for (const DirectoryEntry& entry : *listing.entries) {
      const auto child = run_task(client.lookup_name(view, directory, entry.name)).child;
      EXPECT_EQ(child.value().get_inode(), entry.inode);
      if (entry.type == pb::FILE_TYPE_DIRECTORY) {
        if (max_depth > 0)
          file_count += scan_tree(client, view, reads_files, max_depth - 1, entry.inode);
        continue;
      }
      ++file_count;
      if (reads_files) {
        EXPECT_EQ(run_task(client.read_file(view, entry.inode, 0, 100)).data,
                  std::to_string(std::to_underlying(directory)));
      }
    }
    return file_count;
  }

  // Reads the files of the last level by their paths, as a compiler does.
  static void read_paths(Client& client, View view) {
    for (int index = 0; index < 125; ++index) {
      InodeId inode = kRootInode;
      for (const std::string& name : {std::to_string(index / 25), std::to_string(index / 5 % 5),
                                      std::to_string(index % 5), std::string("file")}) {
        inode = run_task(client.lookup_name(view, inode, name)).child.value().get_inode();
      }
      EXPECT_NE(run_task(client.read_file(view, inode, 0, 100)).data, "");
    }
  }

  // Runs `program` with a new client on the same disk cache. Returns its calls for listings,
  // lookups and data.
  size_t count_calls(const std::function<void(Client&)>& program, bool has_disk_cache = true) {
    requests_.clear();
    const auto client =
        create_client({.prefetches = true, .disk_cache = has_disk_cache ? open_cache() : nullptr});
    program(*client);
    run_to_completion(get_test_loop(), client->surrender_leases());
    return std::ranges::count_if(requests_, [](const auto& request) {
      return request.first == rpc::get_declaration<pb::ListDirectory>().id() ||
             request.first == rpc::get_declaration<pb::Lookup>().id() ||
             request.first == rpc::get_declaration<pb::ReadFile>().id();
    });
  }
};

TEST_F(PrefetchTest, ServerAddsOnlyWholeListingsThatFitAndThatTheCallerMayRead) {
  const auto list_root = [](RawClient& client, int max_entries) {
    return client.call<pb::ListDirectory>(
        "directory: 1 includes_status: true includes_descendants: true max_entries: {} "
        "extra_directories: 999999",
        max_entries);
  };
  EXPECT_EQ(list_root(owner_, 5).extra_listings_size(), 0);
  const auto reply = list_root(owner_, 26);
  ASSERT_EQ(reply.extra_listings_size(), 2);
  EXPECT_EQ(reply.extra_listings(1).directory().attributes().inode(), reply.entries(1).inode());
  EXPECT_EQ(reply.extra_listings(1).entries_size(), 6);
  EXPECT_TRUE(reply.extra_listings(1).entries(5).has_status());
  set_rights("/", "member", "read");
  set_rights("/1", "member", "read");
  const auto permitted = list_root(member_, 256);
  ASSERT_EQ(permitted.extra_listings_size(), 1);
  EXPECT_EQ(permitted.extra_listings(0).directory().attributes().inode(), reply.entries(1).inode());
}

// These poll, because a client does not prefetch after a pause or from a busy server.
TEST_F(PrefetchTest, ScanListsManyDirectoriesInEachCall) {
  const auto scan = [&](Client& client) {
    EXPECT_EQ(scan_tree(client, live_, /*reads_files=*/false), kDirectoryCount);
  };
  wait_until([&] { return count_calls(scan, /*has_disk_cache=*/false) < kDirectoryCount / 4; });
}

TEST_F(PrefetchTest, PrefetchedListingFollowsChanges) {
  const auto client = create_client({.prefetches = true});
  scan_tree(*client, live_, /*reads_files=*/false, /*max_depth=*/1);
  uint64_t directory = kRoot;
  for (int depth = 0; depth < 3; ++depth)
    directory =
        owner_.call<pb::Lookup>("directory: {} name: '4'", directory).child().attributes().inode();
  owner_.create_file(directory, "new");
  EXPECT_EQ(scan_tree(*client, live_, /*reads_files=*/false), kDirectoryCount + 1);
}

TEST_F(PrefetchTest, NewClientTakesTheListingsOfTheSameReleaseFromTheDiskCache) {
  size_t file_count = kDirectoryCount;
  const auto scan = [&](Client& client) {
    wait_until([&] {
      return run_task(client.get_status(released_, kRootInode)).view.number ==
             file_count - kDirectoryCount + 1;
    });
    EXPECT_EQ(scan_tree(client, released_, /*reads_files=*/false), file_count);
  };
  for (const char* name : {"first", "second"}) {
    release_volume();
    EXPECT_GT(count_calls(scan), 0U);
    wait_until([&] { return count_calls(scan) == 0; });
    owner_.create_file(kRoot, name);
    ++file_count;
  }
}

TEST_F(PrefetchTest, SecondStartFetchesWhatTheFirstUsedInFewCalls) {
  const auto program = [&](Client& client) { read_paths(client, live_); };
  EXPECT_GT(count_calls(program), kDirectoryCount);
  wait_until([&] { return count_calls(program) < kDirectoryCount / 2; });
}

TEST_F(ClientLibraryTest, ReadsFromEitherCopyWhileTheOtherAndTheLocationServerAreFrozen) {
  put_file("file", "contents");
  run_command({"volume", "add-replica", volume_name_, "file-0", "file-1"});
  release_volume();
  const auto client = create_client({.cache_bytes = 0});
  const auto expected = read_files(*client, released_);
  for (const char* server : {"file-0", "file-1"}) {
    for (const char* node : {server, "location-0"})
      ASSERT_OK(get_cell().signal_node(node, SIGSTOP));
    EXPECT_NO_THROW(EXPECT_EQ(read_files(*client, released_), expected));
    for (const char* node : {server, "location-0"})
      ASSERT_OK(get_cell().signal_node(node, SIGCONT));
  }
}

TEST_F(ClientLibraryTest, FollowsARestoreAndReportsARemoval) {
  const Path dump = directory_.get_path() / "dump";
  put_file("file", "dumped");
  run_command({"volume", "dump", volume_name_, "--output", dump});
  put_file("file", "later");
  const auto client = create_client();
  read_files(*client, live_);
  run_command({"volume", "restore", volume_name_, "--input", dump});
  EXPECT_EQ(read_files(*client, live_).at("file"), "dumped");

  run_command({"volume", "remove", volume_name_});
  wait_until([&] {
    const auto status = run_to_completion(get_test_loop(), client->get_status(live_, kRootInode));
    return get_error_code(status) == ErrorCode::kNoSuchVolume;
  });
}

TEST_F(ClientLibraryTest, AdoptsANewTokenAndForgetsTheOldRights) {
  put_file("file", "private");
  const Path token_file = directory_.get_path() / "token";
  ASSERT_OK(write_file_atomically(token_file, issue_token("owner")));
  const auto client = create_client({.token_file = token_file});
  read_files(*client, live_);
  for (const std::string user : {"outsider", "owner"}) {
    ASSERT_OK(write_file_atomically(token_file, issue_token(user) + "\r\n"));
    wait_until([&] {
      const auto listing =
          run_to_completion(get_test_loop(), client->list_directory(live_, kRootInode));
      return listing.has_value() == (user == "owner");
    });
  }
}

}  // namespace
}  // namespace cellfs::client
