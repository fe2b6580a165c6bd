"""The alert rules and the dashboard's queries, evaluated by promtool."""

import json
import re

import pytest

from support.cell import REPOSITORY_ROOT
from support.monitoring import ALERTS_PATH, DASHBOARD_PATH, PROMTOOL_PATH
from support.mount import run_program

# Each case lists (series, value, healthy value). "+N" is a counter that rises by N a minute.
CASES = {
    "NodeUnreachable": [('up{job="cellfs"}', "0", "1")],
    "ServerDown": [('cellfs_server_state{state="down"}', "1", "0"),
                   ('cellfs_server_state{state="running"}', "0", "1")],
    "ServerFrozen": [('cellfs_server_state{state="frozen"}', "1", "0")],
    "ServerCrashed": [("cellfs_server_unexpected_exits_total", "0+0.02", "3")],
    "NoSyncSite": [('cellfs_location_has_sync_site{node="a"}', "0", "0"),
                   ('cellfs_location_has_sync_site{node="b"}', "0", "1")],
    "SyncSiteUnstable": [("cellfs_location_sync_site_changes_total", "0+1", "0+0.4")],
    "DirectoryStale": [("cellfs_directory_age_seconds", "300", "10")],
    "SlowCalls": [('cellfs_rpc_wait_seconds_bucket{le="0.05"}', "0+980", "0+995"),
                  ('cellfs_rpc_wait_seconds_bucket{le="0.2"}', "0+1000", "0+1000"),
                  ('cellfs_rpc_wait_seconds_bucket{le="+Inf"}', "0+1000", "0+1000"),
                  ("cellfs_rpc_wait_seconds_count", "0+1000", "0+1000")],
    "Overloaded": [('cellfs_rpc_refusals_total{reason="fair_share"}', "0+4000", "0+4000"),
                   ('cellfs_rpc_refusals_total{reason="user_cap"}', "0+4000", "4000")],
    "PartitionFailed": [("cellfs_partition_failed", "1", "0")],
    "PartitionNearlyFull": [("cellfs_partition_available_bytes", "9", "11"),
                            ("cellfs_partition_capacity_bytes", "100", "100")],
    "ChecksumFailures": [("cellfs_partition_checksum_failures_total", "0+1", "5")],
    "VolumesOffline": [('cellfs_volumes{state="offline"}', "1", "0"),
                       ('cellfs_volumes{state="online"}', "9", "10")],
    "VolumesNeedRepair": [('cellfs_volumes{state="needs_repair"}', "1", "0")],
    "ReplicasLagging": [("cellfs_lagging_replicas", "1", "0")],
    "StandbysOutOfSync": [('cellfs_standby_volumes{state="out_of_sync"}', "1", "0")],
    "StandbysInSameZone": [('cellfs_unprotected_volumes{reason="one_zone"}', "1", "0")],
    "CopiesMissing": [('cellfs_unprotected_volumes{reason="no_standby"}', "1", "0")],
    "SlowHardware": [("cellfs_slow_devices", "1", "0")],
    "FailoverBlocked": [('cellfs_volumes{state="awaiting_failover"}', "1", "0")],
    "NightlyOverdue": [("cellfs_nightly_end_timestamp_seconds", "0", "21600")],
    "NightlyFailures": [("cellfs_nightly_failures", "1", "0")],
    "VolumesWithoutBackup": [
        (f'cellfs_nightly_omitted_volumes{{node="{node}",shard_count="2",shard_index="{index}"}}',
         firing, normal)
        for node, index, firing, normal in [("a", 0, "0", "0"), ("a", 1, "5", "5"),
                                            ("b", 0, "0", "5"), ("b", 1, "5", "0")]],
    "UnrepairedDamage": [("cellfs_nightly_damaged_volumes", "1", "0")],
    "RepositoryDamaged": [("cellfs_nightly_repository_problems", "1", "0")],
    "OffsiteCopyFailing": [("cellfs_offsite_copy_failing", "1", "0")],
    "UserSyncFailing": [("cellfs_user_sync_failing", "1", "0")],
    "NodeProblem": [("cellfs_node_problems", "1", "0")],
}
MINUTE_COUNT = 33 * 60


def make_rule_test(values_by_series, expected_alerts):
    return {
        "interval": "1m",
        "input_series": [{"series": series, "values": f"{value}x{MINUTE_COUNT}"}
                         for series, value in values_by_series.items()],
        "promql_expr_test": [{
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
            "eval_time": f"{MINUTE_COUNT}m",
            "exp_samples": [{"labels": f'{{alertname="Cellfs{name}"}}', "value": 1}
                            for name in expected_alerts],
        }],
    }


@pytest.mark.parametrize("name", CASES)
def test_alert_fires_only_on_its_condition(name, tmp_path):
    tests = [make_rule_test({series: value for series, value, _ in CASES[name]}, [name]),
             make_rule_test({series: value for series, _, value in CASES[name]}, [])]
    path = tmp_path / "test.yml"
    path.write_text(json.dumps(
        {"rule_files": [str(ALERTS_PATH)], "evaluation_interval": "1h", "tests": tests}))
    run_program(PROMTOOL_PATH, "test", "rules", path)


def test_every_alert_has_a_test_and_a_remedy():
    names = re.findall(r"alert: Cellfs(\w+)", ALERTS_PATH.read_text())
    assert names == list(CASES)
    page = (REPOSITORY_ROOT / "docs/operator/monitoring.md").read_text()
    assert names == re.findall(r"^\| `Cellfs(\w+)`", page, re.MULTILINE)


def test_dashboard_queries_are_valid(tmp_path):
    rules = [{"record": f"panel_{panel['id']}",
              "expr": panel["targets"][0]["expr"].replace("$__rate_interval", "1m")}
             for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]]
    path = tmp_path / "rules.yml"
    path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert f"{len(rules)} rules found" in run_program(PROMTOOL_PATH, "check", "rules", path)
