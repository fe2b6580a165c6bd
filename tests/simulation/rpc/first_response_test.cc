// P5 after bursts and on slow links. docs/internals/guarantees.md lists the known violations.
#include <gtest/gtest-spi.h>

#include "simulation/rpc/overload_model.h"
#include "support/testing.h"

namespace cellfs::rpc {
namespace {

constexpr LinkModel kGigabit{.bytes_per_second = 125e6};
constexpr ClientGroupModel kLightUsers{.client_count = 50, .calls_per_second = 200};

// Most of its idle clients send one request within 10 ms.
ClientGroupModel make_write_burst(int client_count) {
  return {.client_count = client_count,
          .calls_per_second = 200.0 * client_count,
          .max_pending_call_count = 1,
          .request_bytes = 60'000,
          .start_time = 100ms,
          .end_time = 110ms};
}

ClientGroupModel make_readers(int client_count) {
  return {.client_count = client_count,
          .calls_per_second = 50,
          .max_pending_call_count = 8,
          .reply_bytes = kMiB};
}

Duration find_max_first_response(const LinkModel& link, std::vector<ClientGroupModel> groups,
                                 Duration duration) {
  groups.insert(groups.begin(), kLightUsers);
  const std::vector<GroupResult> results = simulate_overload(link, groups, duration);
  EXPECT_GT(results[0].calls_per_second, 0);
  return std::ranges::max(results, {}, &GroupResult::max_first_response).max_first_response;
}

void check_first_responses(const LinkModel& link, const std::vector<ClientGroupModel>& groups,
                           Duration duration) {
  EXPECT_LT(find_max_first_response(link, groups, duration), 200ms);
}

// An expected failure, which fails once P5 holds.
void check_known_violation(const LinkModel& link, const std::vector<ClientGroupModel>& groups,
                           Duration duration) {
  const Duration max_first_response = find_max_first_response(link, groups, duration);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_first_response, 200ms), "max_first_response");
}

TEST(FirstResponseTest, IdleClientsWriteAtOnce) {
  for (const int client_count : {500, 2000})
    check_first_responses(kGigabit, {make_write_burst(client_count)}, 1500ms);
}

TEST(FirstResponseTest, ReadersFillASlowLink) {
  for (const double megabits_per_second : {2, 5, 10, 20}) {
    const LinkModel link{.bytes_per_second = megabits_per_second * 125e3};
    for (const int client_count : {1, 10, 50}) {
      SCOPED_TRACE(fmt::format("{} readers at {} Mbit/s", client_count, megabits_per_second));
      ClientGroupModel readers = make_readers(client_count);
      check_first_responses(link, {readers}, 20s);
      // The expected replies of granted calls make some rounds look fast.
      readers.calls_per_second = 500;
      readers.reply_bytes = 8000;
      check_first_responses(link, {readers}, 20s);
    }
  }
}

TEST(FirstResponseKnownIssueTest, ThousandsOfIdleClientsCallAtOnce) {
  check_known_violation({.packets_per_second = 150'000},
                        {{.client_count = 9000, .calls_per_second = 110'000}}, 1s);
}

TEST(FirstResponseKnownIssueTest, WritersIgnoreCredits) {
  ClientGroupModel writers = make_write_burst(2000);
  writers.ignores_credits = true;
  check_known_violation(kGigabit, {writers}, 1500ms);
}

// The documented sizes up to which P5 holds for traffic that needs no grant.
TEST(FirstResponseTest, IdleClientsCallAtOnce) {
  const auto make_burst = [](int client_count, size_t call_count, size_t request_bytes) {
    return ClientGroupModel{.client_count = client_count,
                            .calls_per_second = 1000.0 * client_count,
                            .max_pending_call_count = call_count,
                            .request_bytes = request_bytes,
                            .end_time = 10ms};
  };
  const LinkModel packet_limited{.packets_per_second = 150'000};
  check_first_responses(packet_limited, {make_burst(6000, 1, 100)}, 1s);
  check_first_responses(packet_limited, {make_burst(1800, 8, 100)}, 1s);
  check_first_responses(kGigabit, {make_burst(9000, 8, kKiB)}, 1s);
}

TEST(ThroughputTest, ReadersUseALongLinkWithJitter) {
  for (const Duration round_trip : {20ms, 60ms}) {
    for (const Duration jitter : {5ms, 15ms, 25ms}) {
      for (const int client_count : {1, 4}) {
        const LinkModel link{.bytes_per_second = 6.25e6, .jitter = jitter};
        ClientGroupModel readers = make_readers(client_count);
        readers.round_trip = round_trip;
        EXPECT_GT(simulate_overload(link, {readers}, 20s)[0].bytes_per_second,
                  link.bytes_per_second / 2);
      }
    }
  }
}

TEST(FirstResponseTest, UploadWaitsAmongThousandsOfReaders) {
  check_first_responses(
      kGigabit,
      {{.client_count = 20, .calls_per_second = 5, .request_bytes = kMiB},
       {.client_count = 3000, .calls_per_second = 4000, .reply_bytes = 64 * kKiB}},
      5s);
}

}  // namespace
}  // namespace cellfs::rpc
