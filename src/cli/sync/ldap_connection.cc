#include "cli/sync/ldap_connection.h"

#include <fmt/format.h>
#include <ldap.h>
#include <sys/socket.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "base/periodic_thread.h"

namespace cellfs::cli {
namespace {

constexpr int kPageSize = 500;  // OpenLDAP's default limit. Active Directory's is 1,000.
constexpr size_t kMaxValueCount = 1'000'000;

template <typename T, auto kFree>
using Owned = std::unique_ptr<T, decltype([](T* pointer) { kFree(pointer); })>;
using OwnedText = Owned<char, ldap_memfree>;

LdapEntry read_entry(LDAP* handle, LDAPMessage* message) {
  const OwnedText dn(ldap_get_dn(handle, message));
  LdapEntry entry{.dn = dn ? dn.get() : ""};
  BerElement* position = nullptr;
  for (OwnedText name(ldap_first_attribute(handle, message, &position)); name;
       name.reset(ldap_next_attribute(handle, message, position))) {
    const Owned<berval*, ldap_value_free_len> values(
        ldap_get_values_len(handle, message, name.get()));
    auto& texts = entry.values_by_attribute[boost::to_lower_copy(std::string(name.get()))];
    for (berval* const* value = values.get(); value != nullptr && *value != nullptr; ++value)
      texts.emplace_back((*value)->bv_val, (*value)->bv_len);
  }
  ber_free(position, 0);
  return entry;
}

Result<std::string> load_password(const LdapConfig& config) {
  if (config.password_file.empty()) return "";
  TRY_ASSIGN(std::string password, read_text_file(config.password_file));
  boost::trim_right_if(password, boost::is_any_of("\r\n"));
  // A server can take an empty password for an anonymous bind.
  if (!password.empty()) return password;
  return make_error(ErrorCode::kInvalidArgument, "{} is empty", config.password_file.string());
}

// libldap applies no timeout to a TLS handshake, so this shuts a new connection down after
// `timeout`.
class ConnectionWatchdog {
 public:
  ConnectionWatchdog(LDAP* handle, Duration timeout) : handle_(handle), timeout_(timeout) {
    ldap_set_option(handle_, LDAP_OPT_CONNECT_CB, &callbacks_);
  }
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  // Reading the option removes the callbacks.
  ~ConnectionWatchdog() { ldap_get_option(handle_, LDAP_OPT_CONNECT_CB, &callbacks_); }

  bool has_expired() const { return has_expired_; }

 private:
  static int handle_connection(LDAP* /*handle*/, Sockbuf* buffer, LDAPURLDesc* /*url*/,
                               sockaddr* /*address*/, ldap_conncb* callbacks) {
    auto& self = *static_cast<ConnectionWatchdog*>(callbacks->lc_arg);
    int descriptor = -1;
    ber_sockbuf_ctrl(buffer, LBER_SB_OPT_GET_FD, &descriptor);
    self.thread_ =
        std::jthread([&self, socket = FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0))](
                         const std::stop_token& stop_token) {
          if (!sleep_unless_stopped(stop_token, self.timeout_)) return;
          self.has_expired_ = true;
          shutdown(socket.get(), SHUT_RDWR);
        });
    return 0;
  }

  LDAP* handle_;
  Duration timeout_;
  ldap_conncb callbacks_{handle_connection, [](LDAP*, Sockbuf*, ldap_conncb*) {}, this};
  std::atomic<bool> has_expired_ = false;
  std::jthread thread_;
};

}  // namespace

const std::vector<std::string>& LdapEntry::get_values(std::string_view attribute) const {
  static const std::vector<std::string> kNoValues;
  const auto found = values_by_attribute.find(boost::to_lower_copy(std::string(attribute)));
  return found == values_by_attribute.end() ? kNoValues : found->second;
}

std::string normalize_dn(const std::string& dn) {
  char* text = nullptr;
  ldap_dn_normalize(dn.c_str(), LDAP_DN_FORMAT_LDAP, &text, LDAP_DN_FORMAT_LDAPV3);
  const OwnedText normalized(text);
  return boost::to_lower_copy(normalized ? std::string(normalized.get()) : dn);
}

LdapConnection::LdapConnection(ldap* handle, std::string url)
    : handle_(handle, [](LDAP* pointer) { ldap_unbind_ext(pointer, nullptr, nullptr); }),
      url_(std::move(url)) {}

Result<LdapConnection> LdapConnection::open(const LdapConfig& config) {
  TRY_ASSIGN(const std::string password, load_password(config));
  TRY(File::open(config.certificate_authority_file, O_RDONLY));
  std::vector<std::string> errors;
  for (const std::string& url : config.urls) {
    LDAP* handle = nullptr;
    if (ldap_initialize(&handle, url.c_str()) != LDAP_SUCCESS)
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not a valid LDAP URL", url);
    LdapConnection connection(handle, url);
    if (const Result<> bound = connection.bind(config, password); !bound) {
      errors.push_back(bound.error().message);
      continue;
    }
    connection.identify_server();
    return connection;
  }
  return make_error(ErrorCode::kUnavailable, "{}", fmt::join(errors, "; "));
}

Result<> LdapConnection::bind(const LdapConfig& config, std::string password) const {
  const int version = LDAP_VERSION3;
  const int zero = 0;
  const int demands_certificate = LDAP_OPT_X_TLS_DEMAND;
  const timeval timeout{.tv_sec = config.timeout / 1s};
  // These override ldap.conf and the environment. The last one applies those for TLS.
  const std::pair<int, const void*> options[] = {
      {LDAP_OPT_PROTOCOL_VERSION, &version},
      {LDAP_OPT_REFERRALS, LDAP_OPT_OFF},
      {LDAP_OPT_SIZELIMIT, &zero},
      {LDAP_OPT_NETWORK_TIMEOUT, &timeout},
      {LDAP_OPT_TIMEOUT, &timeout},
      {LDAP_OPT_X_TLS_CACERTFILE, config.certificate_authority_file.c_str()},
      {LDAP_OPT_X_TLS_REQUIRE_CERT, &demands_certificate},
      {LDAP_OPT_X_TLS_NEWCTX, &zero}};
  for (const auto& [option, value] : options) {
    if (ldap_set_option(handle_.get(), option, value) != LDAP_OPT_SUCCESS) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot set up TLS with the certificates in {}",
                        config.certificate_authority_file.string());
    }
  }
  const ConnectionWatchdog watchdog(handle_.get(), config.timeout);
  int status = boost::istarts_with(url_, "ldaps:")
                   ? LDAP_SUCCESS
                   : ldap_start_tls_s(handle_.get(), nullptr, nullptr);
  if (status == LDAP_SUCCESS) {
    berval credentials{password.size(), password.data()};
    status = ldap_sasl_bind_s(handle_.get(), config.bind_dn.c_str(), LDAP_SASL_SIMPLE, &credentials,
                              nullptr, nullptr, nullptr);
    // A negative status comes from the library, not from the server.
    if (status > 0) return check_status(status, fmt::format("bind as '{}'", config.bind_dn));
  }
  if (watchdog.has_expired() || status == LDAP_TIMEOUT)
    return make_error(ErrorCode::kTimeout, "{}: no reply within {} s", url_, config.timeout / 1s);
  return check_status(
      status,
      fmt::format(
          "connect with TLS to a server whose certificate has this host name and is signed by {}",
          config.certificate_authority_file.string()));
}

void LdapConnection::identify_server() {
  constexpr char kActiveDirectoryCapability[] = "1.2.840.113556.1.4.800";
  std::string no_cookie;
  const auto roots =
      search_page("", LDAP_SCOPE_BASE, "(objectClass=*)", {"supportedCapabilities"}, no_cookie);
  // Other servers may deny access to their root entry.
  is_active_directory_ = roots && !roots->empty() &&
                         std::ranges::count(roots->front().get_values("supportedCapabilities"),
                                            kActiveDirectoryCapability) > 0;
}

Result<> LdapConnection::check_status(int status, std::string_view action) const {
  if (status == LDAP_SUCCESS) return {};
  char* text = nullptr;
  ldap_get_option(handle_.get(), LDAP_OPT_DIAGNOSTIC_MESSAGE, static_cast<void*>(&text));
  const OwnedText diagnostic(text);
  return make_error(ErrorCode::kUnavailable, "{}: cannot {}: {}{}", url_, action,
                    ldap_err2string(status),
                    diagnostic && *diagnostic != '\0' ? fmt::format(" ({})", text) : "");
}

Result<std::vector<LdapEntry>> LdapConnection::search_page(const std::string& base, int scope,
                                                           const std::string& filter,
                                                           std::vector<std::string> attributes,
                                                           std::string& cookie) const {
  LDAP* const handle = handle_.get();
  const std::string action = fmt::format("read all of {} below '{}'", filter, base);
  berval sent_cookie{cookie.size(), cookie.data()};
  LDAPControl* page_control = nullptr;
  TRY(check_status(ldap_create_page_control(handle, kPageSize, &sent_cookie, 0, &page_control),
                   action));
  const Owned<LDAPControl, ldap_control_free> owned_control(page_control);
  // Without it, Active Directory refers each search of a domain to its DNS partitions.
  std::string domain_scope_oid = LDAP_CONTROL_X_DOMAIN_SCOPE;
  LDAPControl domain_scope{.ldctl_oid = domain_scope_oid.data()};
  std::vector<LDAPControl*> controls;
  if (scope != LDAP_SCOPE_BASE) controls.push_back(page_control);  // It would reset the cookie.
  if (is_active_directory_) controls.push_back(&domain_scope);
  controls.push_back(nullptr);
  std::vector<char*> names(attributes.size() + 1);
  std::ranges::transform(attributes, names.begin(), [](std::string& name) { return name.data(); });

  LDAPMessage* message = nullptr;
  const int status = ldap_search_ext_s(handle, base.c_str(), scope, filter.c_str(), names.data(), 0,
                                       controls.data(), nullptr, nullptr, LDAP_NO_LIMIT, &message);
  const Owned<LDAPMessage, ldap_msgfree> owned_message(message);
  TRY(check_status(status, action));
  if (ldap_count_references(handle, message) > 0) {
    return make_error(ErrorCode::kUnavailable, "{}: cannot {}: another server has a part of it",
                      url_, action);
  }
  LDAPControl** reply_controls = nullptr;
  TRY(check_status(
      ldap_parse_result(handle, message, nullptr, nullptr, nullptr, nullptr, &reply_controls, 0),
      action));
  const Owned<LDAPControl*, ldap_controls_free> owned_controls(reply_controls);
  cookie.clear();
  if (LDAPControl* control =
          ldap_control_find(LDAP_CONTROL_PAGEDRESULTS, reply_controls, nullptr)) {
    ber_int_t estimated_count = 0;
    berval next_cookie{};
    TRY(check_status(
        ldap_parse_pageresponse_control(handle, control, &estimated_count, &next_cookie), action));
    const OwnedText owned_cookie(next_cookie.bv_val);
    cookie = std::string_view(next_cookie.bv_val, next_cookie.bv_len);
  }
  std::vector<LdapEntry> entries;
  for (LDAPMessage* entry = ldap_first_entry(handle, message); entry != nullptr;
       entry = ldap_next_entry(handle, entry)) {
    entries.push_back(read_entry(handle, entry));
  }
  return entries;
}

// Active Directory returns a long attribute as "member;range=0-1499", and its end as "...-*".
Result<> LdapConnection::complete_ranges(LdapEntry& entry,
                                         const std::vector<std::string>& attributes) const {
  for (const std::string& requested : attributes) {
    const std::string attribute = boost::to_lower_copy(requested);
    const auto find_range = [&](const LdapEntry& part, const std::string& start) {
      const std::string prefix = attribute + ";range=" + start;
      const auto found = part.values_by_attribute.lower_bound(prefix);
      return found != part.values_by_attribute.end() && found->first.starts_with(prefix) ? &*found
                                                                                         : nullptr;
    };
    if (find_range(entry, "") == nullptr) continue;
    std::vector<std::string> values;
    for (std::vector parts = {entry};;) {
      const auto* range =
          parts.empty() ? nullptr : find_range(parts.front(), fmt::format("{}-", values.size()));
      const bool is_last = range != nullptr && range->first.ends_with('*');
      if (!is_last && (!range || range->second.empty() || values.size() > kMaxValueCount)) {
        return make_error(ErrorCode::kUnavailable,
                          "{}: cannot read more than {} values of {} in '{}'", url_, values.size(),
                          attribute, entry.dn);
      }
      values.insert(values.end(), range->second.begin(), range->second.end());
      if (is_last) break;
      std::string no_cookie;
      TRY_ASSIGN(parts,
                 search_page(entry.dn, LDAP_SCOPE_BASE, "(objectClass=*)",
                             {fmt::format("{};range={}-*", attribute, values.size())}, no_cookie));
    }
    entry.values_by_attribute[attribute] = std::move(values);
  }
  return {};
}

Result<> LdapConnection::search_tree(const std::string& base, const std::string& filter,
                                     const std::vector<std::string>& attributes,
                                     const std::function<Result<>(LdapEntry)>& visit) const {
  std::string cookie;
  do {
    TRY_ASSIGN(auto entries, search_page(base, LDAP_SCOPE_SUBTREE, filter, attributes, cookie));
    for (LdapEntry& entry : entries) {
      TRY(complete_ranges(entry, attributes));
      TRY(visit(std::move(entry)));
    }
  } while (!cookie.empty());
  return {};
}

}  // namespace cellfs::cli
