import json
import shutil
import subprocess
import sys

from campaign.findings import Findings
from support.cell import REPOSITORY_ROOT

UNSHARE_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]


def can_create_namespaces():
    return subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode == 0


def run_round(scenario, seed, duration_s, rate_scale, output_directory, only_actors=None):
    """Keeps the round's logs in a subdirectory of `output_directory` if it has a violation."""
    directory = output_directory.resolve() / f"{scenario}-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    with (directory / "faults.log").open("wb") as log_file:
        subprocess.run(
            ["setpriv", "--pdeathsig", "KILL", *UNSHARE_COMMAND, sys.executable, "-m",
             "campaign.round", *map(str, [scenario, seed, duration_s, rate_scale, directory]),
             *([] if only_actors is None else ["--only-actors", *only_actors])],
            cwd=REPOSITORY_ROOT / "tests", stdout=log_file, stderr=log_file, check=True,
            start_new_session=True)
    findings = Findings(**json.loads((directory / "findings.json").read_text()))
    if not findings.violations:
        shutil.rmtree(directory)
    return findings
