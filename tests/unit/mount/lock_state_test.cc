#include "mount/lock_state.h"

#include <array>
#include <random>

#include "support/testing.h"

namespace cellfs::mount {
namespace {

// The mode and the handle of each byte. The last one stands for all later bytes.
using ByteModel = std::array<std::pair<pb::LockMode, uint64_t>, 16>;

void apply_to_model(ByteModel& model, const LockChange& change) {
  const pb::FileLock& lock = change.lock;
  const uint64_t end = lock.length() == 0 ? model.size() : lock.offset() + lock.length();
  for (uint64_t offset = lock.offset(); offset < end; ++offset) {
    model.at(offset) = {lock.mode(), lock.mode() == pb::LOCK_MODE_UNLOCKED ? 0 : change.handle_id};
  }
}

TEST(HeldLocksTest, UndoAndHandleUnlocksAgreeWithAByteModel) {
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  HeldLocks held;
  ByteModel model{};
  const auto apply_changes = [&](const std::vector<LockChange>& changes) {
    for (const LockChange& change : changes) {
      held.apply_change(change);
      apply_to_model(model, change);
    }
  };
  for (int step = 0; step < 20'000; ++step) {
    LockChange change{make_lock(pb::LOCK_KIND_RANGE, static_cast<pb::LockMode>(random() % 3), 7),
                      1 + random() % 3};
    change.lock.set_offset(random() % 10);
    change.lock.set_length(random() % 6);
    ByteModel expected = model;
    const std::vector<LockChange> undo = held.apply_change(change);
    apply_to_model(model, change);
    if (step % 3 == 0) {
      apply_changes(undo);
      ASSERT_EQ(model, expected) << "step " << step;
    } else if (step % 5 == 0) {
      expected = model;
      for (auto& byte : expected) {
        if (byte.second == change.handle_id) byte = {};
      }
      apply_changes(held.list_unlocks(change.handle_id));
      ASSERT_EQ(model, expected) << "step " << step;
    }
    ASSERT_EQ(held.is_empty(), model == ByteModel{});
  }
}

}  // namespace
}  // namespace cellfs::mount
