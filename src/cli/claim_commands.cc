#include <nlohmann/json.hpp>

#include "cli/file_server_calls.h"

namespace cellfs::cli {
namespace {

class ListClaims : public ToolCommand {
 public:
  ListClaims() : ToolCommand("claim") {}

 private:
  void add_arguments(Arguments& arguments) override {
    arguments.add_optional("--server", server_, "Only this file server");
  }

  Task<Result<>> run_tool(Context& context, maintenance::Tool& tool) override {
    const Result<> result = co_await visit_file_servers(
        tool, server_, [&](std::string server) { return add_rows(tool, std::move(server)); });
    print_result(rows_, context.options.prints_json);
    co_return result;
  }

  Task<Result<>> add_rows(maintenance::Tool& tool, std::string server) {
    CO_TRY_ASSIGN(const auto reply,
                  co_await tool.call<pb::ListClaims>(server, {}, kListingTimeout));
    for (const pb::Claim& claim : reply.claims()) {
      rows_.push_back({{"volume", claim.volume_name()},
                       {"server", server},
                       {"holder", claim.holder()},
                       {"purpose", claim.purpose()},
                       {"age_s", claim.age_ms() / 1000.0},
                       {"expires_in_s", claim.remaining_ms() / 1000.0},
                       {"fencing_number", claim.fencing_number()}});
    }
    co_return {};
  }

  std::string server_;
  Json rows_ = Json::array();
};

const Registration<ListClaims> kList("claim list", "List the exclusive claims on volumes",
                                     "cellfs claim list --server file-0");

}  // namespace
}  // namespace cellfs::cli
