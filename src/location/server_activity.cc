#include "location/server_activity.h"

#include <algorithm>

namespace cellfs::location {
namespace {

constexpr Duration kMaxPollInterval = 1500ms;
constexpr Duration kSilenceTimeout = 2500ms;

}  // namespace

void ServerActivity::record_poll(const std::string& server, TimePoint now) {
  const std::lock_guard lock(mutex_);
  times_by_server_[server].poll = now;
}

void ServerActivity::record_report(const std::string& server, TimePoint now) {
  const std::lock_guard lock(mutex_);
  times_by_server_[server].report = now;
}

std::vector<std::string> ServerActivity::list_polling(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> servers;
  for (const auto& [server, times] : times_by_server_) {
    if (now < times.poll + kMaxPollInterval) servers.push_back(server);
  }
  return servers;
}

bool ServerActivity::is_unresponsive(const std::string& server, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const Times& times = times_by_server_.try_emplace(server, Times{.report = now}).first->second;
  return pauses_.subtract_pauses(now, kSilenceTimeout) >
         std::max(times.poll, times.report) + kSilenceTimeout;
}

}  // namespace cellfs::location
