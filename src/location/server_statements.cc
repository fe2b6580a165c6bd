#include "location/server_statements.h"

#include <fmt/format.h>

#include "base/repeated_field.h"
#include "location_client/surviving_copy.h"

namespace cellfs::location {
namespace {

// Earlier members neither add MACs nor know enrolment_time_ns.
constexpr uint32_t kMinRuleVersion = 7;

std::array<std::string, 3> list_hosts(const pb::ServerEntry& server) {
  const auto get_host = [](const std::string& address) {
    return address.substr(0, address.rfind(':'));
  };
  return {get_host(server.address()), get_host(server.control_address()),
          get_host(server.supervisor_address())};
}

// A renewal does not change it. A valid token from an invitation is that of the last revocation.
int64_t get_enrolment_time_ns(const Database& database, const auth::Identity& server) {
  if (server.offline_issue_time_ns != 0) return server.offline_issue_time_ns;
  const auto& epochs =
      database.directory.find_by_id(std::to_underlying(auth::kServerUser))->server_epochs();
  const auto* epoch = find_element(epochs, server.name, &pb::ServerEpoch::server);
  return epoch ? epoch->revocation_time_ns() : 0;
}

// The fields that give access to the volume's contents.
std::string describe_access(const pb::VolumeEntry& entry) {
  std::string text = fmt::format(
      "{:?} {} {:?} {:?} {:?} {:?}", entry.name(), entry.settings().owner(), entry.server(),
      entry.job().target_server(), entry.standby().server(), entry.next_standby_server());
  for (const pb::ReplicaEntry& replica : entry.replicas())
    text += fmt::format(" {:?}", replica.server());
  return text;
}

std::string describe_entry(const pb::VolumeEntry& entry) {
  return fmt::format("{} {} {}", entry.id(), client::get_original_generation(entry),
                     describe_access(entry));
}

pb::Freshness identify_database(const Database& database) {
  pb::Freshness identity;
  identity.set_database_id(database.counters.database_id());
  identity.set_cell_incarnation(database.counters.cell_incarnation());
  return identity;
}

}  // namespace

Result<> check_registration(const Database& database, const auth::Identity& caller,
                            pb::ServerEntry& server) {
  server.clear_enrolment_time_ns();
  if (caller.has_role(pb::ROLE_LOCATION)) return {};
  if (server.kind() != pb::SERVER_KIND_FILE)
    return make_error(ErrorCode::kAccessDenied, "{} is not a location server", caller.name);
  if (get_common_rule_version(database) < kMinRuleVersion) return {};
  const pb::ServerEntry& stored = database.get_server(caller.name);
  const int64_t time_ns = get_enrolment_time_ns(database, caller);
  if (time_ns <= stored.enrolment_time_ns() && stored.enrolment_time_ns() != 0 &&
      list_hosts(server) != list_hosts(stored)) {
    return make_error(
        ErrorCode::kAccessDenied,
        "{} is registered at {}, and another host needs a new token: run `cellfs cell "
        "init` again, or `cellfs server invite`",
        caller.name, stored.address());
  }
  server.set_enrolment_time_ns(std::max(time_ns, stored.enrolment_time_ns()));
  return {};
}

void discard_forged_entries(const Database& database,
                            const auth::RecordAuthenticator& authenticator,
                            const auth::Identity& caller, pb::ReportProgress::Request& request) {
  const bool requires_macs =
      !caller.has_role(pb::ROLE_LOCATION) && get_common_rule_version(database) >= kMinRuleVersion;
  for (pb::CopyReport& report : *request.mutable_copies()) {
    pb::VolumeEntry& entry = *report.mutable_volume();
    const std::string mac = std::exchange(*entry.mutable_mac(), {});
    if (!requires_macs || !report.is_cached_entry() || report.is_purged()) continue;
    entry.clear_pre_recovery_generation();  // The database reads only the generation.
    const pb::VolumeEntry* stored = database.volumes.find_by_id(entry.id());
    if (stored && describe_access(entry) != describe_access(*stored) &&
        !authenticator.verify_mac(identify_database(database), entry.GetTypeName(),
                                  describe_entry(entry), mac)) {
      entry.set_generation(0);  // Older than the stored entry, which is then the result.
    }
  }
}

void add_entry_mac(const Database& database, const auth::RecordAuthenticator& authenticator,
                   pb::VolumeEntry& entry) {
  entry.set_mac(authenticator.compute_mac(identify_database(database), entry.GetTypeName(),
                                          describe_entry(entry)));
}

}  // namespace cellfs::location
