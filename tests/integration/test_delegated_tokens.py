"""Tokens for batch jobs, and those that a gateway obtains."""

import os
import re
import subprocess
import uuid

import pytest

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, wait_until
from support.identity import create_user, issue_token
from support.mount import run_program
from support.raw_calls import CallError, call_method


@pytest.fixture(scope="module")
def cell(start_module_cell):
    return start_module_cell(location_servers=1)


@pytest.fixture
def user(cell):
    name = f"u{uuid.uuid4().hex[:8]}"
    cell.run("user", "create", name)
    cell.run("volume", "create", f"user.{name}", "--owner", name)
    return name


def issue_job_token(cell, login_token, name, *options):
    path = login_token.with_name(f"{login_token.name}.{name}")
    cell.run("token", "issue", name, "--output", path, *options, token_file=login_token)
    return path


def list_job_names(cell, token, *options):
    return [row["name"] for row in cell.run_json("token", "list", *options, token_file=token)]


def is_accepted(cell, user, token):
    return cell.run("file", "ls", f"user.{user}:/", token_file=token, status=None).returncode == 0


def get_error(cell, token, *arguments):
    return cell.run(*arguments, token_file=token, status=1).stderr.decode()


@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="requires /dev/fuse")
def test_job_of_the_manual_outlives_the_logout(cell, user, tmp_path, start_mount):
    (_, submission), (_, job_script), (_, cleanup) = re.findall(
        r"^```(\w+)\n(.*?)^```", (REPOSITORY_ROOT / "docs/user/batch-jobs.md").read_text(),
        re.MULTILINE | re.DOTALL)
    (tmp_path / "job.sh").write_text(job_script)
    simulate = start_mount(cell, f"user.{user}").path / "simulate"
    simulate.write_text("#!/bin/sh\necho started >&2; read -r answer; echo $answer\n")
    simulate.chmod(0o755)
    login_token = issue_token(cell, user)
    environment = {**cell.get_environment(login_token), "USER": user, "TMPDIR": str(tmp_path),
                   "PATH": f"{BIN_DIRECTORY}:{os.defpath}"}
    # Like Slurm's, it queues the script with the environment.
    sbatch = 'sbatch() { echo "export JOB_TOKEN=$JOB_TOKEN; exec bash $PWD/$1" >queued; }\n'
    run_program("bash", "-ec", sbatch + submission, cwd=tmp_path, env=environment)
    cell.run("logout", token_file=login_token)

    with subprocess.Popen(["bash", tmp_path / "queued"], env=environment, stdin=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as job:
        assert "started\n" in iter(job.stderr.readline, "")
        cell.run("logout", token_file=issue_token(cell, user))
        job.communicate("42\n")
    assert job.returncode == 0
    assert cell.read_file(f"user.{user}:/result") == b"42\n"

    job_token = tmp_path / "copy"
    job_token.write_text(re.search(r"=(\S+);", (tmp_path / "queued").read_text())[1])
    assert is_accepted(cell, user, job_token)
    environment["CELLFS_TOKEN_FILE"] = str(issue_token(cell, user))
    assert "simulation" in run_program("bash", "-ec", cleanup, env=environment)
    wait_until(lambda: not is_accepted(cell, user, job_token))


def test_renewal_keeps_the_lifetime_and_the_limit(cell, user):
    login_token = issue_token(cell, user)
    token = issue_job_token(cell, login_token, "long", "--lifetime", "2d", "--renewable-for", "9d")
    before = cell.run_json("whoami", token_file=token)

    def renew_token():
        renewed = cell.run_json("login", "--renew", token_file=token)
        return renewed["expires"] > before["expires"] and renewed

    assert wait_until(renew_token)["renewable_until"] == before["renewable_until"]
    assert cell.run_json("token", "list", token_file=login_token)[0]["renewable_until"] == (
        before["renewable_until"])
    cell.run("token", "revoke", "long", token_file=login_token)
    assert "revoked" in get_error(cell, token, "login", "--renew")

    token = issue_job_token(cell, login_token, "last", "--renewable-for", "1h")
    assert "cannot be renewed" in get_error(cell, token, "login", "--renew")
    issue_job_token(cell, login_token, "short", "--renewable-for", "1s")
    wait_until(lambda: list_job_names(cell, login_token) == ["last"])
    issue_job_token(cell, login_token, "short")


def test_limits_of_job_tokens(cell, user):
    login_token = issue_token(cell, user)
    job_token = issue_job_token(cell, login_token, "first")
    server_token = cell.directory / "nodes/file-0/server.token"
    for token, arguments, message in [
        (login_token, ["next", "--renewable-for", "31d"], "job_token_limit"),
        (login_token, ["next", "--lifetime", "31d"], "job_token_limit"),
        (login_token, ["next", "--lifetime", "2d", "--renewable-for", "1d"], "exceeds"),
        (login_token, ["next", "--lifetime", "0"], "--lifetime must be"),
        (login_token, ["next", "--output", "/proc/absent/token"], "/proc/absent"),
        (login_token, ["a b"], "invalid job token name"),
        (login_token, ["first"], "has a job token named first"),
        (job_token, ["next"], "cannot issue another"),
        (server_token, ["next"], "not a user"),
    ]:
        assert message in get_error(cell, token, "token", "issue", *arguments)
    assert list_job_names(cell, login_token) == ["first"]
    other_token = create_user(cell, f"{user}.other")
    for arguments in ["list"], ["revoke", "first"]:
        assert "only operators" in get_error(cell, other_token, "token", *arguments, "--user", user)
    cell.run("token", "revoke", "first", "--user", user)
    assert list_job_names(cell, None, "--user", user) == []


@pytest.mark.parametrize("verb", ["disable", "revoke"])
def test_job_tokens_end_with_the_account(cell, user, verb):
    token = issue_job_token(cell, issue_token(cell, user), "job")
    assert is_accepted(cell, user, token)
    cell.run("user", verb, user)
    wait_until(lambda: not is_accepted(cell, user, token))
    assert verb in get_error(cell, token, "login", "--renew")


def test_job_token_has_no_role(cell, user, tmp_path):
    login_token = issue_token(cell, user)
    earlier_token = issue_job_token(cell, login_token, "earlier")
    cell.run("group", "add", "system:administrators", user)
    wait_until(lambda: "administrator" in cell.run_json("whoami", token_file=login_token)["roles"])
    foreign_volume = cell.create_volume()
    for token in earlier_token, issue_job_token(cell, login_token, "later"):
        assert "denied" in get_error(cell, token, "user", "token", user, "--output", tmp_path / "t")
        assert "denied" in get_error(cell, token, "file", "mkdir", f"{foreign_volume}:/new")
        assert is_accepted(cell, user, token)


@pytest.fixture
def gateway_token(cell, user):
    return create_user(cell, f"{user}.gateway", "--gateway")


def obtain_token(cell, gateway_token, name):
    reply = call_method(cell, gateway_token, "location-0", "IssueGatewayToken", f'user: "{name}"')
    path = gateway_token.with_name(f"{gateway_token.name}.{name}")
    path.write_text(reply.split('"')[1])
    return path


def test_gateway_obtains_tokens_only_of_ordinary_users(cell, user, gateway_token):
    for name in "admin", "system:server", "anonymous", "file-0":
        with pytest.raises(CallError, match="cannot act as|no such user|invalid user name"):
            obtain_token(cell, gateway_token, name)
    token = obtain_token(cell, gateway_token, f"{user}.gateway")
    with pytest.raises(CallError, match="only for gateways"):
        obtain_token(cell, token, user)

    token = obtain_token(cell, gateway_token, user)
    for group in "system:administrators", "system:operators", "system:backup":
        wait_until(lambda: is_accepted(cell, user, token))
        cell.run("group", "add", group, user)
        wait_until(lambda: not is_accepted(cell, user, token))
        with pytest.raises(CallError, match="cannot act as"):
            obtain_token(cell, gateway_token, user)
        cell.run("group", "remove", group, user)


def test_renewals_and_gateways_need_no_majority(start_cell):
    cell = start_cell(location_servers=3)
    job_token = issue_job_token(cell, create_user(cell, "ada"), "job")
    gateway_token = create_user(cell, "gateway", "--gateway")
    cell.run("volume", "create", "user.ada", "--owner", "ada")
    call_method(cell, gateway_token, "location-0", "ConfirmMajority")
    for node in "location-1", "location-2":
        cell.kill_node(node)
    cell.run("login", "--renew", token_file=job_token)
    for token in job_token, obtain_token(cell, gateway_token, "ada"):
        assert is_accepted(cell, "ada", token)


def test_token_from_a_gateway_changes_nothing_in_the_database(cell, user, gateway_token):
    cell.run("group", "create", f"{user}:staff", token_file=issue_token(cell, user))
    cell.run("volume", "set", f"user.{user}", "--add-maintainer", user)
    token = obtain_token(cell, gateway_token, user)
    for arguments in (["group", "add", f"{user}:staff", user], ["token", "issue", "job"],
                      ["volume", "release", f"user.{user}"]):
        assert "from a gateway cannot" in get_error(cell, token, *arguments)
    assert "cannot be renewed" in get_error(cell, token, "login", "--renew")


@pytest.mark.parametrize("verb", ["disable", "revoke", "revoke-token"])
def test_revoking_a_gateway_ends_the_tokens_that_it_has_obtained(cell, user, gateway_token, verb):
    token = obtain_token(cell, gateway_token, user)
    assert is_accepted(cell, user, token)
    cell.run("user", verb, gateway_token if verb == "revoke-token" else f"{user}.gateway")
    wait_until(lambda: not is_accepted(cell, user, token))
    assert is_accepted(cell, user, issue_token(cell, user))
