#include "location_client/identity_calls.h"

#include <charconv>
#include <set>
#include "auth/record_authenticator.h"

#include "auth/directory.h"

namespace cellfs::client {
namespace {

// Moves the batch of `source` that starts at `offset` to `destination`.
void move_batch(auto& source, size_t offset, auto* destination) {
  const size_t end = std::min<size_t>(source.size(), offset + kLocationBatchSize);
  for (size_t index = offset; index < end; ++index) destination->Add(std::move(source[index]));
}

// A name that passed from one volume to another during the listing belongs to the later entry.
void rename_duplicates(std::vector<pb::VolumeEntry>& volumes) {
  std::ranges::sort(volumes, std::greater(), &pb::VolumeEntry::generation);
  std::set<std::string> names;
  for (pb::VolumeEntry& volume : volumes) {
    if (!names.insert(volume.name()).second)
      volume.set_name(fmt::format("renamed.{}", volume.id()));
  }
  std::ranges::sort(volumes, {}, &pb::VolumeEntry::id);
}

// A new cell refuses it until a store has registered, and while it creates its root volume.
Task<Result<>> import_part(LocationClient& location, pb::ImportDatabase::Request request,
                           TimePoint deadline) {
  constexpr Duration kStartupTimeout = 10s;
  const TimePoint retry_deadline = std::min(deadline, Clock::now() + kStartupTimeout);
  while (true) {
    const auto reply = co_await location.write<pb::ImportDatabase>(request, deadline);
    if (reply) co_return {};
    const ErrorCode code = reply.error().code;
    if ((code != ErrorCode::kNoSpace && code != ErrorCode::kConflict) ||
        Clock::now() >= retry_deadline)
      co_return std::unexpected(reply.error());
    co_await location.get_loop().sleep_for(200ms);
  }
}

}  // namespace

std::string format_principal(const pb::Principal& principal) {
  return principal.is_removed() ? fmt::format("{}#{}", principal.name(), principal.id())
                                : principal.name();
}

Task<Result<pb::Principal>> find_principal(LocationClient& location, std::string name,
                                           TimePoint deadline) {
  pb::LookupPrincipals::Request request;
  int32_t removed_id = 0;
  if (const size_t separator = name.rfind('#'); separator != std::string::npos)
    std::from_chars(name.data() + separator + 1, name.data() + name.size(), removed_id);
  removed_id != 0 ? request.add_ids(removed_id) : request.add_names(name);
  for (const bool requires_linearizable : {false, true}) {
    request.set_requires_linearizable(requires_linearizable);
    CO_TRY_ASSIGN(const auto reply,
                  co_await location.read<pb::LookupPrincipals>(request, deadline));
    const pb::Principal& principal = reply.principals(0);
    if (principal.id() != 0 && format_principal(principal) == name) co_return principal;
  }
  co_return make_error(ErrorCode::kNotFound, "no such user or group: {}", name);
}

Task<Result<std::vector<pb::Principal>>> list_principals(LocationClient& location, int32_t group_id,
                                                         Consistency consistency,
                                                         TimePoint deadline) {
  std::vector<pb::Principal> principals;
  pb::ListPrincipals::Request request;
  request.set_member_of(group_id);
  request.set_requires_linearizable(consistency == Consistency::kLinearizable);
  while (true) {
    CO_TRY_ASSIGN(const auto page, co_await location.read<pb::ListPrincipals>(request, deadline));
    principals.insert(principals.end(), page.principals().begin(), page.principals().end());
    if (page.is_complete()) co_return principals;
    request.set_after_name(page.last_scanned_name());
  }
}

Task<std::vector<std::string>> get_principal_names(LocationClient& location,
                                                   std::vector<int32_t> ids, TimePoint deadline) {
  std::vector<std::string> names;
  while (names.size() < ids.size()) {
    const auto batch = std::span(ids).subspan(
        names.size(), std::min(kLocationBatchSize, ids.size() - names.size()));
    pb::LookupPrincipals::Request request;
    request.mutable_ids()->Add(batch.begin(), batch.end());
    const auto reply = co_await location.read<pb::LookupPrincipals>(request, deadline);
    for (int index = 0; index < request.ids_size(); ++index) {
      const bool is_known = reply && !reply->principals(index).name().empty();
      names.push_back(is_known ? format_principal(reply->principals(index))
                               : std::to_string(batch[index]));
    }
  }
  co_return names;
}

Task<Result<std::vector<pb::PrincipalResult>>> create_principals(
    LocationClient& location, std::vector<pb::NewPrincipal> principals, TimePoint deadline) {
  for (pb::NewPrincipal& principal : principals) {
    if (principal.id() == 0) principal.set_origin(pb::ID_ORIGIN_LOCAL);
  }
  std::vector<pb::PrincipalResult> results;
  for (size_t offset = 0; offset < principals.size(); offset += kLocationBatchSize) {
    pb::CreatePrincipals::Request request;
    move_batch(principals, offset, request.mutable_principals());
    auto reply = co_await location.write<pb::CreatePrincipals>(std::move(request), deadline);
    if (!reply) {
      if (offset > 0) reply.error().code = ErrorCode::kOutcomeUnknown;
      co_return std::unexpected(reply.error());
    }
    std::ranges::move(*reply->mutable_results(), std::back_inserter(results));
  }
  co_return results;
}

Task<Result<>> revoke_token(LocationClient& location, pb::TokenClaims claims, TimePoint deadline) {
  pb::UpdatePrincipal::Request request;
  request.set_name(claims.name());
  *request.mutable_revoked_token() = auth::make_revoked_token(claims);
  CO_TRY(co_await location.write<pb::UpdatePrincipal>(request, deadline));
  co_return {};
}

Task<Result<pb::FollowPrincipals::Reply>> follow_principals(LocationClient& location,
                                                            pb::Freshness position,
                                                            Duration max_wait, TimePoint deadline,
                                                            Consistency consistency) {
  pb::FollowPrincipals::Reply merged;
  *merged.mutable_freshness() = std::move(position);
  do {
    pb::FollowPrincipals::Request request;
    request.set_after_index(merged.freshness().applied_index());
    request.set_cell_incarnation(merged.freshness().cell_incarnation());
    request.set_max_wait_ms(to_milliseconds(max_wait));
    request.set_requires_linearizable(consistency == Consistency::kLinearizable);
    CO_TRY_ASSIGN(const auto page, co_await location.read<pb::FollowPrincipals>(request, deadline));
    if (page.is_full()) merged.Clear();
    if (page.has_token_keys()) merged.clear_token_keys();
    merged.clear_freshness();
    merged.clear_has_more();
    merged.MergeFrom(page);
  } while (merged.has_more());
  co_return merged;
}

Task<Result<pb::DatabaseExport>> export_database(LocationClient& location, TimePoint deadline) {
  pb::DatabaseExport database;
  CO_TRY_ASSIGN(auto volumes,
                co_await location.list_volumes("", Consistency::kAnyMember, deadline));
  rename_duplicates(volumes);
  for (pb::VolumeEntry& volume : volumes) *database.add_volumes() = std::move(volume);
  CO_TRY_ASSIGN(auto directory, co_await follow_principals(location, {}, 0s, deadline));
  database.set_cell_incarnation(directory.freshness().cell_incarnation());
  database.mutable_principals()->Swap(directory.mutable_principals());
  *database.mutable_token_keys() = directory.token_keys();
  // A backup host that is also a file server gets them.
  for (pb::Principal& principal : *database.mutable_principals()) auth::clear_mac(principal);
  auth::clear_mac(*database.mutable_token_keys());
  CO_TRY_ASSIGN(const auto listing,
                co_await location.list_servers(Consistency::kAnyMember, deadline));
  database.set_adds_standbys(listing.adds_standbys());
  database.set_enforces_standbys(listing.enforces_standbys());
  for (const pb::ServerEntry& server : listing.servers()) {
    if (server.is_draining()) database.add_draining_servers(server.name());
  }
  co_return database;
}

Task<Result<>> import_database(LocationClient& location, pb::DatabaseExport database,
                               TimePoint deadline) {
  pb::ImportDatabase::Request request;
  request.set_keeps_existing(true);
  request.set_keeps_releases(true);
  pb::DatabaseExport& part = *request.mutable_part();
  part.set_cell_incarnation(std::max<uint64_t>(1, database.cell_incarnation()));
  *part.mutable_token_keys() = database.token_keys();
  part.set_adds_standbys(database.adds_standbys());
  part.set_enforces_standbys(database.enforces_standbys());
  *part.mutable_draining_servers() = database.draining_servers();
  const size_t record_count = std::max(database.volumes_size(), database.principals_size());
  for (size_t offset = 0; offset <= record_count; offset += kLocationBatchSize) {
    move_batch(*database.mutable_volumes(), offset, part.mutable_volumes());
    move_batch(*database.mutable_principals(), offset, part.mutable_principals());
    request.set_has_more(offset + kLocationBatchSize <= record_count);
    CO_TRY(co_await import_part(location, request, deadline));
    part.Clear();
  }
  co_return {};
}

std::string describe_audited_request(const pb::AuditRecord& record) {
  namespace protobuf = google::protobuf;
  const auto* type = protobuf::DescriptorPool::generated_pool()->FindMessageTypeByName(
      fmt::format("cellfs.pb.{}.Request", record.method()));
  if (!type) return "(a method of a later version)";
  const std::unique_ptr<protobuf::Message> request(
      protobuf::MessageFactory::generated_factory()->GetPrototype(type)->New());
  request->ParseFromString(record.command().request());
  return request->ShortDebugString();
}

}  // namespace cellfs::client
