// Access to the declaration of a method (proto/method.proto).
#pragma once

#include "proto/method.pb.h"

namespace cellfs::rpc {

using Message = google::protobuf::MessageLite;

template <typename Method>
const pb::MethodDeclaration& get_declaration() {
  static const pb::MethodDeclaration& declaration =
      Method::descriptor()->options().GetExtension(pb::method);
  return declaration;
}

}  // namespace cellfs::rpc
