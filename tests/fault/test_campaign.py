"""The fixed part of the fault campaign: one seed of each scenario."""

import os

import pytest

from campaign.runner import can_create_namespaces, run_round
from campaign.scenarios import OVERLOAD_SCENARIOS, SCENARIOS

# Twelve hosts share them. With fewer, the flood's generators take the CPU time of the servers.
MIN_OVERLOAD_CPU_COUNT = 16

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="requires root")


def list_violations(scenario, rate_scale, output_directory):
    findings = run_round(scenario, 1, 20, rate_scale, output_directory)
    print(f"logs: {output_directory}")
    assert findings.violations or (findings.fault_counts and findings.operation_counts["file"] > 0)
    return findings.violations


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_scenario_has_no_violation(scenario, tmp_path):
    """Runs beside other tests, so an overload's time limits are left to the next test."""
    violations = [violation for violation in list_violations(scenario, 0.3, tmp_path)
                  if not (scenario in OVERLOAD_SCENARIOS and violation.startswith("time_limit"))]
    assert not violations, "\n".join(violations[:10])


@pytest.mark.time_limit
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < MIN_OVERLOAD_CPU_COUNT,
                    reason=f"requires {MIN_OVERLOAD_CPU_COUNT} CPUs")
@pytest.mark.parametrize("scenario", OVERLOAD_SCENARIOS)
def test_overload_keeps_the_time_limits(scenario, tmp_path):
    violations = list_violations(scenario, 1, tmp_path)
    assert not violations, "\n".join(violations[:10])
