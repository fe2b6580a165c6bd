"""The campaign's own checkers, on histories with a known verdict."""

import contextlib
import errno
import os
import random
import subprocess

import pytest

from campaign.actors.claims import Call, find_claim_violations
from campaign.actors.descriptors import find_append_violations
from campaign.actors.mounts import encode_number, overlaps_outage
from campaign.actors.names import ReplacedFile, check_refusal
from campaign.disk_errors import DiskError, DiskFault, find_spurious_errors
from campaign.file_model import OPEN_MODES, CheckedFile, FileModel, WrongResult
from campaign.findings import Findings
from campaign.linearizability import ABSENT, Command, Entry, is_linearizable
from campaign.outages import Symptom, is_explained
from campaign.scenarios import check_overload_limits
from support.cell import REPOSITORY_ROOT

ENTRY = Entry(id=7, server="a", quota_bytes=1, release=0)
MOVED = ENTRY._replace(server="b")
ROCKSDB_FRAME = "<null> <null> (librocksdb.so.7.8+0x79af10)"
OWN_FRAME = "cellfs::store::KeyIndex::get src/store/key_index.cc:64:18 (cellfs-fileserver+0x5e67c1)"


def make_show(begin, result):
    return Command(begin, begin + 1, "show", None, result)


@pytest.mark.parametrize("commands, is_expected_linearizable", [
    ([make_show(2, ENTRY)], True),
    ([make_show(2, ABSENT)], False),
    ([make_show(2, ENTRY._replace(id=8))], False),
    ([Command(0, 1, "create", ("b", 2), 8)], False),
    ([Command(2, 9, "move", "b", "done"), make_show(3, ENTRY), make_show(5, MOVED)], True),
    ([Command(2, 9, "move", "b", "done"), make_show(3, MOVED), make_show(5, ENTRY)], False),
    ([Command(2, 3, "move", "b", None), make_show(4, ENTRY), make_show(6, MOVED)], True),
    ([Command(2, 3, "move", "b", "done"), make_show(4, ENTRY)], False),
    ([Command(2, 5, "release", None, 2), Command(3, 6, "release", None, 1)], True),
    ([Command(2, 5, "release", None, 1), Command(3, 6, "release", None, 1)], False),
])
def test_linearizability_verdict(commands, is_expected_linearizable):
    create = Command(0, 1, "create", (ENTRY.server, ENTRY.quota_bytes), ENTRY.id)
    assert is_linearizable([create, *commands]) == is_expected_linearizable


@pytest.mark.parametrize("calls, expected_kinds", [
    ([(2, 9, "RepairVolume", 5), (3, 4, "AcquireClaim", 6)], set()),
    ([(2, 3, "AcquireClaim", 6), (4, 5, "RepairVolume", 5)], {"double_claim"}),
    ([(2, 3, "AcquireClaim", 5)], {"double_claim"}),
    ([(2, 3, "AcquireClaim", 4)], {"double_claim"}),
    ([(2, 3, "CloneVolumes", 0), (4, 5, "RenewClaim", 5)], {"double_claim"}),
    ([(2, 3, "ReleaseClaim", 5), (4, 5, "RepairVolume", 5)], {"double_claim"}),
    ([(8, 9, "RenewClaim", 5), (15, 16, "RepairVolume", 5)], set()),
    ([(15, 16, "RepairVolume", 5)], {"expired_claim"}),
])
def test_claim_verdict(calls, expected_kinds):
    history = [Call(*call, has_succeeded=True) for call in [(0, 1, "AcquireClaim", 5), *calls]]
    assert {kind for kind, _ in find_claim_violations(history)} == expected_kinds


@pytest.mark.parametrize("error, is_expected_spurious", [
    (DiskError("EIO", "file-1: cannot read", 4, 5.5), False),
    (DiskError("damaged_dump", "home.1", 4, 7), False),
    (DiskError("EIO", "file-2: cannot read", 5, 6), True),
    (DiskError("EIO", "file-1: cannot read", 6.1, 7), True),
    (DiskError("EIO", "", 5, 6), True),
    (DiskError("ENOSPC", "file-1: full", 5, 6), True),
])
def test_disk_error_verdict(error, is_expected_spurious):
    fault = DiskFault(["EIO", "damaged_dump"], "file-1", 5, 6)
    assert bool(find_spurious_errors([error], [fault])) == is_expected_spurious


def test_lost_lock_needs_an_outage_of_its_mount():
    error = DiskError("EIO", "the lock was lost", 0, 30)
    assert overlaps_outage(error, [(1, 2), (3, 25)])
    assert not overlaps_outage(error, [(second, second + 1) for second in range(0, 30, 5)])


@pytest.mark.parametrize("kind, fault_intervals, is_expected_explained", [
    ("delay", [], False),
    ("delay", [(0, 90), (170, 200)], False),
    ("delay", [(90, 120)], False),
    ("delay", [(90, 150), (95, 105)], True),
    ("delay", [(120, 121), (140, 141)], True),
    ("expiry", [], False),
    ("expiry", [(0, 105)], False),
    ("expiry", [(110, 115), (130, 135)], False),
    ("expiry", [(110, 115), (118, 123)], True),
    ("former_size", [], False),
    ("former_size", [(110, 110.5)], False),
    ("former_size", [(70, 80)], False),
    ("former_size", [(90, 95)], True),
])
def test_symptom_verdict(kind, fault_intervals, is_expected_explained):
    assert is_explained(Symptom(kind, "", 100, 160), fault_intervals) == is_expected_explained


def test_file_model_agrees_with_a_local_file_system(tmp_path):
    generator, model, path = random.Random(1), FileModel(), tmp_path / "file"
    path.touch()
    with contextlib.ExitStack() as stack:
        # A local file system requires aligned buffers for O_DIRECT.
        files = [stack.enter_context(contextlib.closing(CheckedFile(path, mode, model, "local")))
                 for mode in OPEN_MODES if "O_DIRECT" not in mode]
        for _ in range(2000):
            generator.choice(files).perform_operation(generator)
    assert model.contents and path.read_bytes() == model.contents


@pytest.mark.parametrize("operation, stored_contents", [
    *((name, b"newer") for name in ("seek_end", "read_attributes", "write_at_end", "send_file")),
    *((name, b"old") for name in ("read_file", "send_file", "read_mapping")),
    ("read_mapping", b""),
])
def test_file_model_detects_a_wrong_result(tmp_path, operation, stored_contents):
    model, path = FileModel(), tmp_path / "file"
    model.apply_write(b"new", 0)
    path.write_bytes(stored_contents)
    with contextlib.closing(CheckedFile(path, "O_RDWR", model, "local")) as file:
        file.map_file(None)
        with pytest.raises(WrongResult if stored_contents else OSError):
            getattr(file, operation)(random.Random(1))


@pytest.mark.parametrize("numbers, expected_count", [
    ([1, 0], 0), ([0, 2, 1], 0), ([0, 2], 1), ([0, 1, 2, 2], 1), ([0, 1, 3], 1)])
def test_append_verdict(numbers, expected_count):
    log = b"".join(map(encode_number, numbers))
    assert len(find_append_violations(log, range(3), {0, 1})) == expected_count


@pytest.mark.parametrize("has_gaps", [False, True])
def test_replaced_file_must_be_current_and_linked(tmp_path, has_gaps):
    file, generator = ReplacedFile("file", has_gaps), random.Random(1)
    file.write_version(tmp_path, 1)
    file.read_version(tmp_path, generator)
    file.min_number = 2
    with pytest.raises(WrongResult):
        file.read_version(tmp_path, generator)
    (tmp_path / file.name).unlink()
    with pytest.raises(FileNotFoundError):
        file.read_version(tmp_path, generator)


def test_refusal_verdict(tmp_path):
    check_refusal(errno.EEXIST, os.mkdir, tmp_path)
    with pytest.raises(FileExistsError):
        check_refusal(errno.EROFS, os.mkdir, tmp_path)
    with pytest.raises(WrongResult):
        check_refusal(errno.EROFS, os.mkdir, tmp_path / "new")


@pytest.mark.parametrize("frame, expected_status", [(ROCKSDB_FRAME, 0), (OWN_FRAME, 1)])
def test_race_is_ignored_only_inside_rocksdb(frame, expected_status):
    report = f"""WARNING: ThreadSanitizer: data race (pid=165)
  Write of size 8 at 0x7284 by thread T40:
    #0 memcpy <null> (cellfs-fileserver+0x295578)
    #1 {frame}

  Previous read of size 4 at 0x7284 by thread T37:
    #0 memcmp <null> (cellfs-fileserver+0x21d620)
    #1 {ROCKSDB_FRAME}
    #2 {OWN_FRAME}

SUMMARY: ThreadSanitizer: data race
"""
    command = ["awk", "-f", REPOSITORY_ROOT / "tests/sanitizer_reports.awk"]
    assert subprocess.run(command, input=report, text=True).returncode == expected_status


@pytest.mark.parametrize("changed_fields, expected_kinds", [
    ({}, []), ({"busy_reply_max_ms": 201}, ["time_limit"]),
    ({"control_reply_max_ms": 2001}, ["time_limit"]), ({"read_ms": 10_001}, ["time_limit"] * 2),
    ({"busy_reply_count": 0}, ["invalid_round"])])
def test_overload_verdict(changed_fields, expected_kinds):
    result = {"busy_reply_count": 1, "busy_reply_max_ms": 200, "control_reply_max_ms": 2000,
              "read_ms": 10_000, **changed_fields}
    result["groups"] = dict.fromkeys(["cached_lab", "uncached_lab"],
                                     {"read": {"max_ms": result["read_ms"]}})
    findings = Findings()
    check_overload_limits(result, findings)
    assert [violation.partition(":")[0] for violation in findings.violations] == expected_kinds


def test_mutations_apply_to_the_sources():
    patch_paths = sorted(REPOSITORY_ROOT.glob("tests/campaign/mutations/*.patch"))
    assert patch_paths
    subprocess.run(["git", "apply", "--check", "-C0", *patch_paths], cwd=REPOSITORY_ROOT,
                   check=True)
