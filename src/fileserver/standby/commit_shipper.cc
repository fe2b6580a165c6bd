#include "fileserver/standby/commit_shipper.h"

namespace cellfs::fileserver {
namespace {

thread_local EventLoop* network_loop = nullptr;

}  // namespace

CommitShipper::~CommitShipper() { run_blocking(heavy_thread_.get_loop(), destroy_heavy_lanes()); }

Task<> CommitShipper::destroy_heavy_lanes() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(lanes_,
                [&](const auto& entry) { return entry.first.second == &heavy_thread_.get_loop(); });
  co_return;
}

void CommitShipper::adopt_network_thread(EventLoop& loop) { network_loop = &loop; }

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
  get_lane(heavy_thread_.get_loop(), *shipment).open_connection();
  add_to_lane(std::move(shipment));
}

sched::MirrorId CommitShipper::get_mirror_id(const Endpoint& server) {
  const std::scoped_lock lock(mutex_);
  return ids_.try_emplace({server.name, server.address}, ids_.size() + 1).first->second;
}

ShippingLane& CommitShipper::get_lane(EventLoop& loop, const Shipment& shipment) {
  const std::pair key(shipment.mirror->get_id(), &loop);
  const std::scoped_lock lock(mutex_);
  if (const auto lane = lanes_.find(key); lane != lanes_.end()) return lane->second;
  ShippingLane::Options options{.credentials = credentials_,
                                .server = shipment.standby,
                                .is_heavy = &loop == &heavy_thread_.get_loop(),
                                .on_change = on_change_,
                                .on_backlog = std::bind_front(&CommitShipper::add_to_lane, this)};
  return lanes_.try_emplace(key, loop, std::move(options)).first->second;
}

void CommitShipper::add_to_lane(ShipmentPtr shipment) {
  if (shipment->mirror->is_backlog_heavy())
    return get_lane(heavy_thread_.get_loop(), *shipment).add_shipment(shipment);
  if (network_loop != nullptr) {
    ShippingLane& lane = get_lane(*network_loop, *shipment);
    if (lane.is_connected()) return lane.add_shipment(std::move(shipment));
    lane.open_connection();
  }
  get_lane(light_loop_, *shipment).add_shipment(shipment);
}

}  // namespace cellfs::fileserver
