// The path of a read: answered on its connection's loop if it hits memory, and otherwise through
// its partition's fair queue.
#include "base/write_behind_limits.h"
#include "fileserver/calls/handlers.h"
#include "fileserver/calls/reads.h"
#include "fileserver/calls/volume_lease_calls.h"
#include "fileserver/isolated_denials.h"

namespace cellfs::fileserver {
namespace {

constexpr Duration kDiskReadCost = 40us;  // The CPU time of two thread switches and a read.
constexpr int64_t kMetadataReadBytes = 16 * kKiB;

int64_t get_data_bytes(const pb::ReadFile::Request& request) {
  return std::min<uint64_t>(request.length(), kMiB);
}
int64_t get_data_bytes(const rpc::Message&) { return 0; }

// A client confirms a volume's name also on its way to a snapshot or a release.
bool depends_on_contents(const pb::GetVolumeInfo::Request& request) {
  return request.expected_name().empty() &&
         request.header().view().kind() == pb::VIEW_KIND_READ_WRITE;
}
bool depends_on_contents(const pb::RenewHolds::Request&) { return false; }
bool depends_on_contents(const rpc::Message&) { return true; }

// Lives on the stack, and moves to the heap only when it has to wait.
template <typename Method>
class ReadCall {
 public:
  ReadCall(ServiceState& state, rpc::Call call, Method::Request request)
      : state_(&state), call_(std::move(call)), request_(std::move(request)) {
    const pb::ReadHeader& header = request_.header();
    call_.set_volume(get_volume());
    if (header.view().kind() == pb::VIEW_KIND_RELEASE) call_.mark_replicated();
    if (header.requests_callback()) {
      session_ = state.open_session(call_);
      session_->update_options(header.tracks_names(), header.abandoned_sequence());
    }
  }

  void run(volume::ReadMode mode = volume::ReadMode::kMemoryOnly) && {
    const pb::ReadHeader& header = request_.header();
    const Result<ResolvedView> view =
        state_->volumes.resolve_view(header.view(), header.accepts_newer_release());
    if (!view && view.error().code == ErrorCode::kClaimed) {
      ServiceState& state = *state_;
      const VolumeId volume = get_volume();
      return state.volumes.wait_for_claim(volume, suspend_call(volume::ReadMode::kMemoryOnly));
    }
    if (!view) return call_.send_error(view.error());

    const uint64_t change_count = state_->file_waiters.get_change_count();
    ReadContext context(*state_, call_, header, *view, session_, mode);
    typename Method::Reply reply;
    Result<> result;
    // After the callback on the whole volume is registered, which a later grant breaks.
    if (has_volume_lease(*view) && depends_on_contents(request_)) [[unlikely]] {
      const uint64_t lease_change_count = state_->lease_waiters.get_change_count();
      result = recall_volume_lease(context);
      if (!result && result.error().code == ErrorCode::kBusy &&
          Clock::now() < call_.get_arrival_time() + kMaxParkDuration) {
        return wait_for_change(state_->lease_waiters, context.make_key(kVolumeLeaseInode),
                               lease_change_count);
      }
    }
    if (result) result = execute_call(context, request_, reply);
    // Whatever replaced the copy has broken only the callbacks that existed by then.
    if (!view->is_still_served()) return std::move(*this).run(mode);
    if (!result) {
      const Error error =
          mark_isolated_denial(context.access.redact_error(result.error()), state_->volumes);
      return error.code == ErrorCode::kWouldBlock ? read_from_disk(*view) : call_.send_error(error);
    }
    // Listing the directory that holds a mount point also asks for attributes.
    if constexpr (std::same_as<Method, pb::Lookup> || std::same_as<Method, pb::ListDirectory> ||
                  std::same_as<Method, pb::ReadFile>) {
      view->record_use();
    }
    if (header.view().kind() == pb::VIEW_KIND_SNAPSHOT && view->snapshot != volume::kLiveView) {
      state_->snapshot_holds.hold_snapshot(get_volume(), *view->copy->volume, view->snapshot,
                                           Clock::now());
    }
    if (context.awaited_file)
      return wait_for_change(state_->file_waiters, context.make_key(*context.awaited_file),
                             change_count);
    if (session_ || view->release != 0) context.fill_header(*reply.mutable_header());
    call_.send_reply(reply);
    state_->volumes.get_load_meter().record_call({get_volume(), view->release != 0},
                                                 LoadMeter::kReadCost + reply.GetCachedSize());
  }

 private:
  VolumeId get_volume() const { return VolumeId{request_.header().view().volume_id()}; }

  // Moves this call into a callback that runs it again, or refuses it.
  auto suspend_call(volume::ReadMode mode) {
    return [self = std::move(*this), mode](Result<> admission) mutable {
      admission ? std::move(self).run(mode) : self.call_.send_error(admission.error());
    };
  }

  void read_from_disk(const ResolvedView& view) {
    call_.add_cost(kDiskReadCost);
    const auto demand = make_disk_demand(call_, store::DiskDirection::kRead,
                                         kMetadataReadBytes + get_data_bytes(request_));
    const TimePoint arrival_time = call_.get_arrival_time();
    DiskReader& reader = state_->get_disk_reader(view);
    reader.submit_read(demand, arrival_time, suspend_call(volume::ReadMode::kBlocking));
  }

  void wait_for_change(FileWaiters& waiters, ObjectKey file, uint64_t change_count) {
    if (Clock::now() >= call_.get_deadline()) {
      return call_.send_error(make_error(ErrorCode::kTimeout, "timed out waiting for inode {}",
                                         std::to_underlying(file.inode))
                                  .error());
    }
    call_.mark_parked();
    EventLoop& loop = call_.get_loop();
    waiters.add_waiter(file, change_count, [&loop, self = std::move(*this)]() mutable {
      loop.post([self = std::move(self)]() mutable { std::move(self).run(); });
    });
  }

  ServiceState* state_;
  rpc::Call call_;
  Method::Request request_;
  std::shared_ptr<Session> session_;
};

template <typename... Methods>
void add_handlers(ServiceState& state, rpc::Server& server) {
  (server.add_handler<Methods>([&state](rpc::Call call, Methods::Request request) {
    prefetch_target(state, request, /*is_mutation=*/false);
    ReadCall<Methods>(state, std::move(call), std::move(request)).run();
  }),
   ...);
}

}  // namespace

void register_read_handlers(ServiceState& state, rpc::Server& server) {
  add_handlers<pb::GetAttributes, pb::GetManyAttributes, pb::Lookup, pb::ListDirectory,
               pb::ReadFile, pb::GetAcl, pb::GetExtendedAttributes, pb::SeekFile, pb::ListChanges,
               pb::TestLock, pb::RenewHolds, pb::ListSubdirectories, pb::SelectPrivateInodes>(
      state, server);
  server.add_handler<pb::GetVolumeInfo>(
      [&state](rpc::Call call, pb::GetVolumeInfo::Request request) {
        // Selects the current release, or the live volume in place of a snapshot.
        request.mutable_header()->mutable_view()->set_number(0);
        request.mutable_header()->set_accepts_newer_release(true);
        ReadCall<pb::GetVolumeInfo>(state, std::move(call), std::move(request)).run();
      });
}

}  // namespace cellfs::fileserver
