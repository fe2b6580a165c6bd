#include "fileserver/standby/commit_shipper.h"

namespace cellfs::fileserver {

CommitShipper::~CommitShipper() { run_blocking(heavy_thread_.get_loop(), destroy_heavy_lanes()); }

Task<> CommitShipper::destroy_heavy_lanes() {
  heavy_lanes_.clear();
  co_return;
}

ShipmentPtr CommitShipper::create_shipment(VolumeId volume, uint64_t attachment_id,
                                           Endpoint standby) {
  auto shipment = std::make_shared<Shipment>(volume, attachment_id, std::move(standby));
  shipment->mirror = std::make_shared<volume::CommitMirror>(
      [this, weak_shipment = std::weak_ptr(shipment)] {
        if (ShipmentPtr notifier = weak_shipment.lock()) add_to_lane(std::move(notifier));
      },
      get_mirror_id(shipment->standby));
  return shipment;
}

void CommitShipper::start_shipment(ShipmentPtr shipment) {
  shipment->is_active = true;
  add_to_lane(std::move(shipment));
}

sched::MirrorId CommitShipper::get_mirror_id(const Endpoint& server) {
  const std::scoped_lock lock(mutex_);
  const auto [id, is_new] = ids_.try_emplace({server.name, server.address}, ids_.size() + 1);
  if (is_new) {
    ShippingLane::Options options{.credentials = credentials_,
                                  .server = server,
                                  .on_change = on_change_,
                                  .on_backlog = std::bind_front(&CommitShipper::add_to_lane, this)};
    light_lanes_.emplace_back(light_loop_, options);
    options.is_heavy = true;
    heavy_lanes_.emplace_back(heavy_thread_.get_loop(), options);
  }
  return id->second;
}

void CommitShipper::add_to_lane(ShipmentPtr shipment) {
  auto& lanes = shipment->mirror->is_backlog_heavy() ? heavy_lanes_ : light_lanes_;
  std::unique_lock lock(mutex_);
  ShippingLane& lane = lanes[shipment->mirror->get_id() - 1];
  lock.unlock();
  lane.add_shipment(std::move(shipment));
}

}  // namespace cellfs::fileserver
