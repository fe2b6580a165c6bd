#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cli/output.h"
#include "cli/volume_calls.h"

namespace cellfs::cli {
namespace {

Json describe_running_job(const pb::VolumeEntry& volume, const pb::JobProgress& progress) {
  const pb::Job& job = volume.job();
  return {{"id", job.id()},
          {"state", job.is_cancel_requested() ? "cancelling" : "running"},
          {"kind", shorten_enum_name(pb::JobKind_Name(job.kind()))},
          {"volume", volume.name()},
          {"server", job.server()},
          {"target", job.target_server()},
          {"started", format_wall_time(job.start_time_ns())},
          {"idle_s", get_idle_time(job, progress) / 1s},
          {"step", progress.step()},
          {"done_bytes", progress.done_bytes()},
          {"total_bytes", progress.total_bytes()}};
}

Json describe_ended_job(const pb::JobCompletion& completion) {
  return {{"id", completion.job_id()},
          {"state", completion.has_error() ? "failed" : "succeeded"},
          {"volume_id", completion.volume_id()},
          {"error", completion.has_error() ? Json(completion.error().message()) : Json()}};
}

class ListJobs : public CellCommand {
  Task<Result<>> run(Context& context) override {
    Json jobs = Json::array();
    pb::ListJobs::Request request;
    request.set_requires_linearizable(true);
    for (bool is_complete = false; !is_complete;) {
      CO_TRY_ASSIGN(const auto page, co_await read_page<pb::ListJobs>(context, request));
      for (int index = 0; index < page.volumes_size(); ++index) {
        jobs.push_back(describe_running_job(page.volumes(index), page.progress(index)));
        request.set_after_job_id(page.volumes(index).job().id());
      }
      is_complete = page.is_complete();
    }
    print_result(jobs, context.options.prints_json);
    co_return {};
  }
};

class ShowJob : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("ID", id_, "The job");
  }

  Task<Result<Json>> describe_job(Context& context) const {
    pb::ListJobs::Request request;
    request.set_requires_linearizable(true);
    request.set_after_job_id(id_ - 1);
    CO_TRY_ASSIGN(const auto page, co_await read_page<pb::ListJobs>(context, request));
    if (!page.volumes().empty() && page.volumes(0).job().id() == id_) {
      co_return describe_running_job(page.volumes(0), page.progress(0));
    }
    pb::WatchJobs::Request watch;
    watch.add_job_ids(id_);
    CO_TRY_ASSIGN(const auto ended,
                  co_await context.location.read<pb::WatchJobs>(watch, context.get_deadline()));
    if (ended.completions().empty() || ended.completions(0).volume_id() == 0) {
      co_return make_error(ErrorCode::kNotFound, "there is no record of job {}", id_);
    }
    co_return describe_ended_job(ended.completions(0));
  }

  Task<Result<>> run(Context& context) override {
    CO_TRY_ASSIGN(const Json job, co_await describe_job(context));
    print_result(job, context.options.prints_json);
    co_return {};
  }

  uint64_t id_ = 0;
};

class CancelJob : public CellCommand {
  void add_arguments(Arguments& arguments) override {
    arguments.add_required("ID", id_, "The job");
  }

  Task<Result<>> run(Context& context) override {
    pb::CancelJob::Request request;
    request.set_job_id(id_);
    CO_TRY(co_await context.location.write<pb::CancelJob>(request, context.get_deadline()));
    CO_TRY_ASSIGN(const auto ended,
                  co_await context.location.wait_for_jobs({id_}, context.get_deadline()));
    if (!ended.front().has_error()) {
      co_return make_error(ErrorCode::kConflict, "job {} succeeded before it was cancelled", id_);
    }
    print_result(describe_ended_job(ended.front()), context.options.prints_json);
    co_return {};
  }

  uint64_t id_ = 0;
};

const Registration<ListJobs> kList("job list", "List the running jobs", "cellfs job list");
const Registration<ShowJob> kShow("job show", "Show a job's progress or result",
                                  "cellfs job show 17");
const Registration<CancelJob> kCancel("job cancel", "Cancel a job", "cellfs job cancel 17");

}  // namespace
}  // namespace cellfs::cli
