"""`rclone serve webdav` on loopback, behind a proxy that allows no deletion or overwrite."""

import contextlib
import http.client
import http.server
import random
import socket
import subprocess
import threading
import urllib.parse

from support.cell import wait_until

REMOTE = "vault:cellfs-backup"
SERVER_PORT = 18080


class AppendOnlyHandler(http.server.BaseHTTPRequestHandler):
    server: "OffsiteRemote"

    def handle_request(self):
        remote = self.server
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path = remote.directory / urllib.parse.unquote(self.path).lstrip("/")
        if self.command in ("DELETE", "MOVE", "COPY") or (self.command == "PUT" and path.exists()):
            remote.refused_requests.append((self.command, self.path))
            return self.send_error(403)
        if self.command == "PUT" and remote.is_interrupted(path):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(body[:len(body) // 2])
            return self.send_error(400)
        connection = http.client.HTTPConnection(remote.host, SERVER_PORT)
        with contextlib.closing(connection):
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())

    do_GET = do_HEAD = do_PUT = do_PROPFIND = do_MKCOL = handle_request
    do_DELETE = do_MOVE = do_COPY = handle_request

    def log_message(self, *arguments):
        pass


class OffsiteRemote(http.server.ThreadingHTTPServer):
    def __init__(self, directory):
        self.host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        super().__init__((self.host, 0), AppendOnlyHandler)
        self.directory = directory
        self.refused_requests = []
        self.is_interrupted = lambda path: False  # Whether only half of an upload is stored.

    def write_config(self, directory):
        (directory / "rclone.conf").write_text(
            f"[vault]\ntype = webdav\nurl = http://{self.host}:{self.server_port}\n")

    def list_files(self):
        return {path for path in self.directory.rglob("*") if path.is_file()}

    def is_listening(self):
        with contextlib.suppress(ConnectionRefusedError):
            socket.create_connection((self.host, SERVER_PORT)).close()
            return True


@contextlib.contextmanager
def run_offsite_remote(directory):
    directory.mkdir()
    with OffsiteRemote(directory) as remote, subprocess.Popen(
            ["rclone", "serve", "webdav", directory, "--addr", f"{remote.host}:{SERVER_PORT}",
             "--dir-cache-time", "0s", "--config", "", "--quiet"]) as process:
        threading.Thread(target=remote.serve_forever).start()
        try:
            wait_until(remote.is_listening, description="rclone serve")
            yield remote
        finally:
            remote.shutdown()
            process.kill()
