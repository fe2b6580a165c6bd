"""Only a fault may delay a call, outdate the kernel's size, or expire a lock or a removed file."""

import collections
import itertools

# Locks and removed open files last 20 s from their renewal, which is at most 6 s old.
MIN_HOLD_DURATION_S = 14
# After the last fault, a call may have to wait for a reconnect, a lease and an abandoned lock.
MAX_DELAY_S = 30
RECONNECT_DELAY_S = 5
# A mount confirms an invalidation without the new size only after this time.
SIZE_UPDATE_TIMEOUT_S = 1

# `kind` is "delay", "expiry" or "former_size". The times are those of time.monotonic.
Symptom = collections.namedtuple("Symptom", "kind message begin end")


def merge_intervals(intervals, begin, end):
    """Returns the union of `intervals` within [begin, end], as disjoint intervals in order."""
    merged = []
    for first, last in sorted((max(first, begin), min(last, end)) for first, last in intervals):
        if merged and first <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], last)
        elif first <= last:
            merged.append([first, last])
    return merged


def is_explained(symptom, fault_intervals):
    kind, _, begin, end = symptom
    if kind == "delay":
        bounds = [(begin, begin), *merge_intervals(fault_intervals, begin, end), (end, end)]
        return all(later[0] - earlier[1] <= MAX_DELAY_S
                   for earlier, later in itertools.pairwise(bounds))
    if kind == "former_size":
        return any(first + SIZE_UPDATE_TIMEOUT_S <= min(last, end)
                   and begin <= last + 2 * RECONNECT_DELAY_S for first, last in fault_intervals)
    outages = [(first, last + RECONNECT_DELAY_S) for first, last in fault_intervals]
    return any(last - first >= MIN_HOLD_DURATION_S
               for first, last in merge_intervals(outages, begin, end))
