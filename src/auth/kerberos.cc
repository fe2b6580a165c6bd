#include "auth/kerberos.h"

#include <gssapi/gssapi_ext.h>
#include <gssapi/gssapi_krb5.h>

#include <vector>

#include "base/random.h"

namespace cellfs::auth {
namespace {

// Owns a value that a GSSAPI call fills in.
template <typename T, auto release>
struct Owned {
  Owned() = default;
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() {
    OM_uint32 minor = 0;
    release(&minor, &value);
  }

  T value{};
};

void delete_context(OM_uint32* minor, gss_ctx_id_t* context) {
  gss_delete_sec_context(minor, context, GSS_C_NO_BUFFER);
}

using Buffer = Owned<gss_buffer_desc, gss_release_buffer>;
using Name = Owned<gss_name_t, gss_release_name>;
using Credential = Owned<gss_cred_id_t, gss_release_cred>;
using Context = Owned<gss_ctx_id_t, delete_context>;

gss_buffer_desc make_buffer(std::string_view text) {
  return {text.size(), const_cast<char*>(text.data())};
}

std::string copy_text(const Buffer& buffer) {
  return std::string(std::string_view(static_cast<char*>(buffer.value.value), buffer.value.length));
}

template <typename... Arguments>
Result<> call_gssapi(auto function, Arguments... arguments) {
  OM_uint32 minor = 0;
  const OM_uint32 major = function(&minor, arguments...);
  if (major == GSS_S_COMPLETE) return {};
  const bool is_specific = GSS_ROUTINE_ERROR(major) == GSS_S_FAILURE || major == GSS_S_NO_CRED;
  OM_uint32 message_index = 0;
  Buffer text;
  gss_display_status(&minor, is_specific ? minor : major,
                     is_specific ? GSS_C_MECH_CODE : GSS_C_GSS_CODE, GSS_C_NO_OID, &message_index,
                     &text.value);
  return make_error(ErrorCode::kUnauthenticated, "Kerberos: {}", copy_text(text));
}

Result<> import_name(const std::string& principal, Name& name) {
  gss_buffer_desc buffer = make_buffer(principal);
  return call_gssapi(gss_import_name, &buffer, GSS_KRB5_NT_PRINCIPAL_NAME, &name.value);
}

Result<KerberosName> export_name(const Name& name) {
  Buffer buffer;
  TRY(call_gssapi(gss_display_name, name.value, &buffer.value, nullptr));
  const std::string text = copy_text(buffer);
  const size_t separator = text.rfind('@');
  if (separator == std::string::npos || text.contains('\\')) {
    return make_error(ErrorCode::kUnauthenticated, "unsupported Kerberos principal {}", text);
  }
  return KerberosName{text.substr(0, separator), text.substr(separator + 1)};
}

Result<> acquire_credential(const Name& name, gss_cred_usage_t usage,
                            std::vector<gss_key_value_element_desc> sources,
                            Credential& credential) {
  const gss_key_value_set_desc store{static_cast<OM_uint32>(sources.size()), sources.data()};
  return call_gssapi(gss_acquire_cred_from, name.value, GSS_C_INDEFINITE, gss_mech_set_krb5, usage,
                     sources.empty() ? nullptr : &store, &credential.value, nullptr, nullptr);
}

std::string format_binding(std::string_view channel_binding) {
  return fmt::format("tls-exporter:{}", channel_binding);  // RFC 5056, section 2.1
}

}  // namespace

Result<std::string> start_kerberos_context(const KerberosClient& client,
                                           const std::string& service_principal,
                                           std::string_view channel_binding) {
  Name client_name;
  Name service_name;
  if (!client.principal.empty()) TRY(import_name(client.principal, client_name));
  TRY(import_name(service_principal, service_name));
  // Tickets from a keytab stay out of the user's own cache.
  const std::string cache = fmt::format("MEMORY:{}", generate_random_id());
  std::vector<gss_key_value_element_desc> sources;
  if (!client.keytab_file.empty()) {
    sources = {{"client_keytab", client.keytab_file.c_str()}, {"ccache", cache.c_str()}};
  }
  Credential credential;
  TRY(acquire_credential(client_name, GSS_C_INITIATE, sources, credential));

  const std::string binding = format_binding(channel_binding);
  gss_channel_bindings_struct bindings{.application_data = make_buffer(binding)};
  Context context;
  Buffer message;
  TRY(call_gssapi(gss_init_sec_context, credential.value, &context.value, service_name.value,
                  gss_mech_krb5, 0, 0, &bindings, GSS_C_NO_BUFFER, nullptr, &message.value, nullptr,
                  nullptr));
  return copy_text(message);
}

Result<KerberosContext> accept_kerberos_context(const Path& keytab_file, std::string_view message,
                                                std::string_view channel_binding) {
  Credential credential;
  TRY(acquire_credential({}, GSS_C_ACCEPT, {{"keytab", keytab_file.c_str()}, {"rcache", "none:"}},
                         credential));
  const std::string binding = format_binding(channel_binding);
  gss_channel_bindings_struct bindings{.application_data = make_buffer(binding)};
  gss_buffer_desc input = make_buffer(message);
  Context context;
  Buffer output;
  OM_uint32 flags = 0;
  TRY(call_gssapi(gss_accept_sec_context, &context.value, credential.value, &input, &bindings,
                  nullptr, nullptr, &output.value, &flags, nullptr, nullptr));
  // GSSAPI accepts a client that sends no binding, and reports that only in this flag.
  if ((flags & GSS_C_CHANNEL_BOUND_FLAG) == 0) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the Kerberos context is not bound to the connection");
  }
  Name client_name;
  Name service_name;
  TRY(call_gssapi(gss_inquire_context, context.value, &client_name.value, &service_name.value,
                  nullptr, nullptr, nullptr, nullptr, nullptr));
  KerberosContext names;
  TRY_ASSIGN(names.client, export_name(client_name));
  TRY_ASSIGN(names.service, export_name(service_name));
  // MIT's acceptor never sets GSS_C_ANON_FLAG.
  if (names.client.name == KRB5_WELLKNOWN_NAMESTR "/" KRB5_ANONYMOUS_PRINCSTR)
    return make_error(ErrorCode::kUnauthenticated, "the Kerberos ticket is anonymous");
  return names;
}

}  // namespace cellfs::auth
