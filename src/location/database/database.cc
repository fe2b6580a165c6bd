#include "location/database/database.h"

#include "location/database/operations.h"
#include "rpc/method.h"

namespace cellfs::location {
namespace {

constexpr int32_t kFirstAutomaticPrincipalId = 1000;
constexpr size_t kMaxPurgeCount = 1000;

constexpr std::pair<PrincipalId, const char*> kSystemPrincipals[] = {
    {auth::kAnyUserGroup, "system:anyuser"},
    {auth::kAuthenticatedUsersGroup, "system:authuser"},
    {auth::kAdministratorsGroup, "system:administrators"},
    {auth::kOperatorsGroup, "system:operators"},
    {auth::kBackupGroup, "system:backup"},
    {auth::kServerUser, "system:server"},
    {auth::kAnonymousUser, "anonymous"},
    {auth::kInitialAdministrator, "admin"},
};

struct Handler {
  std::string method_name;
  Result<std::string> (*execute)(const Transaction&);
  bool is_audited;
  bool is_batch;  // It succeeds even if every item fails.
};

template <typename Method>
Result<std::string> execute_serialized(const Transaction& transaction) {
  typename Method::Request request;
  if (!request.ParseFromString(transaction.command.request())) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {}", request.GetTypeName());
  }
  TRY_ASSIGN(const auto reply, execute(transaction, request));
  return reply.SerializeAsString();
}

const std::map<uint32_t, Handler>& get_handlers() {
  static const auto kHandlers = [] {
    std::map<uint32_t, Handler> handlers;
    const auto add_handler = [&]<typename Method> {
      const bool is_routine = std::is_same_v<Method, pb::ReportProgress> ||
                              std::is_same_v<Method, pb::RegisterServer> ||
                              std::is_same_v<Method, pb::RecoverPrincipals>;
      const bool is_batch = requires(Method::Reply reply) { reply.results(); };
      handlers[rpc::get_declaration<Method>().id()] = {
          Method::descriptor()->name(), execute_serialized<Method>, !is_routine, is_batch};
    };
    WriteMethods::visit_each(add_handler);
    SigningWriteMethods::visit_each(add_handler);
    InternalWriteMethods::visit_each(add_handler);
    return handlers;
  }();
  return kHandlers;
}

void advance_time(const Transaction& transaction) {
  Database& database = transaction.database;
  pb::DatabaseCounters& counters = database.counters;
  counters.set_elapsed_ns(counters.elapsed_ns() + transaction.command.elapsed_ns());
  counters.set_last_time_ns(transaction.command.time_ns());
  database.requests.drop_expired(counters.elapsed_ns());
}

void start_due_purges(const Transaction& transaction) {
  const Database& database = transaction.database;
  for (size_t count = 0; count < kMaxPurgeCount; ++count) {
    const pb::VolumeEntry* entry = database.volumes.find_purgeable(database.counters.elapsed_ns());
    if (!entry) break;
    start_removal(transaction, *entry, /*is_automatic=*/transaction.has_rule_version(4));
  }
}

void execute_once(const Transaction& transaction, const Handler& handler) {
  const auto& [database, command] = transaction;
  if (database.requests.find(command.user(), command.request_id()) ||
      database.requests.is_obsolete(command.user(), command.request_id())) {
    return;
  }
  pb::RequestRecord record;
  record.set_user(command.user());
  *record.mutable_id() = command.request_id();
  record.set_elapsed_ns(database.counters.elapsed_ns());
  const uint64_t previous_generation = database.counters.generation();
  if (Result<std::string> reply = handler.execute(transaction)) {
    record.set_reply(*std::move(reply));
  } else {
    *record.mutable_error() = to_proto(reply.error());
  }
  const bool had_effect = handler.is_batch ? database.counters.generation() != previous_generation
                                           : !record.has_error();
  // One failure causes thousands of proposals, which would displace the administrators' records.
  const bool is_proposal =
      command.method_id() == rpc::get_declaration<pb::ProposeStandbyChanges>().id();
  if (handler.is_audited && had_effect && !(is_proposal && transaction.has_planner())) {
    pb::AuditRecord audit_record;
    audit_record.set_sequence(database.audit_log.get_last_sequence() + 1);
    audit_record.set_method(handler.method_name);
    *audit_record.mutable_command() = command;
    database.audit_log.add(std::move(audit_record));
  }
  database.requests.add(std::move(record));
}

}  // namespace

Database create_database(const pb::RaftConfiguration& members) {
  Database database;
  database.applied.mutable_position()->set_term(1);
  database.applied.mutable_position()->set_index(1);
  *database.applied.mutable_configuration() = members;
  database.counters.set_cell_incarnation(1);
  database.counters.set_last_user_id(kFirstAutomaticPrincipalId - 1);
  database.counters.set_last_group_id(1 - kFirstAutomaticPrincipalId);
  for (const auto& [id, name] : kSystemPrincipals) {
    pb::Principal principal;
    principal.set_id(std::to_underlying(id));
    principal.set_name(name);
    if (principal.id() < 0) principal.set_owner(std::to_underlying(auth::kAdministratorsGroup));
    if (id == auth::kInitialAdministrator) {
      principal.add_groups(std::to_underlying(auth::kAdministratorsGroup));
    }
    store_principal(database, std::move(principal));
  }
  return database;
}

uint32_t get_common_rule_version(const Database& database) {
  uint32_t version = kRuleVersion;
  for (const auto& [name, server] : database.servers) {
    if (server.kind() == pb::SERVER_KIND_LOCATION)
      version = std::min(version, server.rule_version());
  }
  return version;
}

uint32_t choose_rule_version(const Database& database) {
  return std::max(get_common_rule_version(database), kMinMemberRuleVersion);
}

Result<> apply_entry(Database& database, const pb::LogEntry& entry) {
  pb::LogPosition& position = *database.applied.mutable_position();
  pb::Command command;
  if (!command.ParseFromString(entry.command()) ||
      (command.method_id() != 0 && !get_handlers().contains(command.method_id()))) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "log entry {} has the unknown method {}: upgrade this member",
                      position.index() + 1, command.method_id());
  }
  if (command.rule_version() > kRuleVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "log entry {} has rule version {}, and this program {}: upgrade this member",
                      position.index() + 1, command.rule_version(), kRuleVersion);
  }
  position.set_term(entry.term());
  position.set_index(position.index() + 1);
  if (entry.has_configuration()) {
    *database.applied.mutable_configuration() = entry.configuration();
    database.counters.set_servers_generation(database.allocate_generation());
  }
  if (database.counters.database_id() == 0)
    database.counters.set_database_id(command.new_database_id());
  const Transaction transaction{database, command};
  const bool has_time = command.time_ns() != 0;
  // The command may reveal that the database has lost changes, such as an undelete.
  const bool purges_last = transaction.has_rule_version(5);
  if (has_time) advance_time(transaction);
  if (has_time && !purges_last) start_due_purges(transaction);
  if (command.method_id() != 0) execute_once(transaction, get_handlers().at(command.method_id()));
  if (has_time && purges_last) start_due_purges(transaction);
  return {};
}

}  // namespace cellfs::location
