#pragma once

#include <boost/intrusive/list.hpp>

#include "rpc/link_monitor.h"
#include "rpc/transport.h"

namespace cellfs::rpc {

class LinkQueue;

// One connection's part in sharing the server's link. It samples the link's delay, and pauses the
// transport while its user is over the rate limit. A pause is short, and no call is
// refused for it: retries would only load the link more. Used on its loop's thread.
class LinkPacer : public boost::intrusive::list_base_hook<> {
 public:
  // `queue` and `transport` must outlive the pacer. `on_resume` runs at the end of each pause.
  LinkPacer(LinkQueue& queue, Transport& transport, std::function<void()> on_resume);
  LinkPacer(const LinkPacer&) = delete;
  LinkPacer& operator=(const LinkPacer&) = delete;
  ~LinkPacer();

  // Call it before a turn is scheduled. If the transport is ready, it gets a grant or is paused.
  void request_grant(TimePoint now);
  void record_receive(size_t byte_count);
  void record_send(size_t byte_count, TimePoint now);
  // Charges the user for the recorded transfers, unless the grant has some left for waiting input.
  void finish_transfers(TimePoint now);
  // Of the pause before the current grant.
  Duration get_pause_duration() const { return pause_duration_; }
  void write_send_interval(Buffer& frame) const;

  // If it returns true, the caller must add a probe frame to the output that it is about to send.
  bool try_start_probe(TimePoint now);
  void record_probe_reply(TimePoint ready_time, Duration client_wait);

 private:
  friend class LinkQueue;

  struct Probe {
    TimePoint send_time;
    // A pause or a large transfer delays a probe for another reason than the link's queue.
    size_t byte_count = 0;
    bool was_paused = false;
  };

  void start_grant(size_t reserved_cost, Duration pause_duration);
  void record_transfer(size_t byte_count);
  void update_receive_window();

  LinkQueue& queue_;
  Transport& transport_;

  size_t cost_ = 0;           // Of the transfers since the last charge.
  size_t previous_cost_ = 0;  // Predicts the next one.
  size_t grant_size_ = 0;     // 0 without a grant.
  size_t reserved_cost_ = 0;  // Charged in advance for the grant.
  bool is_window_limited_ = false;
  Duration pause_duration_{0};
  Duration send_interval_{0};  // Between the client's batches of calls.
  TimePoint pause_start_time_;
  std::optional<Probe> probe_;  // Until it is answered.
  std::function<void()> on_resume_;
};

// One user's paused connections on one loop. They resume in order, as fast as the rate limit
// allows.
class LinkQueue {
 public:
  LinkQueue(EventLoop& loop, LinkMonitor& monitor, TrafficCounter& traffic_counter,
            PrincipalId user);

 private:
  friend class LinkPacer;

  double get_rate_limit() const { return monitor_.get_user_rate_limit(); }
  void add_pacer(LinkPacer& pacer, TimePoint now);
  void remove_pacer(LinkPacer& pacer);
  void resume_pacers();
  // Returns when the first pacer may resume.
  TimePoint reserve_first_grant(TimePoint now);
  void record_sample(DelaySample::Source source, Duration delay);

  LinkMonitor& monitor_;
  TrafficCounter& traffic_counter_;
  const PrincipalId user_;
  const std::shared_ptr<LinkShare> share_;
  boost::intrusive::list<LinkPacer> pacers_;
  size_t reserved_cost_ = 0;  // For the grant that timer_ starts.
  Timer timer_;
};

}  // namespace cellfs::rpc
