#pragma once

#include "location/database/queries.h"
#include "location/storage/snapshot.h"
#include "rpc/client/channel.h"
#include "support/proto_text.h"
#include "support/testing.h"

namespace cellfs::location {

// Has the file servers a1, a2, b1 and c1 in the zones a, b and c, with the stores 1 to 4. Requests
// are in protobuf's text format. Every test also checks that a member that restarts from a snapshot
// after each entry stays identical.
class DatabaseTest : public testing::Test {
 protected:
  DatabaseTest() {
    int store_id = 0;
    for (const std::string name : {"a1", "a2", "b1", "c1"}) {
      get_value(write<pb::RegisterServer>(
          fmt::format(
              "server {{name: '{}' zone: '{}' stores {{store_id: {} capacity_bytes: 1000}}}}", name,
              name[0], ++store_id),
          make_server(name)));
    }
  }

  static auth::Identity make_server(const std::string& name) {
    return {.user = auth::kServerUser, .name = name, .role_mask = 1U << pb::ROLE_SERVER};
  }

  static auth::Identity make_administrator() {
    return {.user = auth::kInitialAdministrator, .name = "admin", .role_mask = 0b11111};
  }

  template <typename Method>
  Reply<Method> write(const std::string& text,
                      const auth::Identity& caller = make_administrator()) {
    command_.set_method_id(rpc::get_declaration<Method>().id());
    command_.set_request(parse_text<typename Method::Request>(text).SerializeAsString());
    command_.set_user(std::to_underlying(caller.user));
    command_.set_user_name(caller.name);
    command_.set_role_mask(caller.role_mask);
    pb::RequestId& id = *command_.mutable_request_id();
    id.set_sequence(id.sequence() + 1);
    id.set_first_pending_sequence(id.sequence());
    apply_command(command_);
    const pb::RequestRecord& record = *database_.requests.find(command_.user(), id);
    if (record.has_error()) return std::unexpected(from_proto(record.error()));
    return rpc::Channel::parse_payload<typename Method::Reply>(record.reply());
  }

  void apply_command(pb::Command command) {
    command.set_time_ns(time_.count());
    pb::LogEntry entry;
    entry.set_command(command.SerializeAsString());
    Database restarted = get_value(decode_snapshot(encode_snapshot(database_)));
    ASSERT_OK(apply_entry(database_, entry));
    ASSERT_OK(apply_entry(restarted, entry));
    ASSERT_TRUE(encode_snapshot(database_) == encode_snapshot(restarted));
  }

  void advance_time(Duration duration) {
    time_ += duration;
    pb::Command command;
    command.set_elapsed_ns(duration.count());
    command.set_rule_version(command_.rule_version());
    apply_command(command);
  }

  template <typename Method>
  Reply<Method> read(const std::string& text) {
    return answer({database_, make_administrator()}, parse_text<typename Method::Request>(text));
  }

  pb::VolumeResult complete_job(uint64_t volume_id, const std::string& fields = "") {
    const pb::Job job = get_entry(volume_id).job();
    return get_value(
               write<pb::ReportProgress>(fmt::format("completions {{volume_id: {} job_id: {} {}}}",
                                                     volume_id, job.id(), fields),
                                         make_server(job.server())))
        .results(0);
  }

  // The first volume gets the ID 1.
  void create_volume(const std::string& name) {
    const auto reply = get_value(
        write<pb::CreateVolumes>(fmt::format("volumes {{name: '{}' server: 'a1'}}", name)));
    complete_job(reply.results(0).volume().id(), "store_id: 1");
  }

  const pb::VolumeEntry& get_entry(uint64_t id) const {
    return database_.volumes.get_entries().at(id);
  }

  Database database_ = create_database({});
  pb::Command command_;  // The last one.
  Duration time_ = std::chrono::years(57);
};

}  // namespace cellfs::location
