"""Which faults meet which clients, and what must hold besides correct answers."""

import dataclasses
from collections.abc import Callable

from campaign import faults
from campaign.actors.access import AccessActor
from campaign.actors.administration import CallbackActor, DirectoryActor, PlacementActor
from campaign.actors.claims import ClaimActor
from campaign.actors.descriptors import DESCRIPTOR_ACTORS, AppendActor
from campaign.actors.jobs import ExpiringJobActor, JobActor
from campaign.actors.leases import LEASE_ACTORS
from campaign.actors.locations import LocationActor
from campaign.actors.migrations import MigrationActor
from campaign.actors.mounts import MountActor
from campaign.actors.names import OpenRaceActor, VolumeNameActor
from campaign.actors.progress import MajorityActor, ProgressActor
from campaign.actors.recovery_commands import RecoveryCommandActor, destroy_disk, unmount_disk
from campaign.actors.remounts import CacheActor, ReleaseMountActor
from campaign.actors.repository import RepositoryActor
from campaign.actors.rewrites import RepairActor, RestoreActor
from campaign.actors.rollbacks import RollbackActor
from campaign.actors.snapshots import SnapshotActor
from campaign.actors.space import SpaceActor, accept_full_disk_errors
from campaign.actors.tools import StrictToolActor, ToolActor
from campaign.actors.trees import TreeActor
from campaign.actors.write_behind import WriteBehindActor
from campaign.schedule import FOLLOWERS, SYNC_SITE, FaultSequence
from campaign.testbed import CLIENTS, FILE_SERVERS, HOSTS, LOCATION_SERVERS, SERVERS, ZONES

LOST_SERVER = FILE_SERVERS[-1]
WHOLE_ROUND_S = (1e6, 1e6)
OUTAGES = [faults.kill_node, faults.stop_server, faults.isolate_host, faults.cut_power]
RESTARTS = [*[faults.restart_server, faults.end_supervisor] * 2, faults.stop_node,
            faults.crash_server]
INTERRUPTED_STARTS = [*[faults.cut_power_at_directory_change, faults.fail_disk_intermittently] * 2,
                      faults.start_on_full_disk]
MOUNT_USERS = (*DESCRIPTOR_ACTORS, AppendActor, OpenRaceActor, VolumeNameActor, ExpiringJobActor)


@dataclasses.dataclass
class Scenario:
    sequences: list
    actors: tuple = (LocationActor, ClaimActor, MountActor, TreeActor, ReleaseMountActor,
                     ToolActor)
    workloads: tuple = ("shared",)
    load_options: tuple = ("--faulted-node", "all")
    check_load_result: Callable = lambda result, findings: None
    partitions: tuple = ("data",)  # Of each file server, all on its one disk.
    min_duration_s: int = 0
    # The load outlasts the faults. Its verification restores dumps, which needs every server.
    load_extension_s: int = 3
    has_standbys: bool = False  # For the volumes of the load and of the actors.
    has_zones: bool = False
    protects_every_volume: bool = False
    divides_cpus: bool = False  # Each file server has four CPUs, and a loop on each.


def check_failover(result, findings):
    for name in ("cached_lab", "uncached_lab"):
        findings.check_limit("replicated_read_ms", result["groups"][name]["read"]["max_ms"], 10_000)


def check_no_timeout(result, findings):
    findings.violations += [
        f"spurious_error: {count} operations of {name} ended with {reason} without a fault"
        for name, group in result["groups"].items() for reason, count in group["failures"].items()
        if reason not in ("backlog_full", "busy")]


def check_overload_limits(result, findings):
    check_failover(result, findings)
    findings.maxima["busy_reply_count"] = result["busy_reply_count"]
    if result["busy_reply_count"] == 0:
        findings.violations.append("invalid_round: no server was overloaded")
    findings.check_limit("busy_reply_ms", result["busy_reply_max_ms"], 200)
    findings.check_limit("control_reply_ms", result["control_reply_max_ms"], 2000)


# They saturate their CPUs and check time limits, so nothing may run beside them.
OVERLOAD_SCENARIOS = ["hardest_case", "retry_storm"]
SCENARIOS = {
    "mixed": Scenario([
        *[FaultSequence(faults.SERVER_FAULTS, FILE_SERVERS)] * 2,
        FaultSequence(faults.SERVER_FAULTS, LOCATION_SERVERS),
        FaultSequence(faults.SERVER_FAULTS, [SYNC_SITE], gap_range_s=(1, 5)),
        FaultSequence(faults.DATA_LOSS_FAULTS, LOCATION_SERVERS[:2], gap_range_s=(2, 10)),
        FaultSequence(faults.CLIENT_FAULTS, CLIENTS, (1, 12), (1, 5)),
    ]),
    "power_loss": Scenario([
        FaultSequence(faults.CRASH_FAULTS, FILE_SERVERS, (0.05, 0.5), (0.2, 2.5)),
        FaultSequence(faults.CRASH_FAULTS, [SYNC_SITE, *FOLLOWERS], (0.05, 1)),
        FaultSequence([faults.jump_clock_between_restarts], FILE_SERVERS, (1, 2), (3, 8)),
        FaultSequence([faults.cut_power], SERVERS, (0.3, 1), (8, 20), len(SERVERS)),
    ]),
    "partitions": Scenario([
        *[FaultSequence([*faults.NETWORK_FAULTS, faults.drop_replies], FILE_SERVERS, (1, 8))] * 2,
        FaultSequence([faults.split_network, faults.stop_server], [SYNC_SITE], (1, 6), (1, 5)),
        FaultSequence([faults.roll_back_machine], LOCATION_SERVERS[:1], (0.5, 3), (2, 6)),
        FaultSequence(faults.CLIENT_FAULTS, CLIENTS, (2, 8), (1, 5)),
    ]),
    "lost_disks": Scenario([
        FaultSequence(faults.DATA_LOSS_FAULTS, [LOST_SERVER], (0.1, 3), (1, 4)),
        *[FaultSequence(faults.DATA_LOSS_FAULTS, [node], (0.1, 3), (1, 4))
          for node in LOCATION_SERVERS[:2]],
        FaultSequence(faults.SERVER_FAULTS, [SYNC_SITE], gap_range_s=(1, 4)),
        FaultSequence(faults.SERVER_FAULTS, FILE_SERVERS),
    ], actors=(LocationActor, ClaimActor, ReleaseMountActor),
        load_options=("--faulted-node", "all", "--lost-server", LOST_SERVER)),
    "membership": Scenario([
        FaultSequence([faults.replace_member], LOCATION_SERVERS[:1], (0.1, 2)),
        FaultSequence(faults.SERVER_FAULTS, [SYNC_SITE], (0.1, 3)),
        FaultSequence(faults.SERVER_FAULTS, LOCATION_SERVERS, (0.1, 3)),
    ], actors=(LocationActor, ReleaseMountActor)),
    "disk_errors": Scenario([
        FaultSequence([faults.fail_disk, faults.fill_disk, faults.slow_disk], targets, (0.1, 3))
        for targets in (FILE_SERVERS, FILE_SERVERS, LOCATION_SERVERS)
    ]),
    "full_disks": Scenario([
        FaultSequence(faults.CRASH_FAULTS, FILE_SERVERS, (0.05, 1), (1, 4)),
        FaultSequence([faults.cut_power_at_directory_change], FILE_SERVERS, (0.3, 2), (2, 6)),
    ], actors=(SpaceActor,), check_load_result=accept_full_disk_errors, load_extension_s=10),
    "repairs": Scenario([
        FaultSequence(faults.CRASH_FAULTS, FILE_SERVERS, (0.05, 0.5), (0.5, 3)),
        FaultSequence(faults.SERVER_FAULTS, SERVERS, (0.1, 3)),
    ], actors=(RepairActor, RestoreActor, RepositoryActor)),
    "racing_tools": Scenario([], actors=(ClaimActor, MountActor, TreeActor, StrictToolActor),
                             load_options=(), check_load_result=check_no_timeout),
    "broken_minority": Scenario([
        FaultSequence([*OUTAGES, faults.stall_disk], [target], WHOLE_ROUND_S, (1, 1))
        for target in (SYNC_SITE, FOLLOWERS[0], LOST_SERVER)
    ], actors=(LocationActor, ProgressActor), check_load_result=check_failover),
    "no_majority": Scenario([], actors=(MajorityActor, MountActor),
                            load_options=("--faulted-node", "sync-site"), load_extension_s=13),
    "restarts": Scenario([
        *[FaultSequence(RESTARTS, FILE_SERVERS, (0.02, 3), (0.5, 3))] * 2,
        FaultSequence(RESTARTS, [SYNC_SITE], (0.02, 3), (1, 4)),
        FaultSequence([faults.throttle_link, faults.reset_connections], HOSTS, (1, 4)),
        FaultSequence(faults.NETWORK_FAULTS, CLIENTS, (1, 8), (1, 5)),
        FaultSequence([faults.fail_disk_calls, faults.fill_disk, faults.stall_disk], CLIENTS,
                      (0.1, 3)),
    ], actors=(LocationActor, ClaimActor, MountActor, TreeActor, CacheActor, AccessActor,
               SnapshotActor, ToolActor)),
    "crash_points": Scenario([
        *[FaultSequence(INTERRUPTED_STARTS, targets, (0.3, 4), (0.2, 3))
          for targets in (FILE_SERVERS[:2], FILE_SERVERS[2:], LOCATION_SERVERS)],
    ], actors=(LocationActor, MountActor, SnapshotActor, ToolActor), workloads=("shared", "bulk")),
    "bit_rot": Scenario([
        *[FaultSequence([faults.corrupt_disk], [node], (0.1, 1), (1, 12))
          for node in (LOST_SERVER, *LOCATION_SERVERS[:2])],
        FaultSequence(faults.CRASH_FAULTS, SERVERS, (0.05, 1), (1, 4)),
    ], actors=(LocationActor, ReleaseMountActor),
        load_options=("--faulted-node", "all", "--lost-server", LOST_SERVER)),
    "restores": Scenario([
        FaultSequence([faults.restore_volume], [LOST_SERVER], (0.1, 2), (1, 4)),
        FaultSequence([faults.crash_server, *faults.NETWORK_FAULTS], SERVERS, (0.1, 3)),
        FaultSequence([faults.crash_server, *faults.NETWORK_FAULTS], [SYNC_SITE, LOST_SERVER],
                      (0.1, 3)),
    ], actors=(ReleaseMountActor,),
        load_options=("--faulted-node", "all", "--lost-server", LOST_SERVER)),
    "recovery_commands": Scenario([
        FaultSequence([destroy_disk, unmount_disk], [LOST_SERVER], (0.5, 8), (4, 9)),
        FaultSequence([*faults.CRASH_FAULTS, *faults.NETWORK_FAULTS], SERVERS, (0.1, 2), (1, 3)),
    ], actors=(RecoveryCommandActor,),
        load_options=("--faulted-node", "all", "--lost-server", LOST_SERVER)),
    "promotions": Scenario([
        FaultSequence([faults.promote_copy], [LOST_SERVER], (8, 10)),
        *[FaultSequence([faults.crash_server, *faults.NETWORK_FAULTS], targets, (0.1, 2))
          for targets in (FILE_SERVERS[:-1], [SYNC_SITE])],
    ], actors=(ReleaseMountActor, RollbackActor),
        load_options=("--faulted-node", "all", "--lost-server", LOST_SERVER)),
    "administration": Scenario([
        FaultSequence(faults.SERVER_FAULTS, FILE_SERVERS, (0.1, 4)),
        FaultSequence(faults.CRASH_FAULTS, FILE_SERVERS, (0.05, 1), (1, 4)),
        FaultSequence([*faults.CRASH_FAULTS, faults.cut_power_at_directory_change],
                      LOCATION_SERVERS, (0.1, 3), (1, 4)),
        FaultSequence(faults.DATA_LOSS_FAULTS, LOCATION_SERVERS[:1], (0.5, 6)),
    ], actors=(MountActor, TreeActor, ReleaseMountActor, SnapshotActor, PlacementActor,
               DirectoryActor), partitions=("data/a", "data/b")),
    "storm_with_crashes": Scenario([
        FaultSequence([*faults.CRASH_FAULTS, *RESTARTS], FILE_SERVERS, (0.05, 1), (1, 4)),
        FaultSequence([faults.drop_replies, faults.stop_server, faults.lose_packets,
                       faults.slow_disk], FILE_SERVERS, (0.1, 3)),
    ], actors=(MountActor, TreeActor, ToolActor),
        workloads=("shared", "retry_storm", "bulk", "bulk_storm")),
    "long_outages": Scenario([
        FaultSequence([faults.isolate_host], CLIENTS[1:], (22, 26), (2, 5)),
        FaultSequence(OUTAGES, FILE_SERVERS[2:], (21, 26), (2, 5)),
        FaultSequence(faults.NETWORK_FAULTS, CLIENTS[:1], (1, 8), (1, 5)),
    ], min_duration_s=32),
    "healthy_mounts": Scenario([], actors=MOUNT_USERS, load_options=(),
                               check_load_result=check_no_timeout),
    "lost_callbacks": Scenario([
        FaultSequence([faults.crash_server, faults.restart_server, faults.reset_connections],
                      FILE_SERVERS[:2], (0.05, 0.5), (4, 10)),
    ], actors=(*MOUNT_USERS, CallbackActor)),
    "mount_outages": Scenario([
        FaultSequence([*OUTAGES, faults.drop_replies, faults.slow_disk],
                      [FILE_SERVERS[0], LOST_SERVER], (0.5, 8), (2, 6)),
        FaultSequence([*faults.NETWORK_FAULTS, *[faults.stop_mounts] * 2], CLIENTS[1:], (0.5, 9),
                      (0.5, 3)),
        FaultSequence(OUTAGES, [SYNC_SITE], (0.5, 4), (4, 10)),
    ], actors=MOUNT_USERS),
    "absent_mounts": Scenario([
        FaultSequence([faults.isolate_host, faults.stop_mounts], CLIENTS[1:2], (22, 24), (1, 4)),
        FaultSequence([faults.isolate_host, faults.stop_mounts], CLIENTS[2:], (4, 7), (4, 8)),
    ], actors=MOUNT_USERS, min_duration_s=32),
    "slow_reboot": Scenario([
        FaultSequence([faults.kill_node, faults.cut_power], [LOST_SERVER], (130, 130), (5, 5)),
    ], actors=(JobActor, ExpiringJobActor), min_duration_s=140),
    "hardest_case": Scenario([
        FaultSequence(OUTAGES, [SYNC_SITE], (1, 6), (1, 3)),
        # A split would also separate clients from file servers, and no limit could hold.
        FaultSequence([fault for fault in faults.SERVER_FAULTS if fault != faults.split_network],
                      FOLLOWERS, (1, 6), (1, 6), target_count=2),
        FaultSequence([faults.slow_disk, faults.stall_disk], FILE_SERVERS, (1, 3), (0.5, 1)),
    ], workloads=("shared", "overload"), load_options=("--faulted-node", "sync-site"),
        check_load_result=check_overload_limits),
}
# Without LocationActor, in whose model only a move changes a volume's server.
SCENARIOS["standby_mixed"] = dataclasses.replace(
    SCENARIOS["mixed"], actors=(ClaimActor, MountActor, TreeActor, ReleaseMountActor, ToolActor),
    has_standbys=True)
SCENARIOS["standby_partitions"] = Scenario([
    FaultSequence([faults.cut_one_way, faults.isolate_from_servers, faults.stop_server,
                   faults.isolate_with_client], FILE_SERVERS, (1, 9), (1, 3)),
    FaultSequence([*faults.NETWORK_FAULTS, faults.drop_replies, faults.reset_connections],
                  FILE_SERVERS, (0.5, 4), (2, 6)),
    FaultSequence(OUTAGES, [SYNC_SITE], (0.5, 4), (2, 8)),
], actors=(MountActor, TreeActor, SnapshotActor, AppendActor), has_standbys=True)
SCENARIOS["standby_lost_disks"] = Scenario([
    FaultSequence([faults.lose_protected_disk], [LOST_SERVER], (0.3, 3), (2, 5)),
    FaultSequence(faults.CRASH_FAULTS, [SYNC_SITE], (0.1, 3), (1, 4)),
], actors=(), load_options=("--faulted-node", "all", "--lost-server", LOST_SERVER),
    has_standbys=True)
SCENARIOS["planned_stops"] = Scenario([
    FaultSequence([faults.shut_down_node, faults.restart_server, faults.end_supervisor],
                  FILE_SERVERS, (0.02, 2), (0.5, 3)),
    FaultSequence([faults.restart_all_servers], CLIENTS[:1], (1, 1), (2, 8)),
    FaultSequence([faults.crash_server, faults.stop_server, faults.drop_replies], SERVERS,
                  (0.1, 3), (2, 8)),
    FaultSequence([faults.isolate_host, faults.stop_mounts], CLIENTS[1:], (0.5, 6), (2, 8)),
], actors=(*DESCRIPTOR_ACTORS, AppendActor, MountActor, TreeActor), has_standbys=True,
    has_zones=True)
SCENARIOS["zone_outages"] = Scenario([
    FaultSequence([faults.isolate_zone], FILE_SERVERS, (9, 13), (2, 8)),
    FaultSequence([faults.cut_power], ZONES["south"], (1, 12), (8, 25), len(ZONES["south"])),
    FaultSequence([faults.shut_down_node, *faults.CRASH_FAULTS], ZONES["north"], (0.1, 2), (3, 9)),
], actors=(MountActor, TreeActor, ReleaseMountActor, SnapshotActor, AppendActor),
    has_standbys=True, has_zones=True)
SCENARIOS["retry_storm"] = dataclasses.replace(SCENARIOS["hardest_case"],
                                               workloads=("shared", "retry_storm"))
# The faults of each sequence are too short for a lease to expire, and their actors accept no error.
SHORT_OUTAGES = [
    FaultSequence([*faults.CRASH_FAULTS, faults.restart_server, faults.stop_server,
                   faults.isolate_host, faults.drop_replies, faults.reset_connections],
                  FILE_SERVERS, (0.1, 3), (0.5, 3)),
    FaultSequence([faults.isolate_host, faults.lose_packets, faults.stop_mounts], CLIENTS[1:],
                  (0.2, 6), (3, 8)),
    FaultSequence([faults.crash_server, faults.stop_server], [SYNC_SITE], (0.5, 3), (4, 10)),
]
LEASE_USERS = (*LEASE_ACTORS, WriteBehindActor)
SCENARIOS["leases"] = Scenario(SHORT_OUTAGES, actors=LEASE_USERS)
SCENARIOS["leases_with_standbys"] = Scenario(SHORT_OUTAGES, actors=LEASE_USERS, has_standbys=True)
SCENARIOS["leases_and_blackouts"] = Scenario([
    FaultSequence([faults.cut_power], SERVERS, (0.3, 1), (6, 12), len(SERVERS)),
], actors=LEASE_USERS)
SCENARIOS["rebuilds"] = Scenario([
    FaultSequence([faults.destroy_two_servers], FILE_SERVERS, WHOLE_ROUND_S, (2, 6)),
    FaultSequence([faults.crash_server, faults.kill_node], [SYNC_SITE], (0.1, 3), (6, 20)),
], actors=(*LEASE_USERS, MountActor, SnapshotActor), min_duration_s=50, load_extension_s=10,
    has_standbys=True, protects_every_volume=True)
SCENARIOS["cpu_division"] = Scenario([
    FaultSequence([faults.reset_connections, faults.lose_packets, faults.drop_replies,
                   faults.slow_disk, faults.crash_server], FILE_SERVERS, (0.1, 2), (1, 4)),
], actors=(*LEASE_USERS, MountActor, MigrationActor), workloads=("shared", "pulses"),
    divides_cpus=True)
