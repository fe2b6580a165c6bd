#include <future>

#include "rpc/frame.h"
#include "unit/rpc/rpc_fixture.h"

namespace cellfs::rpc {
namespace {

using CallDeadlineTest = RpcTest;

TEST_F(CallDeadlineTest, LargeCallExpiresWithItsConnectionWhileTheLoopIsBlocked) {
  std::promise<void> release;
  std::atomic<const Call*> running_call = nullptr;
  server_->add_raw_handler(kCustom, [&, released = release.get_future().share()](Call call, auto) {
    running_call = &call;
    released.wait();
  });
  start_server();
  const auto channel = open_channel();
  PendingReply reply;
  wait_until([&] {
    // A loaded machine can refuse the call as busy.
    if (!reply || reply->has_value())
      reply = start_call(*channel, kCustom, std::string(2 * kMaxSmallMessageBytes, 'x'), 1h);
    return running_call != nullptr;
  });
  const auto has_expired = [&] { return running_call.load()->get_deadline() < Clock::now(); };
  EXPECT_FALSE(has_expired());
  channel->disconnect();
  EXPECT_NO_THROW(wait_until(has_expired));
  release.set_value();
}

}  // namespace
}  // namespace cellfs::rpc
