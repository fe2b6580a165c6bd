// A primary's links to the servers of its standbys. Used only on the manager's loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "fileserver/standby/standby_link.h"

namespace cellfs::fileserver {

class LinkPool {
 public:
  LinkPool(Context& context, std::function<void(VolumeId)> on_volume_change)
      : context_(context), on_volume_change_(std::move(on_volume_change)) {}

  // Opens one if the last has been revoked. A link renews its lease while it has an owner.
  std::shared_ptr<StandbyLink> get_link(const std::string& server);
  std::shared_ptr<StandbyLink> find_link(const std::string& server) const;  // The last, or null.
  std::vector<std::shared_ptr<StandbyLink>> list_links();  // With the revoked ones.

 private:
  void update_renewal_deadline();

  Context& context_;
  const std::function<void(VolumeId)> on_volume_change_;
  std::map<std::string, std::weak_ptr<StandbyLink>> current_links_;
  std::vector<std::weak_ptr<StandbyLink>> links_;
};

}  // namespace cellfs::fileserver
