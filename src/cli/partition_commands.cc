#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "base/repeated_field.h"
#include "base/retirement.h"
#include "cli/file_server_calls.h"

namespace cellfs::cli {
namespace {

using maintenance::Tool;

std::string format_store_id(uint64_t store_id) { return fmt::format("{:016x}", store_id); }

class PartitionCommand : public ToolCommand {
 public:
  PartitionCommand() : ToolCommand("partition") {}

 protected:
  std::string server_;
};

class AddPartition : public PartitionCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", server_, "The file server");
    arguments.add_required("DIRECTORY", *request_.mutable_directory(),
                           "An empty directory on the new disk");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::AddPartition>(server_, request_));
    co_await wait_for_registration(tool, reply.store_id());
    print_result({{"server", server_}, {"store", format_store_id(reply.store_id())}},
                 context.options.prints_json);
    co_return {};
  }

  // So that the next command can name the partition. It serves without a location majority too.
  Task<> wait_for_registration(Tool& tool, uint64_t store_id) const {
    const TimePoint deadline = tool.get_deadline(kListingTimeout);
    while (const auto reply = co_await tool.get_location().list_servers(
               client::Consistency::kLinearizable, deadline)) {
      const auto* server = find_element(reply->servers(), server_, &pb::ServerEntry::name);
      if (server == nullptr || Clock::now() >= deadline ||
          find_element(server->stores(), store_id, &pb::StoreEntry::store_id) != nullptr) {
        break;
      }
      co_await tool.get_loop().sleep_for(20ms);
    }
  }

  pb::AddPartition::Request request_;
};

class ListPartitions : public PartitionCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("NODE", server_, "Only this file server");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    const Result<> result = co_await visit_file_servers(
        tool, server_, [&](std::string server) { return add_rows(tool, std::move(server)); });
    std::ranges::sort(rows_, {}, [](const Json& row) { return row.dump(); });
    print_result(rows_, context.options.prints_json);
    co_return result;
  }

  // The database also knows the stores that the server no longer has.
  Task<Result<>> add_rows(Tool& tool, std::string server) {
    CO_TRY_ASSIGN(const pb::ServerEntry* const entry, tool.find_server(server));
    const auto reply = co_await tool.call<pb::ListPartitions>(server, {}, kListingTimeout);
    if (!reply && reply.error().code == ErrorCode::kAccessDenied) CO_TRY(reply);
    const auto partitions = reply.value_or(pb::ListPartitions::Reply()).partitions();
    const auto add_row = [&](const pb::LocalPartition& partition, std::string state) {
      const auto* store =
          find_element(entry->stores(), partition.store_id(), &pb::StoreEntry::store_id);
      // Only an open partition reports its usage.
      const auto describe_usage = [&](uint64_t value) {
        return partition.capacity_bytes() != 0 ? Json(value) : Json();
      };
      rows_.push_back({{"server", server},
                       {"store", format_store_id(partition.store_id())},
                       {"directory", partition.directory()},
                       {"state", store != nullptr && store->is_retired() ? "retired" : state},
                       {"volume_count", describe_usage(partition.volume_count())},
                       {"used_bytes", describe_usage(partition.used_bytes())},
                       {"capacity_bytes", describe_usage(partition.capacity_bytes())},
                       {"problem", partition.problem()}});
    };
    for (const pb::LocalPartition& partition : partitions) {
      add_row(partition, partition.problem().empty() ? "online" : "failed");
    }
    for (const pb::StoreEntry& store : entry->stores()) {
      if (find_element(partitions, store.store_id(), &pb::LocalPartition::store_id)) continue;
      pb::LocalPartition partition;
      partition.set_store_id(store.store_id());
      partition.set_directory(store.path());
      add_row(partition, reply ? "missing" : "unreachable");
    }
    co_return {};
  }

  std::vector<Json> rows_;
};

class RetirePartition : public PartitionCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NODE", server_, "The file server");
    arguments.add_required("STORE", store_, "A store ID from `partition list`");
    arguments.add_flag("--force", is_forced_, "Also if it is serving volumes, which are then lost");
  }

  Task<Result<>> run_tool(Context& context, Tool& tool) override {
    CO_TRY_ASSIGN(const pb::ServerEntry* const entry, tool.find_server(server_));
    pb::RetireStore::Request request;
    request.set_server(server_);
    for (const pb::StoreEntry& store : entry->stores()) {
      if (boost::iequals(format_store_id(store.store_id()), store_))
        request.set_store_id(store.store_id());
    }
    if (request.store_id() == 0) {
      co_return make_error(ErrorCode::kNotFound, "{} has no store {}; see `cellfs partition list`",
                           server_, store_);
    }
    CO_TRY_ASSIGN(const bool is_reachable, co_await check_not_serving(tool, request));
    CO_TRY(co_await context.location.write<pb::RetireStore>(request, context.get_deadline()));
    // The server may be cut off from the location servers, but not from its clients.
    if (is_reachable) {
      CO_TRY(co_await tool.call<pb::RetireStore>(server_, request));
    } else {
      co_await tool.get_loop().sleep_for(kIsolationTimeout);
    }
    co_return {};
  }

  // Returns whether the server answers. What the check relies on becomes a condition of `request`.
  Task<Result<bool>> check_not_serving(Tool& tool, pb::RetireStore::Request& request) const {
    CO_TRY_ASSIGN(const auto servers, co_await tool.get_location().list_servers(
                                          client::Consistency::kLinearizable, tool.get_deadline()));
    const TimePoint silence_end = Clock::now() + kRetirementSilence;
    auto reply = co_await tool.call<pb::ListPartitions>(server_, {}, kListingTimeout);
    while (!reply && Clock::now() < silence_end) {
      if (reply.error().code == ErrorCode::kAccessDenied) CO_TRY(reply);
      if (Clock::now() >= tool.get_deadline()) {
        co_return make_error(ErrorCode::kTimeout,
                             "{} has not been silent for {} s within --timeout", server_,
                             kRetirementSilence / 1s);
      }
      co_await tool.get_loop().sleep_for(100ms);
      reply = co_await tool.call<pb::ListPartitions>(server_, {}, kListingTimeout);
    }
    request.set_requires_unresponsive(!reply && !is_forced_);
    if (!reply || is_forced_) co_return reply.has_value();
    const auto* partition =
        find_element(reply->partitions(), request.store_id(), &pb::LocalPartition::store_id);
    if (partition == nullptr || !partition->problem().empty()) co_return true;
    if (partition->volume_count() == 0) {
      request.set_empty_generation(servers.freshness().applied_index());
      co_return true;
    }
    co_return make_error(ErrorCode::kNotEmpty,
                         "store {} is serving {} volumes: run `cellfs server drain {}` first",
                         store_, partition->volume_count(), server_);
  }

  std::string store_;
  bool is_forced_ = false;
};

const Registration<AddPartition> kAdd("partition add", "Add a disk to a running file server",
                                      "cellfs partition add file-0 /srv/cellfs/b");
const Registration<ListPartitions> kList("partition list", "List the disks of file servers",
                                         "cellfs partition list file-0");
const Registration<RetirePartition> kRetire(
    "partition retire",
    "Declare a disk lost for good, so that its volumes can be restored elsewhere",
    "cellfs partition retire file-0 5f0c2a9d41b7e683");

}  // namespace
}  // namespace cellfs::cli
