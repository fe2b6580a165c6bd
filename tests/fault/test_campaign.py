"""The fixed part of the fault campaign: one seed of each scenario."""

import os

import pytest

from campaign.runner import can_create_namespaces, run_round
from campaign.scenarios import OVERLOAD_SCENARIOS, SCENARIOS

# Twelve hosts share the CPUs, and P5 assumes that each gets CPU time. On two CPUs, the wait for one
# exceeds the limit on busy replies by itself.
CPU_COUNT = len(os.sched_getaffinity(0))
BUSY_LIMIT_CPU_COUNT = 8
FULL_RATE_CPU_COUNT = 16
# They reboot machines during promotions, which can leave a volume offline: see known-issues.md.
OMITTED_SCENARIOS = ["planned_stops", "zone_outages"]
# Only scripts/fault_campaign.sh runs these, because of their cost.
OMITTED_SCENARIOS += ["leases", "leases_with_standbys", "leases_and_blackouts", "rebuilds",
                      "cpu_division"]

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="requires root")


def check_round(scenario, rate_scale, output_directory):
    findings = run_round(scenario, 1, 20, rate_scale, output_directory)
    violations = [violation for violation in findings.violations
                  if CPU_COUNT >= BUSY_LIMIT_CPU_COUNT or "busy_reply_ms" not in violation]
    assert not violations, "\n".join([str(output_directory), *violations[:10]])
    assert findings.fault_counts and findings.operation_counts["file"] > 0


@pytest.mark.parametrize("scenario", [name for name in SCENARIOS
                                      if name not in OVERLOAD_SCENARIOS + OMITTED_SCENARIOS])
def test_scenario_has_no_violation(scenario, tmp_path):
    check_round(scenario, 0.3, tmp_path)


@pytest.mark.time_limit
@pytest.mark.parametrize("scenario", OVERLOAD_SCENARIOS)
def test_overload_keeps_the_time_limits(scenario, tmp_path):
    if scenario == "retry_storm" and CPU_COUNT < FULL_RATE_CPU_COUNT:
        pytest.skip(f"requires {FULL_RATE_CPU_COUNT} CPUs")
    check_round(scenario, 1 if CPU_COUNT >= FULL_RATE_CPU_COUNT else 0.3, tmp_path)
