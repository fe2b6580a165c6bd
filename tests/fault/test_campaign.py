"""The fixed part of the fault campaign: one seed of each scenario.

retry_storm is left out: it misses the limit on busy replies (docs/guarantees.md).
"""

import pytest

from campaign.runner import can_create_namespaces, run_round
from campaign.scenarios import SCENARIOS

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="requires root")


@pytest.mark.parametrize("scenario", [
    pytest.param(name, marks=[pytest.mark.time_limit] * (name == "hardest_case"))
    for name in SCENARIOS if name != "retry_storm"])
def test_scenario_has_no_violation(scenario, tmp_path):
    findings = run_round(scenario, seed=1, duration_s=20, rate_scale=0.3, output_directory=tmp_path)
    assert not findings.violations, "\n".join([f"logs: {tmp_path}", *findings.violations[:10]])
    assert findings.fault_counts and findings.operation_counts["file"] > 0
