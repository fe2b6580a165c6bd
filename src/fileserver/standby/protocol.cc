#include "fileserver/standby/protocol.h"

namespace cellfs::fileserver {
namespace {

bool allows_standby(const pb::VolumeEntry& entry, const PairFacts& facts) {
  return facts.primary->is_intact && facts.demand != JobDemand::kSingleCopy &&
         !needs_single_copy(entry);
}

PairStep plan_promotion_step(const PairFacts& facts, PairStep proposal_step) {
  return facts.reaches_majority ? proposal_step : PairStep::kConfirmMajority;
}

// The primary is intact, and can serve alone only if the standby has no commit that it lacks.
PairStep plan_comparison_step(const PairFacts::Copy& copy, PairStep current_step,
                              PairStep behind_step) {
  if (copy.currency == Currency::kUnknown) return PairStep::kComparePositions;
  return copy.currency == Currency::kCurrent ? current_step : behind_step;
}

// The copy is paired in the entry's term.
PairStep plan_paired_step(const pb::VolumeEntry& entry, const PairFacts& facts) {
  const PairFacts::Copy& copy = *facts.primary;
  // An idle volume would never notice that its standby cannot take over.
  const bool is_standby_hung =
      facts.peer_stall_duration >= kMaxStandbyStallDuration && !facts.is_disk_stalled;
  const bool is_mirroring =
      allows_standby(entry, facts) && facts.has_lease && !is_standby_hung &&
      (facts.attachment == Attachment::kCatchingUp || facts.attachment == Attachment::kInSync);
  if (!entry.standby().is_in_sync()) {
    if (is_mirroring)
      return facts.attachment == Attachment::kInSync ? PairStep::kProposeInSync : PairStep::kNone;
    // The eviction fails if an earlier proposal of "in sync" commits first.
    if (!copy.is_intact) return PairStep::kProposeEviction;
    // A standby that is ahead has all of the primary's commits, so it may take over.
    return plan_comparison_step(copy, PairStep::kProposeEviction, PairStep::kProposeInSync);
  }
  if (facts.has_resigned) return PairStep::kProposePromotion;
  if (is_mirroring) {
    const bool yields = (facts.is_disk_stalled && facts.peer_stall_duration == 0s) ||
                        facts.demand == JobDemand::kSwitchover;
    return yields ? plan_promotion_step(facts, PairStep::kProposePromotion) : PairStep::kNone;
  }
  // The standby may be the only good copy. Without a lease, it takes over by itself.
  // One that is ahead can still lose its disk, so the comparison is repeated.
  if (copy.is_intact)
    return plan_comparison_step(copy, PairStep::kProposeEviction, PairStep::kComparePositions);
  return facts.has_lease ? plan_promotion_step(facts, PairStep::kProposePromotion)
                         : PairStep::kNone;
}

PairStep plan_primary_step(const pb::VolumeEntry& entry, const PairFacts& facts) {
  const PairFacts::Copy& copy = *facts.primary;
  if (copy.paired_term != 0 && copy.paired_term == entry.standby_term())
    return plan_paired_step(entry, facts);
  // The disk has lost the pairing.
  if (entry.standby().is_in_sync())
    return copy.is_intact ? PairStep::kMarkRolledBack : PairStep::kNone;
  if (copy.paired_term != 0) {
    if (!copy.is_intact) return PairStep::kUnpair;
    // This server was promoted as the standby of a later term, which the disk has lost.
    if (copy.paired_term < entry.promoted_term()) return PairStep::kMarkRolledBack;
    return plan_comparison_step(copy, PairStep::kUnpair, PairStep::kMarkRolledBack);
  }
  if (facts.attachment == Attachment::kNone && !entry.has_standby() && entry.has_former_standby())
    return copy.is_intact ? PairStep::kProposeDropFormer : PairStep::kNone;
  const bool wants_standby = entry.has_standby() && allows_standby(entry, facts);
  if (facts.attachment == Attachment::kNone)
    return wants_standby && facts.demand == JobDemand::kNone ? PairStep::kFill : PairStep::kNone;
  const bool can_pair =
      wants_standby && facts.has_lease && facts.attachment == Attachment::kAsynchronous;
  return can_pair ? PairStep::kPair : PairStep::kUnpair;
}

PairStep plan_standby_step(const pb::VolumeEntry& entry, const PairFacts& facts) {
  const PairFacts::Copy& copy = *facts.standby;
  if (!entry.standby().is_in_sync()) return PairStep::kNone;
  if (copy.paired_term != entry.standby_term() || !copy.is_intact)
    return facts.may_evict_itself ? PairStep::kProposeEviction : PairStep::kNone;
  if (!facts.is_primary_silent || copy.currency == Currency::kBehind) return PairStep::kNone;
  // The primary may return first. A full disk can at least serve reads.
  if (facts.is_standby_disk_stalled || (facts.is_standby_disk_full && !facts.is_primary_lost))
    return PairStep::kNone;
  if (copy.currency == Currency::kUnknown) return PairStep::kComparePositions;
  return plan_promotion_step(facts, PairStep::kTakeOver);
}

// The disk can also be rolled back between the promotion and the activation.
PairStep plan_promoted_step(const pb::VolumeEntry& entry, const PairFacts::Copy& copy) {
  if (copy.paired_term == 0 || copy.paired_term != entry.promoted_term() ||
      copy.store_id != entry.store_id()) {
    return PairStep::kNone;
  }
  const bool is_uncertain = copy.is_intact && copy.currency == Currency::kUnknown;
  return is_uncertain ? PairStep::kComparePositions : PairStep::kActivate;
}

}  // namespace

Currency judge_primary_currency(const CurrencyEvidence& evidence) {
  const bool is_proven = evidence.is_paired_by_this_process && !evidence.may_be_superseded;
  return is_proven || evidence.is_peer_lost ? Currency::kCurrent : evidence.comparison;
}

Currency judge_standby_currency(const CurrencyEvidence& evidence) {
  const bool is_proven = evidence.is_proven_by_runtime_directory && !evidence.may_be_superseded;
  return is_proven || evidence.is_peer_lost ? Currency::kCurrent : evidence.comparison;
}

const pb::StandbyEntry* find_paired_standby(const pb::VolumeEntry& entry,
                                            const pb::CopyState& primary) {
  const std::string& server = primary.paired_standby().server();
  if (server.empty()) {
    const bool is_known =
        entry.standby_term() == primary.paired_term() && entry.standby().is_in_sync();
    return is_known ? &entry.standby() : nullptr;
  }
  const bool is_named =
      server == entry.standby().server() || server == entry.former_standby().server();
  return is_named ? &primary.paired_standby() : nullptr;
}

bool is_moving_to_standby(const pb::VolumeEntry& entry) {
  return entry.has_standby() && entry.job().target_server() == entry.standby().server();
}

bool is_switchover(const pb::VolumeEntry& entry) {
  const uint64_t store_id = entry.job().target_store_id();
  return is_moving_to_standby(entry) && entry.standby().is_in_sync() &&
         (store_id == 0 || store_id == entry.standby().store_id());
}

bool needs_single_copy(const pb::VolumeEntry& entry) {
  const pb::Job& job = entry.job();
  return job.kind() == pb::JOB_KIND_CREATE || job.kind() == pb::JOB_KIND_REMOVE ||
         job.adopts_copy() || (is_moving_to_standby(entry) && !is_switchover(entry));
}

PairStep plan_pair_step(const std::string& server, const pb::VolumeEntry* entry,
                        const PairFacts& facts) {
  const bool is_paired = facts.primary && facts.primary->paired_term != 0;
  const bool is_attached = facts.attachment != Attachment::kNone;
  if (facts.is_imported) {
    // Its standby may have been promoted, so a primary must not serve alone before its adoption.
    const bool can_unpair = is_paired ? !facts.primary->is_intact : is_attached;
    return can_unpair ? PairStep::kUnpair : PairStep::kNone;
  }
  const bool is_primary = entry != nullptr && entry->server() == server;
  if (is_primary && facts.primary && facts.standby) {
    // A disk has returned with an older read-write copy, or a restore has not replaced that yet.
    const PairStep promotion_step = plan_promoted_step(*entry, *facts.standby);
    if (promotion_step != PairStep::kNone && facts.primary->store_id != entry->store_id())
      return is_paired ? PairStep::kDemote : promotion_step;
    // A removal that waits for a stalled disk would block the primary's steps.
    if (facts.primary->is_intact && facts.primary->store_id == entry->store_id() &&
        !facts.is_standby_disk_stalled) {
      return PairStep::kDropStandby;
    }
  }
  if (is_primary && facts.primary) return plan_primary_step(*entry, facts);
  if (is_paired) return PairStep::kDemote;
  if (is_attached) return PairStep::kUnpair;
  if (!facts.standby) return PairStep::kNone;
  if (is_primary) return plan_promoted_step(*entry, *facts.standby);
  if (entry == nullptr) return PairStep::kDropStandby;
  if (entry->standby().server() == server) return plan_standby_step(*entry, facts);
  return entry->former_standby().server() == server ? PairStep::kNone : PairStep::kDropStandby;
}

pb::StandbyProposal make_proposal(const pb::VolumeEntry& entry, pb::StandbyChange change) {
  pb::StandbyProposal proposal;
  proposal.set_volume_id(entry.id());
  proposal.set_expected_term(entry.standby_term());
  proposal.set_expects_in_sync(entry.standby().is_in_sync());
  proposal.set_change(change);
  return proposal;
}

}  // namespace cellfs::fileserver
