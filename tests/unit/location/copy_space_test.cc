#include "location/database/placement.h"
#include "support/testing.h"

namespace cellfs::location {
namespace {

bool can_store_gigabytes(uint64_t used_percent, double copy_size) {
  pb::ServerEntry server;
  pb::StoreEntry& store = *server.add_stores();
  store.set_capacity_bytes(1'000'000'000'000);
  store.set_used_bytes(store.capacity_bytes() / 100 * used_percent);
  return can_store_copy(server, static_cast<uint64_t>(copy_size * 1e9));
}

TEST(CopySpaceTest, NearlyFullServerTakesOnlySmallCopies) {
  EXPECT_TRUE(can_store_gigabytes(50, 300));
  EXPECT_FALSE(can_store_gigabytes(50, 450));
  EXPECT_TRUE(can_store_gigabytes(95, 0.1));
  EXPECT_FALSE(can_store_gigabytes(95, 10));
  EXPECT_FALSE(can_store_gigabytes(98, 0.1));
}

}  // namespace
}  // namespace cellfs::location
