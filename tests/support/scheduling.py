"""The order and the grouping of tests in a parallel run."""

import itertools
from pathlib import Path

import pytest

DURATIONS_PATH = Path(__file__).parents[1] / "durations.txt"
MAX_GROUP_SIZE = 6


def schedule_tests(items):
    """Starts the longest tests first, and gives consecutive short ones the same module cell.

    Otherwise nearly every test would start that cell anew, on another worker.
    """
    lines = DURATIONS_PATH.read_text().splitlines()
    ranks = {line.split(maxsplit=1)[1]: index for index, line in enumerate(lines)}
    items.sort(key=lambda item: ranks.get(item.nodeid, len(ranks)))

    short_items = [item for item in items if "start_module_cell" in item.fixturenames
                   and item.nodeid not in ranks and not item.get_closest_marker("xdist_group")
                   and not item.get_closest_marker("time_limit")]
    for path, module_items in itertools.groupby(short_items, key=lambda item: item.path):
        for index, item in enumerate(module_items):
            item.add_marker(pytest.mark.xdist_group(f"{path.stem}-{index // MAX_GROUP_SIZE}"))
