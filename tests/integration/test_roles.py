"""Every method on every port against every kind of caller."""

import re
import subprocess
import tomllib

import pytest

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, wait_until
from support.identity import create_user

ADMINISTRATORS = {"initial_administrator", "administrator"}
OPERATORS = ADMINISTRATORS | {"operator"}
BACKUP = ADMINISTRATORS | {"backup"}
MEMBERS = {"location_server"}
SERVERS = MEMBERS | {"file_server"}
USERS = OPERATORS | BACKUP | SERVERS | {"user", "gateway"}
ANYONE = USERS | {"anonymous"}
INVALID_CALLERS = {"expired", "forged", "other_cell", "revoked", "disabled", "invitation"}

# Who passes the role check. The handlers then check ACLs, owners and maintainers.
TABLE = [
    (ANYONE, "GetAttributes GetManyAttributes Lookup ListDirectory ReadFile GetAcl SeekFile"),
    (ANYONE, "GetExtendedAttributes GetVolumeInfo ListChanges CreateFile WriteFile SetAttributes"),
    (ANYONE, "RemoveFile RenameFile LinkFile PunchHole SetAcl SetExtendedAttribute SetLock"),
    (ANYONE, "TestLock RenewHolds AwaitAcknowledgement RenewLease SurrenderLease PresentReceipts"),
    (ANYONE, "AcquireVolumeLease ApplyChanges ReleaseVolumeLease"),
    (ANYONE, "AllocateRange ListSubdirectories SelectPrivateInodes"),
    (ANYONE, "LookupVolume ListServers ConfirmMajority GetIdentity LogIn LogOut EnrolServer"),
    (USERS, "ListVolumes StartJob WatchJobs ListJobs CancelJob RenewToken DiffVolume"),
    (USERS, "AwaitNameChange ListFileAudit ChangeOwnerSnapshot"),
    (USERS, "LookupPrincipals ListPrincipals CreatePrincipals UpdatePrincipal ChangeGroupMembers"),
    (OPERATORS, "UpdateVolume AllocateIds UndeleteVolume RetireStore UpdateServer ListTokenKeys"),
    (OPERATORS, "SampleLoad SetUserCap AcceptLoss AddPartition GetReplicaState FindRevokedAccess"),
    (OPERATORS, "GetSupervisorStatus ControlServer ReadServerLog"),
    (OPERATORS | SERVERS, "GetServerStatus"),
    (OPERATORS | BACKUP, "CreateVolumes CloneVolumes SetSnapshotLabels"),
    (OPERATORS | BACKUP, "AcquireClaim RenewClaim ReleaseClaim ListClaims ListPartitions"),
    (OPERATORS | BACKUP, "CheckVolumes RepairVolume ListStoredCopies"),
    (OPERATORS | BACKUP | SERVERS, "ListLocalVolumes"),
    (BACKUP, "BeginRestore WriteRestore CommitRestore ApplyRevocations"),
    (BACKUP | SERVERS, "OpenDump ReadDump RenewDump FollowPrincipals"),
    (SERVERS, "RegisterServer FollowVolumes ReportProgress StageRelease StageMove DecideMove"),
    (SERVERS, "MeasureDifference"),
    (SERVERS, "ProposeStandbyChanges PrepareStandby FillStandby RenewStandbyLease ShipCommits"),
    (SERVERS, "ShipCommitsWithCredit"),
    (SERVERS, "GetPairPosition CheckStandby AnnouncePromotion ProbePrimary"),
    (OPERATORS, "RemoveVolume SetStandby SetStandbyDefault GetProtectionStatus"),
    (SERVERS, "ReportLoad ReportPositions RecoverPrincipals"),
    (OPERATORS, "ChangeTemporaryReplicas ApplyPlan"),
    (USERS, "IssueJobToken"),
    ({"gateway"}, "IssueGatewayToken"),
    (MEMBERS, "DeliverRaftMessages ForwardCommand ReadSnapshot ForwardVouch"),
    (ADMINISTRATORS, "IssueTokens InviteServer RevokeServer UpdateTokenKeys DamageVolume"),
    (ADMINISTRATORS, "SyncPrincipals"),
    (ADMINISTRATORS, "ChangeMember VouchForDisk ImportDatabase ListAuditRecords SkipLostNumbers"),
]
ALLOWED_CALLERS = {method: callers for callers, methods in TABLE for method in methods.split()}
# No port serves them.
INTERNAL_COMMANDS = {"ChangeTemporaryReplicas", "ApplyPlan", "SkipLostNumbers"}
NOTIFICATIONS = {"Invalidate", "QueryOpenFiles", "RecallLease"}

# Values of ErrorCode.
INVALID_ARGUMENT, UNSUPPORTED, UNAUTHENTICATED, ACCESS_DENIED = 2, 3, 5, 6


def read_method_ids():
    text = "".join(path.read_text() for path in (REPOSITORY_ROOT / "proto").glob("*.proto"))
    ids = dict(re.findall(r"message (\w+) \{\s*option \(method\) = \{\s*id: (\d+)", text))
    assert len(ids) == text.count("option (method)")
    return ids


def forge_token(genuine_path, forged_path):
    """Replaces the name in a token and keeps its signature."""
    prefix, digits = genuine_path.read_text().strip().split(".")
    forged_path.write_text(f"{prefix}.{bytes.fromhex(digits).replace(b'admin', b'nimda').hex()}")
    return forged_path


@pytest.fixture(scope="module")
def cell(start_module_cell):
    return start_module_cell(location_servers=1)


@pytest.fixture(scope="module")
def token_files(cell, start_module_cell):
    files = {name: create_user(cell, name) for name in ("revoked", "disabled", "user")}
    files["expired"] = create_user(cell, "expired", "--lifetime", "1s")
    files["gateway"] = create_user(cell, "gateway", "--gateway")
    cell.run("user", "revoke", "revoked")
    cell.run("user", "disable", "disabled")
    groups = {"backup": "backup", "administrator": "administrators", "operator": "operators"}
    for name, group in groups.items():
        files[name] = create_user(cell, name)
        cell.run("group", "add", f"system:{group}", name)
    files |= {
        "anonymous": "",
        "initial_administrator": cell.directory / "admin.token",
        "file_server": cell.directory / "nodes/file-0/server.token",
        "location_server": cell.directory / "nodes/location-0/server.token",
        "other_cell": start_module_cell(location_servers=1).directory / "admin.token",
        "forged": forge_token(cell.directory / "admin.token", cell.directory / "forged.token"),
        "invitation": cell.directory / "invitation",
    }
    cell.run("server", "invite", "file-9", "--output", files["invitation"])
    wait_until(lambda: cell.run("whoami", token_file=files["expired"], status=None).returncode)
    # The operator's role is the last change that the server and its supervisor must receive.
    for verb in ("status", "logs"):
        wait_until(lambda: cell.run(
            "server", verb, "file-0", token_file=files["operator"], status=None).returncode == 0)
    return files


def call_methods(cell, token_file, method_ids):
    """Returns, for each method, the set of error codes from the ports that serve it."""
    codes = {method: set() for method in method_ids}
    for server in tomllib.loads(cell.config_path.read_text())["servers"]:
        for port in ("address", "control_address", "supervisor_address"):
            output = subprocess.check_output([
                BIN_DIRECTORY / "cellfs-call-methods", cell.config_path, token_file,
                server["name"], server[port], *method_ids.values()])
            for method, code in zip(method_ids, output.split(), strict=True):
                codes[method] |= {int(code)} - {UNSUPPORTED}
    return codes


def get_expected_codes(method, caller):
    if caller in INVALID_CALLERS:
        return {UNAUTHENTICATED}
    if method in NOTIFICATIONS or method in INTERNAL_COMMANDS:
        return set()
    if caller in ALLOWED_CALLERS[method]:
        return {INVALID_ARGUMENT}
    return {UNAUTHENTICATED if caller == "anonymous" else ACCESS_DENIED}


def test_table_has_a_row_for_every_method():
    assert set(read_method_ids()) == set(ALLOWED_CALLERS) | NOTIFICATIONS


@pytest.mark.parametrize("caller", sorted(ANYONE | INVALID_CALLERS))
def test_caller_passes_exactly_the_role_checks_in_the_table(cell, token_files, caller):
    method_ids = read_method_ids()
    assert call_methods(cell, token_files[caller], method_ids) == {
        method: get_expected_codes(method, caller) for method in method_ids}
