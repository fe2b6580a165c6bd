#pragma once

#include <algorithm>
#include <chrono>
#include <string>
#include <unordered_map>
#include <vector>

namespace cellfs::mount {

// The kernel's cache timeouts stop during suspend, as this clock does and cellfs::Clock does not.
using KernelClock = std::chrono::steady_clock;
using KernelTime = KernelClock::time_point;

// Until when the kernel may use each entry or missing name of one directory.
class EntryExpiries {
 public:
  // Never shortens an expiry, because the kernel may apply replies in any order.
  void extend_expiry(const std::string& name, KernelTime expiry, KernelTime now) {
    if (expiry <= now) return;
    if (expiries_.size() >= prune_threshold_) remove_expired(now);
    KernelTime& recorded_expiry = expiries_[name];
    recorded_expiry = std::max(recorded_expiry, expiry);
    latest_expiry_ = std::max(latest_expiry_, expiry);
  }

  // In the past for a name that the kernel does not cache.
  KernelTime get_expiry(const std::string& name) const {
    const auto entry = expiries_.find(name);
    return entry == expiries_.end() ? KernelTime{} : entry->second;
  }

  // The kernel starts a timeout when the caller applies the reply, so a name can outlast its
  // expiry.
  bool may_be_cached(const std::string& name, KernelTime now) const {
    const auto entry = expiries_.find(name);
    return entry != expiries_.end() && now < entry->second + kMaxStartDelay;
  }

  // A notification that was sent after `send_time` has returned.
  void record_notification(const std::string& name, KernelTime send_time) {
    if (get_expiry(name) <= send_time) expiries_.erase(name);
  }

  KernelTime get_latest_expiry() const { return latest_expiry_; }

  std::vector<std::string> list_cached_names(KernelTime now) const {
    std::vector<std::string> names;
    for (const auto& [name, expiry] : expiries_) {
      if (expiry > now) names.push_back(name);
    }
    return names;
  }

 private:
  static constexpr std::chrono::seconds kMaxStartDelay{4};
  static constexpr size_t kMinPruneThreshold = 64;

  void remove_expired(KernelTime now) {
    std::erase_if(expiries_,
                  [now](const auto& entry) { return entry.second + kMaxStartDelay <= now; });
    prune_threshold_ = std::max(kMinPruneThreshold, 2 * expiries_.size());
  }

  std::unordered_map<std::string, KernelTime> expiries_;
  KernelTime latest_expiry_;
  size_t prune_threshold_ = kMinPruneThreshold;
};

}  // namespace cellfs::mount
