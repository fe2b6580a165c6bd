"""A TCP proxy that holds and releases each direction, so that a test can force a race."""

import contextlib
import socket
import threading

REQUESTS = "requests"
REPLIES = "replies"


class TcpProxy:
    """Forwards connections from `address` to `target_address`. Both are (host, port) pairs.

    Use it as a context manager. Methods that take directions apply to both if given none.
    """

    def __init__(self, target_address, listen_address=("127.0.0.1", 0)):
        self.target_address = target_address
        self.listener = socket.create_server(listen_address)
        self.address = self.listener.getsockname()
        self.address_text = "%s:%d" % self.address
        self.condition = threading.Condition()
        self.held_directions = set()
        self.held_chunks = {REQUESTS: set(), REPLIES: set()}
        self.sockets = set()
        self.is_closed = False
        self.accept_thread = threading.Thread(target=self._accept_connections, daemon=True)
        self.accept_thread.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def hold_traffic(self, *directions):
        """Delays all further data, and the end of the stream, also on new connections."""
        with self.condition:
            self.held_directions.update(directions or self.held_chunks)

    def release_traffic(self, *directions):
        with self.condition:
            self.held_directions.difference_update(directions or self.held_chunks)
            self.forward_held_chunks(*directions)

    def forward_held_chunks(self, *directions):
        """Forwards the result of one recv() per held connection, and holds what follows."""
        with self.condition:
            for direction in directions or self.held_chunks:
                self.held_chunks[direction].clear()
            self.condition.notify_all()

    def has_held_traffic(self, direction):
        with self.condition:
            return bool(self.held_chunks[direction])

    def wait_for_held_traffic(self, direction, timeout_s=60):
        with self.condition:
            assert self.condition.wait_for(lambda: self.held_chunks[direction], timeout_s), (
                f"the proxy received no {direction} within {timeout_s} s")

    def drop_connections(self):
        """Ends the open connections, and discards their held data."""
        with self.condition:
            for connection in self.sockets:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
            self.forward_held_chunks()

    def close(self):
        with self.condition:
            if self.is_closed:
                return
            self.is_closed = True
            self.drop_connections()
            self.release_traffic()
        self.listener.shutdown(socket.SHUT_RDWR)
        self.accept_thread.join()
        self.listener.close()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                threading.Thread(target=self._serve_connection, args=[client], daemon=True).start()

    def _serve_connection(self, client):
        with (contextlib.suppress(OSError), client,
              socket.create_connection(self.target_address) as server):
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with self.condition:
                if self.is_closed:
                    return
                self.sockets |= {client, server}
            reply_thread = threading.Thread(
                target=self._forward_stream, args=[server, client, REPLIES], daemon=True)
            reply_thread.start()
            self._forward_stream(client, server, REQUESTS)
            reply_thread.join()
            with self.condition:
                self.sockets -= {client, server}

    def _forward_stream(self, source, destination, direction):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 20):
                self._wait_for_release(source, direction)
                destination.sendall(chunk)
        self._wait_for_release(source, direction)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def _wait_for_release(self, source, direction):
        with self.condition:
            if direction in self.held_directions:
                self.held_chunks[direction].add(source)
                self.condition.notify_all()
                self.condition.wait_for(lambda: source not in self.held_chunks[direction])
