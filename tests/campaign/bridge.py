import json
import subprocess


class Bridge:
    """One RPC connection from `host` to `node`, through cellfs-rpc-bridge.

    Between calls it neither reads nor sends, like a frozen tool.
    """

    def __init__(self, testbed, host, node, address_key="address"):
        self.process = testbed.start_program(
            host, "cellfs-rpc-bridge", testbed.config_path, testbed.directory / "admin.token", node,
            "{}:{}".format(*testbed.get_address(node, address_key)),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call(self, method, timeout_ms=1500, **request):
        """Returns the reply, or None after any error."""
        print(method, timeout_ms, json.dumps(request), file=self.process.stdin, flush=True)
        error_code, reply = self.process.stdout.readline().split(" ", 1)
        return json.loads(reply) if error_code == "0" else None
