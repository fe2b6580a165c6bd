// Every parameter of overload control. journal/scheduler.md has the measurements behind them.
#pragma once

#include "base/clock.h"
#include "base/limits.h"

namespace cellfs::sched {

// Shedding. A call waits for credit in its client, and then in the server's queues. The sum of the
// two timeouts leaves slack within the promised 200 ms.
inline constexpr Duration kCreditTimeout = 40ms;
inline constexpr Duration kQueueTimeout = 60ms;  // From the call's arrival, over all queues.
// After a refusal by the server, clients wait between one and two times this long.
inline constexpr std::chrono::milliseconds kBusyRetryDelay = 25ms;

// Fair queues. A flow that is under its share saves up to a burst, for which it precedes the rest.
inline constexpr Duration kLoopBurst = 2ms;
inline constexpr int64_t kLinkBurstBytes = 128 * kKiB;
inline constexpr int kMaxDebtInBursts = 10;  // Bounds how long one expensive call starves its flow.
// A flow also saves while it uses less than one of this many flows, beside the waiting ones, would.
inline constexpr int kLightFlowCount = 256;

// Minimum shares under contention.
inline constexpr double kControlShare = 0.9;
// Handshakes have the lower share while light calls wait over kMaxWaitBesideHandshakes.
inline constexpr double kMinHandshakeShare = 0.1;
inline constexpr double kMaxHandshakeShare = 0.5;
inline constexpr Duration kMaxWaitBesideHandshakes = 1ms;
inline constexpr double kMaintenanceLoopShare = 0.1;
inline constexpr double kMaintenanceLinkShare = 0.3;  // A night needs 25 MB/s of a gigabit link.

// Event loops. A turn starts no call after kTurnDuration. A loop polls after that long if a heavy
// flow is next, and otherwise after kSliceDuration, because replies cost less when sent together.
inline constexpr Duration kTurnDuration = 100us;
inline constexpr Duration kSliceDuration = 600us;

// The share of a loop for which heavy users get credit. It falls after each sample in which the p99
// of light calls' waits for the loop exceeds the target, and otherwise grows.
inline constexpr Duration kTargetLoopDelay = 3ms;
inline constexpr Duration kLoopSampleInterval = 20ms;
inline constexpr double kHeavyShareBackoff = 0.9;
inline constexpr double kHeavyShareGrowthPerSecond = 2;
inline constexpr double kMinHeavyLoopShare = 0.25;

// Windows: the bytes in flight, over the whole link and over each route.
// The target grows with the jitter, which real networks have even when idle. A mutation crosses the
// link's queue up to six times.
inline constexpr Duration kTargetLinkDelay = 400us;
// Added to the target once a user has been alone for kSoleUserDelay. It covers the endpoints' own
// pauses, and only the first call of another user waits for it. See journal/lone-transfers.md.
inline constexpr Duration kSoleUserLinkDelay = 5ms;
inline constexpr Duration kSoleUserDelay = 1s;
inline constexpr int kJitterIntervalInRounds = 24;
inline constexpr int64_t kMinWindowBytes = 48 * kKiB;
inline constexpr int64_t kMaxWindowBytes = 64 * kMiB;
inline constexpr double kWindowGrowth = 0.75;  // In each round trip without a queue.
// Light users have a window of their own, so that they never wait for a heavy user's confirmation.
inline constexpr int64_t kMinLightWindowBytes = 384 * kKiB;
inline constexpr int kHighDelayFactor = 3;  // Of its target.
// Unconfirmed bytes leave a window at this rate, so that a frozen client cannot exhaust it.
inline constexpr double kMinDrainBytesPerSecond = 3e6;
inline constexpr Duration kProbeInterval = 2ms;  // The longest, while there is traffic.

// Grants.
inline constexpr int kGrantsPerWindow = 4;
inline constexpr int64_t kMinGrantBytes = 32 * kKiB;  // Unless that is over half of the window.
inline constexpr int64_t kMaxGrantBytes = 256 * kKiB;
inline constexpr int64_t kMaxGrantCallCount = 64;  // Fewer if they would exceed kSliceDuration.
// While more users than this wait for more bytes of replies, only light calls may begin.
inline constexpr int kMaxTransferringUserCount = 32;
inline constexpr int64_t kMaxWaitingOutputBytes = 16 * kMiB;
// The cost of each system call's packets, since some links are limited in packets.
inline constexpr int64_t kTransferCostBytes = 1500;
inline constexpr int64_t kCallCostBytes = 256;  // A typical small request and its small reply.
// Less than one grant of small calls does not justify the pool's lock.
inline constexpr int64_t kReportedCostBytes = kMaxGrantCallCount * kCallCostBytes;

// Speculative credit spares light users a round trip. A user's connections share the calls of one
// grant, and the bytes with which the user stays light.
// Over all connections. Spent at once, they fill a link of 150,000 packets a second for 110 ms.
inline constexpr int64_t kServerSpeculativeCallCount = 4096;
inline constexpr int64_t kMinSpeculativeCallCount = 2;
// It is withdrawn while calls wait this long for the link, or a heavy user's for the loop.
inline constexpr Duration kCongestionDelay = 15ms;

// The load is the mean number of users who wait for credit. From kYieldingLoad, a call that another
// server could answer costs kReplicatedCostFactor times its bytes.
inline constexpr Duration kLoadTimeConstant = 200ms;
inline constexpr double kYieldingLoad = 8;
inline constexpr int kReplicatedCostFactor = 8;

// A user with more unanswered calls on one loop gets no credit. See CallLimit.
inline constexpr int kMaxUserCallCount = 128;
inline constexpr Duration kCallLimitDoublingTime = 700ms;  // About 6% of the calls are refused.
inline constexpr Duration kCallCountingInterval = 100ms;

// Tokens whose calls are refused get one new connection in each interval, between them.
inline constexpr Duration kThrottleDuration = 10s;
inline constexpr Duration kThrottledConnectionInterval = 20ms;
// Few enough that a busy loop completes them all before their clients give up.
inline constexpr size_t kHandshakeSlotCount = 256;

inline constexpr Duration kUserCapBurst = 100ms;

// Disks. journal/disk-scheduler.md has the measurements. Costs are in bytes.
inline constexpr int64_t kDiskBurstBytes = kMiB;
inline constexpr int64_t kDiskReadCostBytes = 8 * kKiB;  // Added to each read from the device.
inline constexpr double kBackgroundDiskShare = 0.3;      // For each class of background work.
// A light user stays under this rate or under the fair share, and has few requests in flight.
inline constexpr double kLightDiskBytesPerSecond = 8e6;
inline constexpr int kMaxLightUserRequestCount = 8;
// If none of its requests finishes for this long, a disk refuses at once those that would wait.
inline constexpr Duration kStuckDiskTimeout = 200ms;
inline constexpr Duration kDiskPacingDuration = 10s;  // After a light user's request.

// Requests in flight. Light users and the rest each have these limits.
inline constexpr int kMaxDiskReadCount = 24;
inline constexpr int kMaxDiskWriteCount = 512;
inline constexpr int64_t kMaxDiskWindowBytes = 8 * kMiB;
// Paced requests may fill this much of the paced rate, with a minimum size for each.
inline constexpr Duration kDiskWindowDuration = 8ms;
inline constexpr int64_t kMinReadWindowBytes = 100 * kKiB;
inline constexpr int64_t kMinWriteWindowBytes = 2 * kKiB;
// Heavy users' writes that one standby's server has not confirmed. See MirrorWindow.
inline constexpr Duration kTargetMirrorDelay = 30ms;
inline constexpr int64_t kMinMirrorWindowBytes = kMiB;
// Reads that background work submits as one request. See ReadBatchSize.
inline constexpr size_t kMaxBatchReadCount = 32;
inline constexpr int64_t kMaxBatchReadBytes = 512 * kKiB;

// The paced rate. See DiskRate.
inline constexpr double kMinDiskBytesPerSecond = 64e6;  // Half of it finishes a night.
inline constexpr double kInitialDiskBytesPerSecond = 100e6;
inline constexpr Duration kDiskSampleInterval = 100ms;
inline constexpr Duration kDiskThroughputInterval = 1s;  // Longer than a provisioned disk's burst.
inline constexpr double kMaxDiskRateGrowth = 0.04;  // This and the next three are for each sample.
inline constexpr double kMinDiskRateGrowth = 0.005;
inline constexpr double kDiskRateAcceleration = 0.0002;
inline constexpr double kDiskDelayLimitDecay = 0.002;
inline constexpr double kDiskRateBackoff = 0.75;
inline constexpr Duration kMinDiskDelayLimit = 5ms;
// A busy device delays every read, and a thread's wait for a CPU only one.
inline constexpr int kMinDelayedDiskReadCount = 4;
// A sync also waits for the file system and for other files' data. Such pauses do not recur.
inline constexpr Duration kMinDiskWriteDelayDuration = 150ms;
inline constexpr double kDiskRateTolerance = 0.2;  // Rates this close have met the same limit.
inline constexpr Duration kMinDiskBackoffInterval = 2s;

// Of all CPUs, for the time in which maintenance competes with other threads.
inline constexpr double kMaintenanceCpuShare = 0.08;
inline constexpr double kMinNightlyBytesPerSecond = 30e6;        // Below it, that share is doubled.
inline constexpr double kSaturatedNightlyBytesPerSecond = 45e6;  // Twice what a night needs.
inline constexpr Duration kBackgroundQuantum = 500us;

}  // namespace cellfs::sched
