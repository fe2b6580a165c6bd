#include "fileserver/served_partition.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <array>

#include "base/checksum.h"
#include "base/log.h"
#include "base/mapped_value.h"
#include "fileserver/boot_record.h"
#include "location_client/copy_space.h"

namespace cellfs::fileserver {
namespace {

constexpr char kStateFile[] = "server-state";
constexpr uint32_t kStateFormatVersion = 1;
constexpr size_t kChecksumDigitCount = 16;
constexpr int kMaxGapCount = 64;
constexpr uint64_t kFallbackPositionJump = uint64_t{1} << 32;  // If the clock went back.
constexpr size_t kAuthenticatorBytes = 16;

void raise_atomic(std::atomic<uint64_t>& target, uint64_t value) {
  uint64_t current = target.load(std::memory_order_relaxed);
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

std::string format_checksum(std::string_view bytes) {
  return fmt::format("{:016x}", compute_checksum(bytes));
}

Result<pb::PartitionState> read_state(const Path& path) {
  TRY_ASSIGN(const std::string contents, read_file(path));
  const std::string body = contents.substr(std::min(kChecksumDigitCount, contents.size()));
  pb::PartitionState state;
  if (!contents.starts_with(format_checksum(body)) || !state.ParseFromString(body)) {
    return make_error(ErrorCode::kCorrupt, "{} is damaged", path.string());
  }
  if (state.format_version() != kStateFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "{} has format version {}, expected {}",
                      path.string(), state.format_version(), kStateFormatVersion);
  }
  return state;
}

// Its version is compared with the other copy's, so it must not change alone.
bool is_paired_copy(const pb::VolumeDescriptor& descriptor) {
  pb::CopyState state;
  return state.ParseFromString(descriptor.server_state()) && state.paired_term() != 0;
}

}  // namespace

Result<std::unique_ptr<ServedPartition>> ServedPartition::open(
    const volume::PartitionOptions& options, size_t index, const Path& runtime_directory,
    std::string receipt_key) {
  std::unique_ptr<ServedPartition> partition(new ServedPartition);
  TRY_ASSIGN(partition->storage_, volume::Partition::open(options, is_paired_copy));
  const volume::StoreIdentity identity = partition->storage_->get_identity();
  partition->directory_ = options.directory;
  partition->index_ = index;
  partition->store_id_ = identity.id;
  partition->incarnation_ = identity.incarnation;
  partition->receipt_key_ = std::move(receipt_key);
  TRY(partition->load_state());
  if (identity.is_rolled_back) raise_atomic(partition->lost_incarnation_, identity.incarnation);

  TRY_ASSIGN(partition->acknowledged_,
             map_value<AcknowledgedPosition>(runtime_directory /
                                             fmt::format("position-v1-{:016x}", identity.id)));
  AcknowledgedPosition& recorded = *partition->acknowledged_;
  partition->is_proven_current_ =
      recorded.incarnation != 0 &&
      !partition->observe_position(recorded.incarnation, recorded.position);
  TRY(partition->save_state());
  TRY_ASSIGN(const auto first_proven,
             map_value<std::atomic<uint64_t>>(runtime_directory /
                                              fmt::format("proven-v1-{:016x}", identity.id)));
  if (!partition->is_proven_current_ || *first_proven == 0)
    *first_proven = partition->get_start_position();
  partition->first_proven_position_ = *first_proven;
  raise_atomic(recorded.incarnation, identity.incarnation);
  TRY_ASSIGN(partition->is_unused_since_boot_, exchange_boot_record(options.directory));
  return partition;
}

ServedPartition::~ServedPartition() = default;

// Positions jump at every start. Otherwise a rolled-back store would reuse the lost positions, and
// a receipt that arrives after some new commits would prove nothing.
Result<> ServedPartition::load_state() {
  auto stored = read_state(directory_ / kStateFile);
  if (stored) {
    if (stored->store_id() == store_id_) state_ = *std::move(stored);
  } else if (stored.error().code == ErrorCode::kCorrupt) {
    log_error("{}; treating the store as rolled back", stored.error().message);
    state_.set_lost_incarnation(incarnation_);
  } else if (stored.error().code != ErrorCode::kNotFound) {
    return std::unexpected(stored.error());
  }
  const uint64_t store_position = storage_->get_durable_position();
  if (state_.gaps_size() == kMaxGapCount) state_.mutable_gaps()->DeleteSubrange(0, 1);
  pb::PartitionState::PositionGap& gap = *state_.add_gaps();
  gap.set_after(state_.position_offset() + store_position);
  const uint64_t wall_time_ns = get_wall_time_ns();
  gap.set_before(wall_time_ns > gap.after() ? wall_time_ns : gap.after() + kFallbackPositionJump);
  gap.set_before(std::max(gap.before(), state_.min_start_position()));
  position_offset_ = gap.before() - store_position;
  gaps_.assign(state_.gaps().begin(), state_.gaps().end());
  lost_incarnation_ = state_.lost_incarnation();
  is_retired_ = state_.is_retired();
  return {};
}

std::vector<Path> ServedPartition::list_added_directories() {
  const std::scoped_lock lock(state_mutex_);
  return {state_.added_directories().begin(), state_.added_directories().end()};
}

Result<> ServedPartition::save_state(const Path& added_directory) {
  const std::scoped_lock lock(state_mutex_);
  if (!added_directory.empty()) state_.add_added_directories(added_directory);
  return write_state();
}

Result<> ServedPartition::reserve_fencing_numbers(uint64_t fencing_number) {
  const std::scoped_lock lock(state_mutex_);
  if (fencing_number <= reserved_fencing_number_) return {};
  state_.set_min_start_position(
      std::max(state_.min_start_position(), fencing_number + 2 * kFallbackPositionJump));
  TRY(write_state());
  reserved_fencing_number_ = fencing_number + kFallbackPositionJump;
  return {};
}

Result<> ServedPartition::write_state() {
  if (storage_->is_detached()) return storage_->check_health();
  state_.set_format_version(kStateFormatVersion);
  state_.set_store_id(store_id_);
  state_.set_position_offset(position_offset_);
  state_.set_lost_incarnation(lost_incarnation_);
  state_.set_is_retired(is_retired_);
  const std::string body = state_.SerializeAsString();
  return write_file_atomically(directory_ / kStateFile, format_checksum(body) + body);
}

pb::StoreEntry ServedPartition::make_position_entry() const {
  pb::StoreEntry entry;
  entry.set_store_id(store_id_);
  entry.set_incarnation(incarnation_);
  entry.set_durable_position(acknowledged_->position);
  return entry;
}

pb::StoreEntry ServedPartition::make_store_entry() const {
  const volume::SpaceUsage space = storage_->get_space_usage();
  pb::StoreEntry entry = make_position_entry();
  entry.set_path(directory_);
  entry.set_capacity_bytes(space.capacity_bytes);
  entry.set_used_bytes(space.capacity_bytes - (check_usable() ? space.available_bytes : 0));
  return entry;
}

void ServedPartition::record_position(uint64_t position) const {
  raise_atomic(acknowledged_->position, position_offset_ + position);
}

void ServedPartition::make_receipt(uint64_t position, pb::Receipt& receipt) const {
  // The mutations of one sync share a position, and so an authenticator.
  thread_local pb::Receipt cached;
  if (cached.store_id() != store_id_ || cached.position() != position_offset_ + position) {
    record_position(position);
    cached.set_store_id(store_id_);
    cached.set_store_incarnation(incarnation_);
    cached.set_position(position_offset_ + position);
    cached.set_authenticator(compute_authenticator(cached));
  }
  receipt = cached;
}

bool ServedPartition::is_authentic(const pb::Receipt& receipt) const {
  return receipt.authenticator().size() == kAuthenticatorBytes &&
         CRYPTO_memcmp(compute_authenticator(receipt).data(), receipt.authenticator().data(),
                       kAuthenticatorBytes) == 0;
}

std::string ServedPartition::compute_authenticator(const pb::Receipt& receipt) const {
  const std::array fields{receipt.store_id(), receipt.store_incarnation(), receipt.position()};
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  CHECK(HMAC(EVP_sha256(), receipt_key_.data(), receipt_key_.size(),
             reinterpret_cast<const unsigned char*>(fields.data()), sizeof(fields), digest.data(),
             nullptr) != nullptr);
  return {digest.begin(), digest.begin() + kAuthenticatorBytes};
}

bool ServedPartition::observe_position(uint64_t incarnation, uint64_t position) {
  if (incarnation < incarnation_) return false;
  const bool is_lost = incarnation > incarnation_ || position > get_position() ||
                       std::ranges::any_of(gaps_, [&](const auto& gap) {
                         return gap.after() < position && position < gap.before();
                       });
  if (is_lost) raise_atomic(lost_incarnation_, incarnation);
  return is_lost;
}

void ServedPartition::observe_registered_position(uint64_t incarnation, uint64_t position) {
  if (!observe_position(incarnation, position) && incarnation == incarnation_)
    raise_atomic(acknowledged_->position, position);
}

Result<> ServedPartition::handle_rollback(const std::function<Result<>()>& mark_volumes) {
  TRY(save_state());
  TRY(mark_volumes());
  const uint64_t incarnation = std::max<uint64_t>(lost_incarnation_, incarnation_) + 1;
  TRY(storage_->raise_incarnation(incarnation));
  incarnation_ = incarnation;
  acknowledged_->position = get_position();
  acknowledged_->incarnation = incarnation;
  lost_incarnation_ = 0;
  return save_state();
}

bool ServedPartition::is_stalled() const {
  // A busy disk answers far sooner, since its queue bounds what is in the device.
  constexpr Duration kMaxWriteWait = 2s;
  return storage_->get_write_wait() >= kMaxWriteWait;
}

bool ServedPartition::is_nearly_full() const {
  const volume::SpaceUsage space = storage_->get_space_usage();
  return client::is_out_of_space(space.capacity_bytes, space.available_bytes);
}

Result<> ServedPartition::check_usable() const {
  const auto make_offline_error = [&](std::string_view reason) {
    return make_error(ErrorCode::kOffline, "partition {} {}", directory_.string(), reason);
  };
  if (is_retired_) return make_offline_error("is retired");
  if (auto health = storage_->check_health(); !health) {
    return make_offline_error("has failed: " + health.error().message);
  }
  if (is_rolled_back()) return make_offline_error("was rolled back");
  return {};
}

}  // namespace cellfs::fileserver
