#pragma once

#include <rocksdb/env.h>

namespace cellfs::store {

// An environment that repeats a failed read of a table for 255 ms. Whatever decides that a block is
// lost must read through it, because a loose cable or a path failover also gives EIO. Thread-safe.
rocksdb::Env* get_retrying_environment();

}  // namespace cellfs::store
