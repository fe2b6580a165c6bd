#include "client/waiter.h"

namespace cellfs::client {
namespace {

// Takes the list by value, because a resumed coroutine may destroy its owner.
void wake_all(std::vector<std::weak_ptr<Waiter>> waiters) {
  for (const auto& weak_waiter : waiters) {
    if (const auto waiter = weak_waiter.lock()) waiter->wake();
  }
}

void add_waiter(std::vector<std::weak_ptr<Waiter>>& waiters, std::weak_ptr<Waiter> waiter) {
  if (waiters.size() == waiters.capacity()) {
    std::erase_if(waiters, [](const auto& old_waiter) { return old_waiter.expired(); });
  }
  waiters.push_back(std::move(waiter));
}

}  // namespace

void Cancellation::cancel() {
  is_cancelled_ = true;
  wake_all(std::exchange(waiters_, {}));
}

Waiter::Awaitable Waiter::wait_until(TimePoint time) {
  if (Cancellation* cancellation = std::exchange(cancellation_, nullptr)) {
    add_waiter(cancellation->waiters_, weak_from_this());
  }
  if (time != TimePoint::max()) timer_.start_at(time, [this] { wake(); });
  return {{}, *this};
}

void Waiter::wake() {
  timer_.cancel();
  if (const auto handle = std::exchange(handle_, {})) handle.resume();
}

Task<> sleep_until(EventLoop& loop, TimePoint time, Cancellation* cancellation) {
  if (is_cancelled({.cancellation = cancellation})) co_return;
  const auto waiter = std::make_shared<Waiter>(loop, cancellation);
  co_await waiter->wait_until(time);
}

void SharedResult::set_result(Result<> result) const {
  state_->result = std::move(result);
  wake_all(std::exchange(state_->waiters, {}));
}

Task<Result<>> SharedResult::wait_for_state(std::shared_ptr<State> state, EventLoop& loop,
                                            CallOptions options) {
  if (!state->result && !is_cancelled(options)) {
    const auto waiter = std::make_shared<Waiter>(loop, options.cancellation);
    add_waiter(state->waiters, waiter);
    const bool has_deadline = options.deadline != TimePoint{};
    co_await waiter->wait_until(has_deadline ? options.deadline : TimePoint::max());
  }
  if (state->result) co_return *state->result;
  if (is_cancelled(options)) co_return make_error(ErrorCode::kCancelled, "interrupted");
  co_return make_error(ErrorCode::kTimeout, "no server answered before the deadline");
}

}  // namespace cellfs::client
