#include "protocol/fixture.h"

#include "base/process.h"
#include "base/random.h"
#include "location_client/location_client.h"

namespace cellfs {
namespace {

struct SharedCell {
  SharedCell() { CHECK(is_ok(cell.start_all(60s))); }
  ~SharedCell() { CHECK(is_ok(cell.stop_all())); }

  TemporaryDirectory directory;
  supervisor::LocalCell cell = get_value(supervisor::LocalCell::create(
      directory.get_path() / "cell",
      {.file_server_count = 2, .location_server_count = 1, .stops_with_creator = true}));
  CellConfig config = get_value(load_config(cell.get_admin_config_path())).cell;
};

std::optional<SharedCell> shared_cell;

class CellEnvironment : public ::testing::Environment {
  void SetUp() override {
    shared_cell.emplace();
    for (const char* user : {"owner", "member", "outsider"}) run_cellfs({"user", "create", user});
  }
  void TearDown() override { shared_cell.reset(); }
};

const auto* const kEnvironment = ::testing::AddGlobalTestEnvironment(new CellEnvironment);

}  // namespace

EventLoop& get_test_loop() {
  static EventLoop loop;
  return loop;
}

void run_loop_for(Duration duration) {
  Timer timer(get_test_loop());
  timer.start_at(Clock::now() + duration, [] { get_test_loop().stop(); });
  get_test_loop().run();
}

void wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + 60s;
  while (!condition()) {
    if (Clock::now() > deadline) throw std::runtime_error("timed out waiting for a condition");
    run_loop_for(200us);
  }
}

const supervisor::LocalCell& get_cell() { return shared_cell->cell; }

void run_cellfs(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), get_program_path("cellfs"));
  arguments.insert(arguments.end(), {"--config", get_cell().get_admin_config_path()});
  Process process = get_value(Process::start({.arguments = arguments, .output_file = "/dev/null"}));
  if (process.wait_for_exit(60s) != 0)
    throw std::runtime_error("cellfs " + arguments[1] + " failed");
}

std::string issue_token(const std::string& user) {
  const Path path = shared_cell->directory.get_path() / user;
  if (!exists(path)) run_cellfs({"user", "token", user, "--output", path});
  return get_value(rpc::load_credentials(shared_cell->config, path)).token;
}

RawClient::RawClient(std::string token, pb::VolumeView default_view)
    : view(std::move(default_view)), token_(std::move(token)), session_{generate_random_id()} {
  connect_to("file-0");
}

void RawClient::connect_to(const std::string& server) {
  rpc::Credentials credentials = get_value(rpc::load_credentials(shared_cell->config, {}));
  credentials.token = token_;
  const auto node = std::ranges::find(get_cell().get_nodes(), server, &NodeConfig::name);
  channel_ = std::make_unique<rpc::Channel>(get_test_loop(), credentials,
                                            Endpoint{server, node->address}, session_);
  channel_->set_notification_handler([this](uint32_t method_id, std::string_view payload) {
    if (method_id == rpc::get_declaration<pb::QueryOpenFiles>().id()) {
      query_ = get_value(rpc::Channel::parse_payload<pb::QueryOpenFiles::Request>(payload));
      return;
    }
    if (method_id == rpc::get_declaration<pb::RecallLease>().id()) {
      recall_ = get_value(rpc::Channel::parse_payload<pb::RecallLease::Request>(payload));
      return;
    }
    const auto request = get_value(rpc::Channel::parse_payload<pb::Invalidate::Request>(payload));
    invalidations_.insert(invalidations_.end(), request.invalidations().begin(),
                          request.invalidations().end());
  });
}

uint64_t RawClient::create_file(uint64_t directory, std::string_view name, uint32_t mode) {
  const auto reply = call<pb::CreateFile>(
      "directory: {} name: '{}' type: FILE_TYPE_REGULAR data: 'contents' attributes <mode: {}>",
      directory, name, mode);
  return reply.child().attributes().inode();
}

uint64_t RawClient::create_directory(uint64_t directory, std::string_view name) {
  const auto reply =
      call<pb::CreateFile>("directory: {} name: '{}' type: FILE_TYPE_DIRECTORY", directory, name);
  return reply.child().attributes().inode();
}

bool RawClient::can_read(uint64_t file) {
  const auto reply = start_call<pb::ReadFile>("inode: {} length: 100", file).wait_for_reply();
  return get_error_code(reply) != ErrorCode::kAccessDenied && !get_value(reply).data().empty();
}

pb::RecallLease::Request RawClient::wait_for_recall() {
  recall_.reset();
  wait_until([&] { return recall_.has_value(); });
  return *recall_;
}

pb::Invalidation RawClient::wait_for_invalidation() {
  wait_until([&] { return !invalidations_.empty(); });
  pb::Invalidation invalidation = invalidations_.front();
  invalidations_.pop_front();
  return invalidation;
}

pb::QueryOpenFiles::Request RawClient::wait_for_query() {
  wait_until([&] { return query_.has_value(); });
  return *std::exchange(query_, std::nullopt);
}

void RawClient::confirm_invalidations() {
  const pb::LeaseState lease = call<pb::RenewLease>("").lease();
  call<pb::RenewLease>("callback_epoch: {} confirmed_sequence: {}", lease.callback_epoch(),
                       lease.invalidation_sequence());
}

void ProtocolTest::set_rights(const std::string& path, const std::string& principal,
                              const std::string& rights) {
  run_cellfs({"acl", "set", volume_name_ + ":" + path, principal, rights});
}

void ProtocolTest::crash_server() {
  ASSERT_OK(get_cell().kill_node("file-0"));
  ASSERT_OK(get_cell().start_all(60s));
  connect_clients("file-0");
}

void ProtocolTest::move_volume() {
  run_cellfs({"volume", "move", volume_name_, "file-1"});
  connect_clients("file-1");
}

void ProtocolTest::connect_clients(const std::string& server) {
  for (RawClient* client : {&owner_, &owner_elsewhere_, &member_, &outsider_})
    client->connect_to(server);
}

pb::VolumeView ProtocolTest::take_snapshot() {
  run_cellfs({"volume", "snapshot", volume_name_});
  const auto info = owner_.call<pb::GetVolumeInfo>("header <view <kind: VIEW_KIND_SNAPSHOT>>");
  pb::VolumeView view = view_;
  view.set_kind(pb::VIEW_KIND_SNAPSHOT);
  view.set_number(info.snapshots().rbegin()->id());
  return view;
}

std::string ProtocolTest::make_volume_name() { return fmt::format("v{:x}", generate_random_id()); }

pb::VolumeView ProtocolTest::create_volume() const {
  run_cellfs({"volume", "create", volume_name_, "--server", "file-0", "--owner", "owner", "--quota",
              "1M"});
  client::LocationClient location(get_test_loop(),
                                  get_value(rpc::load_credentials(shared_cell->config, {})),
                                  shared_cell->config.location_servers);
  const auto reply = get_value(run_to_completion(
      get_test_loop(), location.lookup_volume(volume_name_, client::Consistency::kLinearizable,
                                              Clock::now() + 60s)));
  pb::VolumeView view;
  view.set_volume_id(reply.volume().id());
  return view;
}

}  // namespace cellfs
