// File operations that succeed while the process is at RLIMIT_NOFILE. That limit applies to each
// descriptor table, so they are repeated on a thread that has an empty one.
#pragma once

#include <functional>

#include "base/resource_errors.h"

namespace cellfs {

// Blocks until `work` has run on such a thread. It does not run if no thread can be started.
void run_with_empty_descriptor_table(const std::function<void()>& work);

// Calls `work` again if its Result is EMFILE. It must close the descriptors that it opens and use
// no others, so it can neither log nor post to an event loop.
template <typename Work>
auto retry_at_descriptor_limit(Work work) {
  auto result = work();
  if (!result && has_errno(result.error(), EMFILE))
    run_with_empty_descriptor_table([&] { result = work(); });
  return result;
}

// Fails with EMFILE unless `count` more descriptors can be opened now.
Result<> check_free_descriptors(int count);

}  // namespace cellfs
