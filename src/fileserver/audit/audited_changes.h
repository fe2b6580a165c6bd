// What the mutations tell the audit log. Call these within the transaction that makes the change.
#pragma once

#include "fileserver/calls/mutations.h"

namespace cellfs::fileserver {

// A name as it was before the change.
struct AuditedName {
  InodeId directory{};
  std::string_view text;
  const std::optional<pb::Attributes>& child;
};

Result<> audit_removal(MutationContext& context, const AuditedName& name, bool is_replaced);
Result<> audit_rename(MutationContext& context, const AuditedName& source,
                      const AuditedName& target, bool is_exchange);
Result<> audit_acl_change(MutationContext& context, const pb::SetAcl::Request& request);

}  // namespace cellfs::fileserver
