"""P4: tools contend for claims, outlive them and then try to commit."""

import collections
import functools
import time

from campaign.actors.actor import Actor
from campaign.bridge import Bridge
from campaign.testbed import CLIENTS, FILE_SERVERS

CLAIM_DURATION_S = 10

Call = collections.namedtuple("Call", "begin end method fencing_number has_succeeded")


def find_claim_violations(calls):
    """Yields (kind, description) for the calls on one volume."""
    successes = [call for call in calls if call.has_succeeded]
    grants = [call for call in successes if call.method == "AcquireClaim"]
    uses = [call for call in successes if call.method in ("RenewClaim", "RepairVolume")]
    for number, count in collections.Counter(grant.fencing_number for grant in grants).items():
        if count > 1:
            yield "double_claim", f"fencing number {number} was granted {count} times"

    # In time order: every claim up to `fenced_number` has certainly ended. A grant or a clone ends
    # those that were granted before it began.
    fenced_number = granted_number = 0
    numbers_at_begin = {}
    steps = [(call.begin, False, call) for call in successes]
    for _, is_end, call in sorted(steps + [(call.end, True, call) for call in successes]):
        if not is_end:
            numbers_at_begin[call] = granted_number
            if call.method != "ReleaseClaim" and 0 < call.fencing_number <= fenced_number:
                yield "double_claim", f"{call} succeeded after claim {fenced_number} had ended"
        elif call.method == "AcquireClaim":
            granted_number = max(granted_number, call.fencing_number)
            fenced_number = max(fenced_number, call.fencing_number - 1)
        elif call.method == "ReleaseClaim":
            fenced_number = max(fenced_number, call.fencing_number)
        elif call.method == "CloneVolumes":
            fenced_number = max(fenced_number, numbers_at_begin[call])

    previous_calls = {}
    for call in sorted(calls):
        previous = previous_calls.get(call.fencing_number, call)
        if previous.has_succeeded and call.begin > previous.end + CLAIM_DURATION_S and call in uses:
            yield "expired_claim", f"{call} succeeded, and the last renewal was {previous}"
        previous_calls[call.fencing_number] = call


class Holder:
    def __init__(self, bridge, volume_id, calls):
        self.bridge = bridge
        self.volume_id = volume_id
        self.calls = calls

    def call(self, method, **request):
        """Records the call. Returns its fencing number, or 0."""
        begin = time.monotonic()
        request |= ({"volume_ids": [self.volume_id]} if method == "CloneVolumes"
                    else {"volume_id": self.volume_id})
        reply = self.bridge.call(method, **request)
        has_succeeded = reply is not None and "error" not in reply.get("results", [{}])[0]
        is_grant = has_succeeded and method == "AcquireClaim"
        number = int((reply["claim"] if is_grant else request).get("fencing_number", 0))
        self.calls.append(Call(begin, time.monotonic(), method, number, has_succeeded))
        return number

    def use_claim(self, generator, number):
        if generator.random() < 0.8:
            self.call("RenewClaim", fencing_number=number)
        else:
            self.call("RepairVolume", fencing_number=number, rebuilds_structure=True)
        time.sleep(generator.uniform(0, 0.03))


class ClaimActor(Actor):
    def __init__(self, testbed, seed):
        super().__init__(testbed, seed)
        self.volume_ids = {
            node: testbed.run_json("volume", "create", f"claimed.{node}", "--server", node)["id"]
            for node in FILE_SERVERS[:2]}
        self.calls = {node: [] for node in self.volume_ids}

    def run_operations(self):
        self.run_threads([functools.partial(self.run_holder, host, node)
                          for host in CLIENTS for node in self.volume_ids])

    def run_holder(self, host, node, generator):
        holder = Holder(Bridge(self.testbed, host, node), self.volume_ids[node], self.calls[node])
        ended_number = 0
        while self.is_running():
            holder.call("CloneVolumes", labels=["backup"])
            holder.use_claim(generator, ended_number)
            if not (number := holder.call("AcquireClaim", holder=host, max_wait_ms=300)):
                continue
            if generator.random() < 0.004 and time.monotonic() + CLAIM_DURATION_S < self.end_time:
                self.findings.fault_counts["stop_claim_holder"] += 1
                time.sleep(CLAIM_DURATION_S + 0.5)
            for _ in range(generator.randint(1, 4)):
                holder.use_claim(generator, number)
            ended_number = holder.call("ReleaseClaim", fencing_number=number)
        holder.bridge.process.kill()

    def check_outcome(self):
        for calls in self.calls.values():
            self.findings.operation_counts["claim"] += sum(call.has_succeeded for call in calls)
            for violation in find_claim_violations(calls):
                self.add_violation(*violation)
