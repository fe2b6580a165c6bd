#pragma once

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/output.h"
#include "cli/volume_calls.h"

namespace cellfs::cli {

inline uint32_t saturate_count(uint64_t count) { return std::min<uint64_t>(count, UINT32_MAX); }

// A command whose first argument names a volume.
class VolumeCommand : public CellCommand {
  virtual void add_volume_arguments(Arguments& /*arguments*/) {}
  // Returns what to print after the volume's name.
  virtual Task<Result<Json>> change_volume(Context& context, const pb::VolumeEntry& volume) = 0;

  void add_arguments(Arguments& arguments) final {
    arguments.add_required("NAME", name_, "The volume");
    add_volume_arguments(arguments);
  }

  Task<Result<>> run(Context& context) final {
    CO_TRY_ASSIGN(const pb::VolumeEntry volume, co_await find_volume(context, name_));
    CO_TRY_ASSIGN(const Json details, co_await change_volume(context, volume));
    Json result = {{"name", name_}};
    result.update(details);
    print_result(result, context.options.prints_json);
    co_return {};
  }

  std::string name_;
};

}  // namespace cellfs::cli
