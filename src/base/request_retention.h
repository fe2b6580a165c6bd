// How long a server recognizes a duplicate of a mutation whose result the client has not confirmed.
// A client stops resending an unanswered mutation before that.
#pragma once

#include "base/clock.h"

namespace cellfs {

inline constexpr Duration kRequestRetention = 1h;
// With MutationHeader.retains_result. It covers a suspended laptop or an expired token.
inline constexpr Duration kLongRequestRetention = std::chrono::days(30);

}  // namespace cellfs
