#include "cli/home_volume.h"

#include "auth/token.h"
#include "base/quota.h"
#include "base/units.h"

namespace cellfs::cli {
namespace {

constexpr Duration kWarningTimeout = 2s;

bool is_near_limit(uint64_t used, uint64_t limit) {
  return limit != 0 && used >= limit - limit / 10;
}

Task<Result<>> print_home_warning(FileContext& context) {
  CO_TRY_ASSIGN(const std::string name, get_home_volume_name(context.cell));
  CO_TRY_ASSIGN(const auto view, co_await context.client.resolve_volume(name, context.options));
  CO_TRY_ASSIGN(const auto info,
                co_await context.client.read<pb::GetVolumeInfo>(view, {}, context.options));
  if (const auto warning = make_quota_warning(name, info)) fmt::print(stderr, "{}\n", *warning);
  co_return {};
}

}  // namespace

Result<std::string> get_home_volume_name(const Context& context) {
  if (context.credentials.token.empty())
    return make_error(ErrorCode::kUnauthenticated, "not logged in: run `cellfs login`");
  TRY_ASSIGN(const pb::TokenClaims claims, auth::decode_token(context.credentials.token));
  return "user." + claims.name();
}

std::optional<std::string> make_quota_warning(std::string_view volume_name,
                                              const pb::GetVolumeInfo::Reply& info) {
  const uint64_t byte_limit = info.settings().quota_bytes();
  const uint64_t file_limit = get_file_quota(info.settings());
  std::string usage;
  if (is_near_limit(info.used_bytes(), byte_limit)) {
    usage = fmt::format("{}% of its quota ({} of {})", info.used_bytes() * 100 / byte_limit,
                        format_size(info.used_bytes()), format_size(byte_limit));
  } else if (is_near_limit(info.file_count(), file_limit)) {
    usage = fmt::format("{}% of its file quota ({} of {} files)",
                        info.file_count() * 100 / file_limit, info.file_count(), file_limit);
  } else {
    return std::nullopt;
  }
  return fmt::format("Volume {0} uses {1}. `cellfs quota {0}` shows its largest directories.",
                     volume_name, usage);
}

Task<> warn_of_home_quota(const Context& context) {
  const Result<rpc::Credentials> credentials = load_credentials(context.options, context.config);
  if (!credentials) co_return;
  Context user_context{context.options, context.config, *credentials, context.loop,
                       context.location};
  FileContext files(user_context);
  files.options.deadline = Clock::now() + kWarningTimeout;
  std::ignore = co_await print_home_warning(files);
  co_await context.loop.sleep_for(0s);  // As in FileCommand::run.
}

}  // namespace cellfs::cli
