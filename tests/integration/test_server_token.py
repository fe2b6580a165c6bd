"""What the token of file-2 allows with volumes that other servers hold."""

import os
import re
import select
import socket
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cell import run_cellfs, wait_until
from support.identity import issue_token
from support.raw_calls import CallError, call_method

UNASSIGNED = "knows no assignment"


@pytest.fixture(scope="module")
def cell(start_module_cell):
    return start_module_cell(file_servers=3, location_servers=1)


def get_server_token(cell):
    return cell.get_node_config_path("file-2").with_name("server.token")


def call_as_server(cell, node, method, request):
    """Repeats the call while the server is only overloaded."""
    deadline = time.monotonic() + 60
    while True:
        try:
            return call_method(cell, get_server_token(cell), node, method, request)
        except CallError as error:
            if "busy" not in str(error) or UNASSIGNED in str(error) or time.monotonic() > deadline:
                return f"error: {error}"


def make_request_id():
    return f"request_id {{ client_id: {uuid.uuid4().int >> 65} }}"


def create_volume(cell, *replica_servers):
    """Its read-write copy is on file-0, and differs from its release. Returns the name and ID."""
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/released", b"text")
    cell.run("volume", "add-replica", name, *replica_servers)
    cell.run("volume", "release", name)
    cell.write_file(f"{name}:/unreleased", b"text")
    return name, cell.run_json("volume", "show", name)["id"]


def test_token_reads_no_copy_of_another_volume(cell):
    name, volume_id = create_volume(cell, "file-1")
    cell.run("volume", "add-standby", name, "file-1")
    cell.run("acl", "set", f"{name}:/", "system:authuser", "read")
    cell.read_file(f"{name}:/released", token_file=get_server_token(cell), status=1)
    volume = f"volume_id: {volume_id}"
    calls = [("file-0", "OpenDump", volume),
             ("file-0", "MeasureDifference", f"source {{ {volume} }}"),
             ("file-1", "OpenDump", f"{volume} is_replica: true"),
             ("file-1", "OpenDump", f"{volume} is_standby: true snapshot_id: 1")]
    with ThreadPoolExecutor(len(calls)) as executor:
        for reply in executor.map(lambda call: call_as_server(cell, *call), calls):
            assert UNASSIGNED in reply
    assert name not in call_as_server(cell, "file-0", "ListLocalVolumes", "")

    cell.run("volume", "add-standby", name, "file-2")
    assert "chunk" in call_as_server(cell, "file-0", "OpenDump", volume)
    assert name in call_as_server(cell, "file-0", "ListLocalVolumes", "")


def test_holder_of_a_read_only_copy_reads_only_releases(cell):
    name, volume_id = create_volume(cell, "file-2")
    cell.run("volume", "snapshot", name)
    listing = call_as_server(cell, "file-0", "ListLocalVolumes",
                             f"volume_ids: {volume_id} includes_snapshots: true")
    ids = {label: snapshot_id for snapshot_id, label in re.findall(
        r'snapshots \{\s*id: (\d+)[^}]*labels: "(backup|release/1)"', listing)}
    volume = f"volume_id: {volume_id}"
    assert "chunk" in call_as_server(cell, "file-0", "OpenDump",
                                     f"{volume} snapshot_id: {ids['release/1']}")
    for request in volume, f"{volume} snapshot_id: {ids['backup']}":
        assert "only the releases" in call_as_server(cell, "file-0", "OpenDump", request)


def test_token_stages_no_data_in_another_volume(cell):
    name, volume_id = create_volume(cell, "file-1")
    cell.run("volume", "add-standby", name, "file-1")
    volume = f"volume_id: {volume_id}"
    source = f'source {{ {volume} server: "file-2" snapshot_id: 99 }}'
    for method, request, message in [
        ("StageRelease", f'{source} entry {{ id: {volume_id} server: "file-2" }}', UNASSIGNED),
        ("StageMove", f"{source} job_id: 9999", UNASSIGNED),
        ("PrepareStandby", volume, UNASSIGNED),
        ("FillStandby", f"{volume} {source}", "has ended"),
        ("CheckStandby", volume, "has no standby"),
    ]:
        assert message in call_as_server(cell, "file-1", method, request)

    lease = call_as_server(cell, "file-1", "RenewStandbyLease", "")
    last_id = int(re.search(r"last_attachment_id: (\d+)", lease)[1])
    batch = f"runs {{ {volume} attachment_id: {last_id} first_sequence: 1 }}"
    assert "has ended" in call_as_server(cell, "file-1", "ShipCommits", batch)
    primary_token = cell.get_node_config_path("file-0").with_name("server.token")
    assert "has ended" not in call_method(cell, primary_token, "file-1", "ShipCommits", batch)


def test_server_does_not_pull_another_volume_into_a_copy_of_the_caller(cell):
    _, other_id = create_volume(cell, "file-1")
    own_name = cell.create_volume("--server", "file-2")
    cell.run("volume", "add-replica", own_name, "file-1")
    own_id = cell.run_json("volume", "show", own_name)["id"]
    for source in (f'volume_id: {other_id} server: "file-0"',
                   f'volume_id: {own_id} server: "file-0"',
                   f'volume_id: {other_id} server: "file-2"'):
        assert "the source must be" in call_as_server(
            cell, "file-1", "StageRelease", f"source {{ {source} }} entry {{ id: {own_id} }}")


def test_move_does_not_use_a_copy_that_another_server_has_staged(cell):
    name = cell.create_volume("--server", "file-0")
    cell.write_file(f"{name}:/file", b"text")
    volume_id = cell.run_json("volume", "show", name)["id"]
    # file-1 has no entry of the volume. The pull fails, but leaves an empty copy.
    request = f'source {{ volume_id: {volume_id} server: "file-2" snapshot_id: 9 }} job_id: 9999'
    assert UNASSIGNED not in call_as_server(cell, "file-1", "StageMove", request)
    with pytest.raises(CallError, match=UNASSIGNED):
        call_method(cell, cell.get_node_config_path("file-0").with_name("server.token"), "file-1",
                    "StageMove", request.replace("file-2", "file-0"))
    cell.run("volume", "move", name, "file-1")
    assert cell.read_file(f"{name}:/file") == b"text"


def test_returned_entry_cannot_add_a_server(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name, volume_id = create_volume(cell, "file-2")
    feed = call_as_server(cell, "location-0", "FollowVolumes", 'server: "file-2"')
    entry = re.search(rf"^volumes \{{\n(  id: {volume_id}\n.*?)^\}}", feed, re.M | re.S)[1]
    position = re.search(r"^freshness \{(.*?)\}", feed, re.M | re.S)[1]
    generation = int(re.search(r"applied_index: (\d+)", position)[1]) + 1000
    # Any server can claim that the database has lost changes, which the servers may then return.
    position = re.sub(r"applied_index: \d+", f"applied_index: {generation}", position)
    server = re.search(r'^servers \{\n(  name: "file-2".*?)^\}', feed, re.M | re.S)[1]
    call_as_server(cell, "location-0", "RegisterServer",
                   f"{make_request_id()} server {{ {server} }} last_position {{ {position} }}")
    assert "vouch_generation" in call_as_server(cell, "location-0", "FollowVolumes",
                                                'server: "file-2"')

    forged = re.sub(r"(?m)^  generation: \d+", f"generation: {generation}", entry)
    reply = call_as_server(
        cell, "location-0", "ReportProgress",
        f"{make_request_id()} copies {{ is_cached_entry: true "
        f'volume {{ {forged} standby {{ server: "file-2" }} }} }}')
    assert name in reply and "standby {" not in reply
    assert not cell.run_json("volume", "show", name).get("standby")


def test_only_a_new_token_registers_another_host(start_cell, tmp_path):
    cell = start_cell(file_servers=3, location_servers=1)
    cell.kill_node("file-2")

    def register_host(host, kind="FILE"):
        return call_as_server(
            cell, "location-0", "RegisterServer", f'{make_request_id()} server {{ name: "file-2" '
            f'kind: SERVER_KIND_{kind} address: "{host}:1" control_address: "{host}:1" '
            f'supervisor_address: "{host}:1" }}')

    config_path = cell.get_node_config_path("file-2")
    host, other_host = cell.get_address("file-2")[0], "127.0.0.1"
    assert "error" not in register_host(host)
    assert "not a location server" in register_host(host, kind="LOCATION")
    run_cellfs("server", "renew", "--config", config_path)
    assert "needs a new token" in register_host(other_host)
    cell.run("server", "invite", "file-2", "--output", tmp_path / "invitation")
    run_cellfs("server", "enrol", tmp_path / "invitation", "--config", config_path)
    assert "error" not in register_host(other_host)


def test_file_server_has_no_key_that_signs_tokens_or_certificates(cell):
    directory = cell.get_node_config_path("file-2").parent
    secrets = [(cell.directory / "secrets" / name).read_bytes().splitlines()[1]
               for name in ("token-signing.key", "ca.key")]
    for parent, _, names in os.walk(directory):
        for path in (directory / parent / name for name in names):
            if path.suffix in (".key", ".pem", ".toml", ".token"):
                assert not any(secret in path.read_bytes() for secret in secrets), path


def stage_from_other_host(cell):
    """Returns the reply, unless file-1 connects to the address that file-2 names as its own."""
    with socket.create_server(("127.0.0.1", 0)) as other_host, ThreadPoolExecutor() as executor:
        address = "%s:%d" % other_host.getsockname()
        reply = executor.submit(
            call_as_server, cell, "file-1", "StageMove", 'job_id: 9999 source { volume_id: 99999 '
            f'server: "file-2" snapshot_id: 9 address: "{address}" }}')
        while not reply.done():
            if select.select([other_host], [], [], 0.1)[0]:
                other_host.close()
                pytest.fail("file-1 would have presented its token to another host")
        return reply.result()


def test_source_address_cannot_name_another_host(cell):
    name = cell.create_volume("--server", "file-2")
    cell.run("volume", "add-replica", name, "file-1")
    cell.run("volume", "release", name)
    assert "volume 99999" in stage_from_other_host(cell)  # The real file-2 has answered the pull.


def wait_for_entry_cache(cell, node, text):
    path = cell.get_data_directory(node) / "location-entries"
    wait_until(lambda: path.exists() and text.encode() in path.read_bytes())


def restart_in_outage(cell, node, keeps_entry_cache):
    cell.kill_node("location-0")
    cell.kill_node(node)
    if not keeps_entry_cache:
        (cell.get_data_directory(node) / "location-entries").unlink()
    cell.run("cluster", "start", cell.directory, node, "--timeout", 1, status=None)
    wait_until(lambda: "error" not in call_as_server(cell, node, "ListLocalVolumes", ""), 120)


@pytest.mark.parametrize("keeps_entry_cache, message",
                         [(True, "volume 99999"), (False, "address of file-2 is unknown")])
def test_source_address_cannot_name_another_host_after_a_restart_in_an_outage(
        start_cell, keeps_entry_cache, message):
    cell = start_cell(file_servers=3, location_servers=1)
    wait_for_entry_cache(cell, "file-1", "%s:%d" % cell.get_address("file-2"))
    restart_in_outage(cell, "file-1", keeps_entry_cache)
    assert message in stage_from_other_host(cell)


def call_as_source(cell, method, request):
    return call_method(cell, cell.get_node_config_path("file-0").with_name("server.token"),
                       "file-1", method, request)


def test_only_the_source_confirms_a_move(cell):
    name = cell.create_volume("--server", "file-0")
    volume_id = cell.run_json("volume", "show", name)["id"]
    cell.run("volume", "move", name, "file-1")
    copies = call_method(cell, issue_token(cell, "admin"), "file-1", "ListStoredCopies",
                         f"volume_id: {volume_id}")
    job_id = re.search(r"job_id: (\d+)", copies)[1]
    decision = f"volume_id: {volume_id} job_id: {job_id}"
    assert UNASSIGNED in call_as_server(cell, "file-1", "DecideMove", decision)
    assert "is_published: true" in call_as_source(cell, "DecideMove", decision)


def test_only_the_source_discards_a_staged_copy_after_a_restart(start_cell):
    cell = start_cell(file_servers=3, location_servers=1)
    name, volume_id = create_volume(cell, "file-1")
    wait_for_entry_cache(cell, "file-1", name)
    restart_in_outage(cell, "file-1", keeps_entry_cache=True)
    cell.kill_node("file-0")
    with pytest.raises(CallError, match="file-0") as error:  # The pull leaves an empty copy.
        call_as_source(cell, "StageMove", f'source {{ volume_id: {volume_id} server: "file-0" '
                       "snapshot_id: 9 } job_id: 9999")
    assert UNASSIGNED not in str(error.value)
    decision = f"volume_id: {volume_id} job_id: 9999"
    assert UNASSIGNED in call_as_server(cell, "file-1", "DecideMove", decision)
    call_as_source(cell, "DecideMove", decision)
    assert "error" not in call_as_server(cell, "file-1", "DecideMove", decision)  # No copy is left.
