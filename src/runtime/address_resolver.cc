#include "runtime/address_resolver.h"

#include <netdb.h>
#include <resolv.h>

#include <map>
#include <mutex>

namespace cellfs {

struct AddressResolver::Request {
  void report_result(Result<AddressList> addresses) {
    if (on_resolved) std::exchange(on_resolved, nullptr)(std::move(addresses));
  }

  // Null once cancelled. Written on the loop's thread, under LookupTable::mutex.
  EventLoop* loop;
  ResolveCallback on_resolved;  // Used only on the loop's thread.
};

namespace {

using Request = AddressResolver::Request;

// The age of a lookup at which the last known addresses are used instead.
constexpr Duration kFallbackDelay = 250ms;
constexpr std::chrono::seconds kShortQueryTimeout = 1s;

struct Lookup {
  std::optional<TimePoint> start_time;  // Set while it runs.
  std::vector<std::shared_ptr<Request>> requests;
  AddressList known_addresses;
};

struct LookupTable {
  std::mutex mutex;
  std::map<std::string, Lookup> lookups;  // By HOST:PORT.
};

// Never destroyed, because a lookup may outlast main.
LookupTable& get_lookup_table() {
  static auto* const table = new LookupTable;
  return *table;
}

void post_result(const std::shared_ptr<Request>& request, Result<AddressList> addresses) {
  if (request->loop == nullptr) return;
  request->loop->post([request, addresses = std::move(addresses)]() mutable {
    request->report_result(std::move(addresses));
  });
}

// Requires the table's mutex.
void finish_lookup(Lookup& lookup, Result<AddressList> addresses) {
  if (addresses) lookup.known_addresses = *addresses;
  if (!lookup.known_addresses.empty()) addresses = lookup.known_addresses;
  lookup.start_time.reset();
  for (const auto& request : std::exchange(lookup.requests, {})) post_result(request, addresses);
}

// By default glibc asks the second DNS server only after 5 s, which exceeds the timeout of many
// calls. The configured timeout applies if the short one fails. `_res` belongs to this thread.
Result<AddressList> resolve_with_early_failover(const std::string& address) {
  if (res_init() != 0 || _res.nscount < 2) return resolve_address(address, 0);
  const int configured_timeout_s = std::exchange(_res.retrans, kShortQueryTimeout.count());
  const TimePoint start_time = Clock::now();
  Result<AddressList> addresses = resolve_address(address, 0);
  _res.retrans = configured_timeout_s;
  if (addresses || Clock::now() < start_time + kShortQueryTimeout / 2) return addresses;
  return resolve_address(address, 0);
}

// Requires the table's mutex, which keeps the thread from exiting during pthread_detach: glibc 2.36
// would then read its unmapped stack. getaddrinfo cannot be interrupted, so nothing may join it.
void start_lookup(Lookup& lookup, const std::string& address) try {
  lookup.start_time = Clock::now();
  std::thread([&lookup, address] {
    Result<AddressList> addresses = resolve_with_early_failover(address);
    const std::scoped_lock lock(get_lookup_table().mutex);
    finish_lookup(lookup, std::move(addresses));
  }).detach();
} catch (const std::system_error& error) {
  finish_lookup(lookup, make_error(ErrorCode::kUnavailable, "no thread to resolve {}: {}", address,
                                   error.what()));
}

}  // namespace

AddressResolver::AddressResolver(EventLoop& loop, const std::string& address,
                                 ResolveCallback on_resolved)
    : request_(std::make_shared<Request>(&loop, std::move(on_resolved))), fallback_timer_(loop) {
  if (auto addresses = resolve_address(address, AI_NUMERICHOST)) {
    post_result(request_, std::move(addresses));
    return;
  }
  LookupTable& table = get_lookup_table();
  const std::scoped_lock lock(table.mutex);
  Lookup& lookup = table.lookups[address];
  std::erase_if(lookup.requests, [](const auto& request) { return request->loop == nullptr; });
  lookup.requests.push_back(request_);
  if (!lookup.start_time) start_lookup(lookup, address);
  if (!lookup.start_time || lookup.known_addresses.empty()) return;
  fallback_timer_.start_at(*lookup.start_time + kFallbackDelay,
                           [request = request_, addresses = lookup.known_addresses] {
                             request->report_result(addresses);
                           });
}

AddressResolver::~AddressResolver() {
  request_->on_resolved = nullptr;
  const std::scoped_lock lock(get_lookup_table().mutex);
  request_->loop = nullptr;
}

bool is_awaiting_first_lookup(const std::string& address) {
  LookupTable& table = get_lookup_table();
  const std::scoped_lock lock(table.mutex);
  const auto entry = table.lookups.find(address);
  return entry != table.lookups.end() && entry->second.start_time &&
         entry->second.known_addresses.empty();
}

}  // namespace cellfs
