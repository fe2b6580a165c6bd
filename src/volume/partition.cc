#include "volume/partition.h"

#include "volume/catalog.h"
#include "volume/reclaim/reclaimer.h"

namespace cellfs::volume {

struct Partition::Implementation {
  Implementation(const PartitionOptions& options, std::unique_ptr<store::Store> store)
      : context(options, std::move(store)) {}

  PartitionContext context;
  Catalog catalog{context};
  Reclaimer reclaimer{context, catalog};
};

Result<std::unique_ptr<Partition>> Partition::open(const PartitionOptions& options,
                                                   DescriptorPredicate requires_mirror) {
  TRY_ASSIGN(auto store, store::Store::open(options));
  auto implementation = std::make_unique<Implementation>(options, std::move(store));
  TRY(implementation->catalog.load());
  implementation->reclaimer.start(std::move(requires_mirror));
  return std::unique_ptr<Partition>(new Partition(std::move(implementation)));
}

Partition::Partition(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

Partition::~Partition() = default;

std::vector<VolumePtr> Partition::list_volumes() const {
  std::vector<VolumePtr> volumes = implementation_->catalog.list_volumes();
  std::erase_if(volumes,
                [](const VolumePtr& volume) { return volume->get_state().is_removed.load(); });
  return volumes;
}

VolumePtr Partition::create_volume(const pb::VolumeDescriptor& descriptor) {
  return implementation_->catalog.create_volume(descriptor);
}

StoreIdentity Partition::get_identity() const {
  return implementation_->context.store->get_identity();
}

Result<> Partition::raise_incarnation(uint64_t incarnation) {
  return implementation_->context.store->raise_incarnation(incarnation);
}

uint64_t Partition::get_durable_position() const {
  return implementation_->context.store->get_durable_position();
}

Result<> Partition::check_health() const { return implementation_->context.store->check_health(); }

bool Partition::is_detached() const { return implementation_->context.store->is_detached(); }

store::DiskQueue& Partition::get_disk_queue() {
  return implementation_->context.store->get_disk_queue();
}

Duration Partition::get_write_wait() const {
  return implementation_->context.store->get_write_wait();
}

SpaceUsage Partition::get_space_usage() const {
  return implementation_->context.store->get_space_usage();
}

void Partition::set_cache_bytes(size_t cache_bytes) {
  const PartitionOptions options{.cache_bytes = cache_bytes};
  implementation_->context.node_cache.set_capacity(options.get_node_cache_bytes());
  implementation_->context.store->resize_caches(options);
}

void Partition::collect_status(pb::ServerStatus& status) const {
  implementation_->context.store->collect_status(status);
  implementation_->reclaimer.collect_status(status);
}

Result<std::shared_ptr<store::SpaceReservation>> Partition::reserve_space(uint64_t byte_count) {
  auto reservation = std::make_shared<store::SpaceReservation>();
  TRY(implementation_->context.store->get_disk_space().reserve_space(*reservation, byte_count));
  return reservation;
}

Result<> Partition::collect_garbage(const VolumePtr& volume) {
  return implementation_->reclaimer.delete_snapshots(volume);
}

Result<> Partition::reclaim_space() { return implementation_->reclaimer.reclaim_all(); }

}  // namespace cellfs::volume
