"""The monitoring files and a node's HTTP endpoints."""

import contextlib
import http.client

from support.cell import REPOSITORY_ROOT

ALERTS_PATH = REPOSITORY_ROOT / "packaging/monitoring/alerts.yml"
DASHBOARD_PATH = REPOSITORY_ROOT / "packaging/monitoring/dashboard.json"
PROMTOOL_PATH = REPOSITORY_ROOT / "build/unpacked/prometheus/usr/bin/promtool"


def fetch_endpoint(cell, node, path, method="GET"):
    """Returns the HTTP status and the text."""
    connection = http.client.HTTPConnection(*cell.get_address(node, "metrics_address"), timeout=60)
    with contextlib.closing(connection):
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_metrics(cell, node):
    """Returns the values by series, such as 'cellfs_volumes{state="online"}'."""
    status, text = fetch_endpoint(cell, node, "/metrics")
    assert status == 200, text
    samples = [line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in samples}
