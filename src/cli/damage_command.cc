// `cellfs volume damage`, for recovery drills.
#include <nlohmann/json.hpp>

#include "cli/tool_command.h"

namespace cellfs::cli {
namespace {

class DamageVolume : public ToolCommand {
 public:
  DamageVolume() : ToolCommand("damage") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("NAME", name_, "The volume");
    arguments.add_optional("--seed", seed_, "Selects the file");
    arguments.add_optional("--replica", replica_server_,
                           "Damage the read-only copy on this server");
  }

  Task<Result<>> run_tool(Context& context, maintenance::Tool& tool) override {
    CO_TRY_ASSIGN(const auto lookup,
                  co_await context.location.lookup_volume(name_, client::Consistency::kLinearizable,
                                                          tool.get_deadline()));
    pb::DamageVolume::Request request;
    request.set_volume_id(lookup.volume().id());
    request.set_seed(seed_);
    request.set_is_replica(!replica_server_.empty());
    const std::string& server = request.is_replica() ? replica_server_ : lookup.volume().server();
    CO_TRY_ASSIGN(const auto reply, co_await tool.call<pb::DamageVolume>(server, request));
    print_result(describe_ranges(reply.ranges()), context.options.prints_json);
    co_return {};
  }

  std::string name_;
  std::string replica_server_;
  uint64_t seed_ = 1;
};

const Registration<DamageVolume> kDamage(
    "volume damage", "Corrupt one file's stored data, on a server with allow_damage_injection",
    "cellfs volume damage drill");

}  // namespace
}  // namespace cellfs::cli
