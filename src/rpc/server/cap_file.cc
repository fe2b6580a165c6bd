#include "rpc/server/cap_file.h"

namespace cellfs::rpc {
namespace {

constexpr std::string_view kHeader = "cellfs user caps 1\n";

}  // namespace

Result<pb::UserCaps> load_user_caps(const Path& path) {
  pb::UserCaps caps;
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) return caps;
  TRY_ASSIGN(const std::string contents, read_file(path));
  if (!contents.starts_with(kHeader) || !caps.ParseFromString(contents.substr(kHeader.size()))) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged or has an unsupported version",
                      path.string());
  }
  return caps;
}

Result<> save_user_caps(const Path& path, const pb::UserCaps& caps) {
  TRY(make_directories(path.parent_path()));
  return write_file_atomically(path, std::string(kHeader) + caps.SerializeAsString());
}

}  // namespace cellfs::rpc
