"""Gives a node of a local cell a wrong wall clock."""

from support.cell import BIN_DIRECTORY, run_cellfs
from support.identity import stop_supervisor


def restart_with_clock_offset(cell, node, clock_offset_s):
    stop_supervisor(cell, node)
    run_cellfs("cluster", "start", cell.directory, node, environment={
        **cell.get_environment(), "LD_PRELOAD": BIN_DIRECTORY / "libcellfs_wall_clock_layer.so",
        "CELLFS_CLOCK_OFFSET_S": str(clock_offset_s)})
