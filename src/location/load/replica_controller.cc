#include "location/load/replica_controller.h"

#include "base/log.h"
#include "base/random.h"

namespace cellfs::location {
namespace {

constexpr Duration kPlanInterval = 500ms;
constexpr Duration kWriteTimeout = 2s;

}  // namespace

Task<> control_temporary_replicas(Consensus& consensus, StateMachine& state_machine,
                                  DatabaseService& service, auth::Identity identity,
                                  ReplicaPolicy::Options options) {
  ReplicaPolicy policy(options);
  uint64_t policy_term = 0;
  while (true) {
    co_await state_machine.get_loop().sleep_for(kPlanInterval);
    const ConsensusStatus status = consensus.get_status();
    if (status.role != raft::Role::kLeader) continue;
    if (policy_term != status.term) {
      if (!co_await state_machine.synchronize(Clock::now() + kWriteTimeout)) continue;
      policy = ReplicaPolicy(options);
      policy.adopt_replicas(state_machine.get_database());
      policy_term = status.term;
    }
    for (ReplicaPolicy::Change& change :
         policy.plan_changes(state_machine.get_database(), service.get_loads(), Clock::now())) {
      change.mutable_request_id()->set_client_id(generate_random_id());
      // The policy forgets a volume whose copies appear late, so each outcome must be known.
      Reply<pb::ChangeTemporaryReplicas> reply;
      while (true) {
        reply = co_await service.write<pb::ChangeTemporaryReplicas>(identity, change,
                                                                    Clock::now() + kWriteTimeout);
        if (reply || reply.error().code != ErrorCode::kOutcomeUnknown ||
            consensus.get_status().term != policy_term) {
          break;
        }
        co_await state_machine.get_loop().sleep_for(kPlanInterval);
      }
      if (reply) continue;
      log_warning("cannot change the temporary copies of volume {}: {}", change.volume_id(),
                  reply.error().message);
      break;
    }
  }
}

}  // namespace cellfs::location
