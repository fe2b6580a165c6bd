"""The campaign's own checkers, on histories with a known verdict."""

import pytest

from campaign.actors.claims import Call, find_claim_violations
from campaign.linearizability import ABSENT, Command, Entry, is_linearizable

ENTRY = Entry(id=7, server="a", quota_bytes=1, release=0)
MOVED = ENTRY._replace(server="b")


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
