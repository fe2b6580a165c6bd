"""One scenario with one seed on a new cell. It is process 1 of its own namespaces."""

import argparse
import json
import multiprocessing
import signal
import subprocess
import time
import traceback
from pathlib import Path

from campaign import recovery
from campaign.disk_errors import find_spurious_errors
from campaign.findings import Findings
from campaign.load import Load
from campaign.outages import is_explained
from campaign.scenarios import SCENARIOS
from campaign.schedule import Scheduler, draw_schedule, format_time
from campaign.testbed import Testbed

COMPLETION_TIMEOUT_S = 300
MAX_REPORTED_ERROR_COUNT = 20


def run_actor(actor, connection):
    for step in (actor.run_operations, actor.check_outcome):
        connection.recv()
        try:
            step()
        except Exception:
            actor.add_violation("no_recovery", traceback.format_exc())
        connection.send(actor.findings)
        actor.findings = Findings()


def fork_actor(actor):
    """Each message on the returned connection starts a step, which answers with its findings."""
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=run_actor, args=(actor, child_connection), daemon=True).start()
    return connection


def compare_errors_with_faults(findings, scheduler):
    findings.operation_counts["disk_error"] += len(findings.disk_errors)
    findings.operation_counts.update(symptom.kind for symptom in findings.symptoms)
    errors = [symptom for symptom in findings.symptoms
              if not is_explained(symptom, scheduler.fault_intervals)]
    errors += find_spurious_errors(findings.disk_errors, scheduler.disk_faults)
    findings.disk_errors, findings.symptoms = [], []
    for error in errors[:MAX_REPORTED_ERROR_COUNT]:
        findings.violations.append(f"spurious_error: {error.kind} from {format_time(error.begin)} "
                                   f"to {format_time(error.end)}: {error.message}")


def run_scenario(options, findings):
    scenario = SCENARIOS[options.scenario]
    testbed = Testbed(options.directory / "cell", scenario.partitions, scenario.has_zones,
                      scenario.divides_cpus)
    if scenario.has_standbys:
        testbed.run("volume", "default-standby", "on")
    load = Load(testbed, scenario, options)
    actors = [make_actor(testbed, options.seed) for make_actor in scenario.actors
              if options.only_actors is None or make_actor.__name__ in options.only_actors]
    for volume in testbed.run_json("volume", "list") if scenario.protects_every_volume else []:
        if not volume["standby_state"]:  # The load exempts the volumes on which it tests claims.
            testbed.run("volume", "add-standby", volume["name"])
    scheduler = Scheduler(testbed)
    schedule = draw_schedule(scenario.sequences, options.seed, options.duration)

    load.start_shards()
    for actor in actors:
        actor.end_time = time.monotonic() + options.duration
    connections = list(map(fork_actor, actors))
    for connection in connections:
        connection.send("run_operations")
    findings.fault_counts.update(scheduler.run_schedule(schedule, options.duration))
    for connection in connections:
        findings.merge(connection.recv())
    findings.merge(load.collect_findings())
    compare_errors_with_faults(findings, scheduler)

    try:
        recovery.wait_for_recovery(testbed)
        if scenario.has_zones or scenario.protects_every_volume:
            testbed.run("status", "--wait")  # Every volume has two copies, in two zones if any.
        if "--lost-server" not in scenario.load_options:
            recovery.check_volumes(testbed)
    finally:
        for connection in connections:
            connection.send("check_outcome")
            findings.merge(connection.recv())


def raise_timeout(*_):
    raise TimeoutError(f"the round lasted {COMPLETION_TIMEOUT_S} s longer than its faults")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, value_type in [("scenario", str), ("seed", int), ("duration", int),
                             ("rate_scale", float), ("directory", Path)]:
        parser.add_argument(name, type=value_type)
    parser.add_argument("--only-actors", nargs="*")
    options = parser.parse_args()
    options.duration = max(options.duration, SCENARIOS[options.scenario].min_duration_s)
    output_directory, options.directory = options.directory, options.directory / "work"
    options.directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "work", options.directory], check=True)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(options.duration + COMPLETION_TIMEOUT_S)

    findings = Findings()
    try:
        run_scenario(options, findings)
    except Exception:
        findings.violations.append(f"no_recovery: {traceback.format_exc()}")
    signal.alarm(0)
    findings.violations += recovery.find_crashes(options.directory)
    (output_directory / "findings.json").write_text(json.dumps(vars(findings), indent=1))
    if findings.violations:
        subprocess.run(["rsync", "-a", "--exclude=journal-*", "--exclude=mount/", "--max-size=8M",
                        "--exclude=data/", "--exclude=repository-*", "--exclude=history*",
                        f"{options.directory}/", output_directory])


if __name__ == "__main__":
    main()
