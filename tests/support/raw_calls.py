"""Single calls with requests in protobuf's text format."""

import re
import subprocess
import tempfile
from pathlib import Path

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT

PROTO_PATHS = sorted(REPOSITORY_ROOT.glob("proto/*.proto"))


class CallError(Exception):
    pass


def run_protoc(option, data):
    return subprocess.check_output(["protoc", f"--proto_path={REPOSITORY_ROOT}", option,
                                    *PROTO_PATHS], input=data)


def call_method(cell, token_file, node, method, request=""):
    """Returns the reply as text, or raises CallError with the error's message. kBusy is one."""
    method_id = re.search(rf"message {method} \{{\s*option \(method\) = \{{\s*id: (\d+)",
                          "".join(path.read_text() for path in PROTO_PATHS))[1]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "message"
        path.write_bytes(run_protoc(f"--encode=cellfs.pb.{method}.Request", request.encode()))
        result = subprocess.run(
            [BIN_DIRECTORY / "cellfs-call-methods", cell.config_path, token_file, node,
             "%s:%d" % cell.get_address(node), f"{method_id}:{path}"],
            capture_output=True, text=True)
        if result.returncode != 0:
            raise CallError(result.stderr)
        return run_protoc(f"--decode=cellfs.pb.{method}.Reply", path.read_bytes()).decode()
