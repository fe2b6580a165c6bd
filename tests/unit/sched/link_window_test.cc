#include "sched/link_window.h"

#include "support/testing.h"

namespace cellfs::sched {
namespace {

TEST(LinkWindowTest, IgnoresAProbeThatWasOvertaken) {
  const TimePoint now(1h);
  LinkWindow window(LinkWindow::Scope::kLink);
  window.record_confirmation(0, {now - 1ms, 1ms, 0s}, now);
  window.record_confirmation(0, {now - 1s, 1ms, 999ms}, now);
  window.record_confirmation(0, {now, 1ms, 0s}, now + 1ms);
  EXPECT_EQ(window.get_delay(), 0s);
}

TEST(LinkWindowTest, QueueOfSpeculativeCallsIsNotAllJitter) {
  LinkWindow window(LinkWindow::Scope::kLink);
  for (TimePoint now(1h); now < TimePoint(1h + 1min); now += 200ms)
    window.record_confirmation(0, {now - 200ms, 1ms, 199ms}, now);
  EXPECT_LE(window.get_jitter(), kCongestionDelay);
}

}  // namespace
}  // namespace cellfs::sched
