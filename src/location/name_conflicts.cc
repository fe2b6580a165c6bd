#include "location/name_conflicts.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "rpc/method.h"

namespace cellfs::location {
namespace {

std::unexpected<Error> make_conflict_error(std::string_view name, std::string_view other_name) {
  return make_error(ErrorCode::kInvalidArgument, "the name {} differs from {} only in case", name,
                    other_name);
}

// Extends the matching prefixes by one character at a time, in both cases.
std::optional<std::string> find_in_any_case(const std::map<std::string, int32_t>& ids_by_name,
                                            std::string_view name) {
  std::vector<std::string> prefixes = {""};
  for (const unsigned char character : name) {
    std::vector<std::string> longer_prefixes;
    for (const std::string& prefix : prefixes) {
      for (const int variant : std::set{std::tolower(character), std::toupper(character)}) {
        std::string longer = prefix + static_cast<char>(variant);
        const auto next = ids_by_name.lower_bound(longer);
        if (next != ids_by_name.end() && next->first.starts_with(longer))
          longer_prefixes.push_back(std::move(longer));
      }
    }
    prefixes = std::move(longer_prefixes);
    if (prefixes.empty()) break;
  }
  for (std::string& prefix : prefixes) {
    if (ids_by_name.contains(prefix)) return std::move(prefix);
  }
  return std::nullopt;
}

// `check_name` is only given names that are not taken exactly; the command refuses those itself.
Result<> check_batch(const auto& items, const auto& is_taken, const auto& check_name) {
  std::map<std::string, std::string_view> names_by_lower_case;
  for (const auto& item : items) {
    if (is_taken(item.name())) continue;
    TRY(check_name(item.name()));
    const auto [earlier, _] =
        names_by_lower_case.try_emplace(boost::to_lower_copy(item.name()), item.name());
    if (earlier->second != item.name()) return make_conflict_error(item.name(), earlier->second);
  }
  return {};
}

// A volume can change the case of its own name.
Result<> check_volume_name(const VolumeEntryTable& volumes, const std::string& name,
                           uint64_t own_id) {
  const pb::VolumeEntry* other = volumes.find_by_name_in_any_case(name);
  if (!other || other->id() == own_id || volumes.find_by_name(name)) return {};
  return make_conflict_error(name, other->name());
}

Result<> check_request(const Database& database, const pb::CreatePrincipals::Request& request) {
  const auto& ids_by_name = database.directory.get_ids_by_name();
  return check_batch(
      request.principals(), [&](const std::string& name) { return ids_by_name.contains(name); },
      [&](const std::string& name) -> Result<> {
        const std::optional<std::string> other = find_in_any_case(ids_by_name, name);
        if (other) return make_conflict_error(name, *other);
        return {};
      });
}

Result<> check_request(const Database& database, const pb::CreateVolumes::Request& request) {
  return check_batch(
      request.volumes(),
      [&](const std::string& name) { return database.volumes.find_by_name(name) != nullptr; },
      [&](const std::string& name) { return check_volume_name(database.volumes, name, 0); });
}

// UpdateVolume and UndeleteVolume. No volume has the empty name, which means no change.
Result<> check_request(const Database& database, const auto& request) {
  return check_volume_name(database.volumes, request.name(), request.volume_id());
}

template <typename Method>
Result<> check_method(const Database& database, const pb::Command& command) {
  if (command.method_id() != rpc::get_declaration<Method>().id()) return {};
  typename Method::Request request;
  CHECK(request.ParseFromString(command.request()));
  return check_request(database, request);
}

}  // namespace

Result<> check_name_conflicts(const Database& database, const pb::Command& command) {
  TRY(check_method<pb::CreatePrincipals>(database, command));
  TRY(check_method<pb::CreateVolumes>(database, command));
  TRY(check_method<pb::UpdateVolume>(database, command));
  return check_method<pb::UndeleteVolume>(database, command);
}

}  // namespace cellfs::location
