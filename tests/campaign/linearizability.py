"""Checks one volume name's history of commands against a sequential location database."""

import collections
import math

# `result` is None if the outcome is unknown: the command may take effect at any later time, or
# never. Commands that were refused are absent, since they must have had no effect.
Command = collections.namedtuple("Command", "begin end verb argument result")
# `id` is None while nobody has seen the ID that a create with an unknown outcome allocated.
Entry = collections.namedtuple("Entry", "id server quota_bytes release")
ABSENT = "absent"


def apply_command(state, command):
    """Returns the next state, or None if `command` cannot have its result in `state`."""
    _, _, verb, argument, result = command
    if state == ABSENT:
        if verb == "create":
            return Entry(result, *argument, release=0)
        return state if result == ABSENT else None
    match verb:
        case "show" if result != ABSENT and state in (result, result._replace(id=None)):
            return result
        case "set":
            return state._replace(quota_bytes=argument)
        case "move":
            return state._replace(server=argument)
        case "release" if result in (None, state.release + 1):
            return state._replace(release=state.release + 1)
        case "remove":
            return ABSENT
    return None


def is_linearizable(history):
    """Searches for an order that respects real time (Wing and Gong, with memoization)."""
    pending = [(ABSENT, frozenset(history))]
    visited = set(pending)
    while pending:
        state, remaining = pending.pop()
        first_end = min((command.end for command in remaining if command.result is not None),
                        default=math.inf)
        if first_end == math.inf:
            return True
        # Commands with a result go on the stack last, so that they are tried first.
        for command in sorted(remaining, key=lambda command: command.result is not None):
            if command.begin <= first_end and (next_state := apply_command(state, command)):
                if (node := (next_state, remaining - {command})) not in visited:
                    visited.add(node)
                    pending.append(node)
    return False
