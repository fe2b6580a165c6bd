"""Observes the checkpoints of a file server that has one partition."""

import io
import time

from support.cell import wait_until

CHECKSUM_BYTES = 8
POSITION_FIELD_NUMBER = 5  # In StoreCheckpoint.
FIXED64_WIRE_TYPE = 1
STATUS_INTERVAL_S = 1  # A file server collects its metrics this often.


def read_varint(stream):
    (byte,) = stream.read(1)
    return byte if byte < 0x80 else byte & 0x7f | read_varint(stream) << 7


def read_checkpoint_position(path):
    """Returns the log position in the checkpoint file at `path`."""
    stream = io.BytesIO(path.read_bytes()[CHECKSUM_BYTES:])
    while True:
        field_number, wire_type = divmod(read_varint(stream), 8)
        if field_number > POSITION_FIELD_NUMBER:
            return 0  # Protobuf omits a field with the default value.
        value = stream.read(8) if wire_type == FIXED64_WIRE_TYPE else read_varint(stream)
        if field_number == POSITION_FIELD_NUMBER:
            return value


def get_log_position(cell, node):
    return sum(metric["value"] for metric in cell.run_json("server", "status", node)["metrics"]
               if metric["name"].startswith("cellfs_partition_syncs_total"))


def wait_for_checkpoint(cell, node):
    """Returns when both copies of the tables of `node` hold all commits, and one exceeds 50 kB.

    A stop can interrupt a checkpoint. Its table is then redundant, so damage to it loses nothing.
    """
    data_directory = cell.get_data_directory(node)
    time.sleep(2 * STATUS_INTERVAL_S)  # The metrics must include the caller's last commit.
    wait_until(lambda: any(path.stat().st_size > 50_000
                           for path in data_directory.glob("tables/mirror/*.sst.copy")),
               description=f"a table of over 50,000 bytes on {node}")
    checkpoint_path = data_directory / "checkpoint"
    wait_until(lambda: read_checkpoint_position(checkpoint_path) == get_log_position(cell, node),
               description=f"a checkpoint at the end of the log on {node}")
