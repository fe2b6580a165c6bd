"""The manual's commands and links, the manual pages and the shell completion."""

import functools
import os
import re
import subprocess

import pytest

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, run_cellfs
from support.mount import is_mounted, run_program

PAGES = [REPOSITORY_ROOT / "README.md", *sorted(REPOSITORY_ROOT.glob("docs/*.md"))]
CODE_BLOCK = re.compile(r"^```(\w*)\n(.*?)^```", re.MULTILINE | re.DOTALL)
each_page = pytest.mark.parametrize("page", PAGES, ids=lambda path: path.name)


def read_script(page):
    return "".join(text for kind, text in CODE_BLOCK.findall(page.read_text()) if kind == "sh")


@pytest.fixture
def run_page(tmp_path, start_mount):
    """run_page(name, ...) runs a page's commands with `tmp_path` as the home directory."""
    def run(name, config_path="", setup="", replacements=()):
        environment = {"HOME": tmp_path, "PATH": f"{BIN_DIRECTORY}:{os.defpath}",
                       "CELLFS_CONFIG": config_path}
        # `set -e` ignores a failure to the left of &&.
        script = read_script(REPOSITORY_ROOT / name).replace(" && ", "; ")
        for old, new in replacements:
            script = script.replace(old, new)
        script = f"{setup}\n{script}".replace("/srv/", f"{tmp_path}/")
        return run_program("bash", "-euxo", "pipefail", "-c", script, cwd=tmp_path, env=environment)

    yield run
    for path in filter(is_mounted, tmp_path.iterdir()):
        run_cellfs("unmount", path, "--force")


def test_readme(run_page, tmp_path):
    try:
        assert "\nhello\n" in run_page("README.md")
    finally:
        run_cellfs("cluster", "down", tmp_path / "cell")


def test_user_guide(run_page, start_cell, tmp_path):
    cell = start_cell(location_servers=1)
    (tmp_path / "people.csv").write_text("user\nada\nben\n")
    cell.run("user", "import", tmp_path / "people.csv")
    for user in ("ada", "ben"):
        cell.run("user", "token", user, "--output", tmp_path / f"{user}.token")
    cell.write_file("user.ada:/thesis.tex", b"draft")
    cell.run("volume", "snapshot", "user.ada")
    cell.run("file", "rm", "user.ada:/thesis.tex")

    run_page("docs/user-guide.md", cell.directory / "client.toml")
    assert cell.read_file("user.ada:/thesis-yesterday.tex") == b"draft"
    cell.write_file("user.ada:/paper/section", b"text", token_file=tmp_path / "ben.token")


def test_operations(run_page, start_cell, tmp_path):
    cell = start_cell(file_servers=2)
    (tmp_path / "cell").symlink_to(cell.directory)
    assert run_page("docs/operations.md", cell.config_path).endswith("saved\n")


# For each reference page: what its examples assume, and their stand-ins on a local cell.
EXAMPLES = {
    "file-commands.md": ("""
        cellfs user create ben; cellfs volume create user.ana software; mkdir thesis data
        for path in work/thesis public slides; do cellfs file mkdir --parents user.ana:/$path; done
        cellfs volume snapshot user.ana""", []),
    "release-and-move.md": ("""
        cellfs volume create user.ada software.gcc --server file-0
        cellfs volume add-replica software.gcc file-3; cellfs volume release software.gcc""", []),
    "volume-entries.md": ("cellfs user create alice; cellfs group create compilers", [
        ("purge user.alice", "remove sw.python; cellfs volume purge sw.python"),
        ("show 17", "show 1"), ("cellfs job cancel 17", "")]),
    "backup.md": ("", [("file-7", "file-0")]),
    "overload.md": ("cellfs user create alice", [
        ("top  ", "top --count 1"), ("5s", "1s"), ("[", ""), ("]", "")]),
}


@pytest.mark.parametrize("name", EXAMPLES)
def test_examples_succeed(name, start_cell, run_page):
    run_page(f"docs/{name}", start_cell(file_servers=4).config_path, *EXAMPLES[name])


@functools.cache
def get_completion_script():
    return run_cellfs("help", "completion").stdout.decode()


@functools.cache
def complete_words(*words):
    """Returns what bash offers for the last of `words`."""
    script = get_completion_script() + """
        COMP_WORDS=(cellfs "$@"); COMP_CWORD=$#; _cellfs_complete; echo "${COMPREPLY[*]}"
    """
    return set(run_program("bash", "-c", script, "bash", *words).split())


def test_completion():
    assert complete_words("vol") == {"volume"}
    assert complete_words("volume", "cre") == {"create"}
    assert complete_words("volume", "create", "name", "--own") == {"--owner"}
    assert complete_words("mount", "") == set()


@each_page
def test_commands_and_options_exist(page):
    inline_code = re.findall(r"`([^`]+)`", CODE_BLOCK.sub("", page.read_text()))
    for line in inline_code + read_script(page).replace("\\\n", "").splitlines():
        for command in re.findall(r"(?:^|[|&] )cellfs\s+([a-z][^#|&]*)", line):
            noun, *words = command.split()
            assert noun in complete_words(""), line
            verb = words[:1] if complete_words(noun, "") else []
            assert set(verb) <= complete_words(noun, ""), line
            options = set(re.findall(r"(?<![\w-])--[a-z-]+", command))
            assert options <= complete_words(noun, *verb, "--"), line


@each_page
def test_links_resolve(page):
    for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / name if name else page
        assert target.exists(), name
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.MULTILINE)
            assert anchor in [re.sub(r"[^\w -]", "", text).replace(" ", "-") for text in headings]


def test_manual_pages_render_without_warnings(tmp_path):
    run_cellfs("help", "man", "--output", tmp_path)
    result = subprocess.run(["groff", "-man", "-ww", "-Tascii", "-P-cbou", *tmp_path.iterdir()],
                            capture_output=True, text=True, check=True)
    assert result.stderr == ""
    assert "cellfs volume move [OPTIONS] NAME NODE" in result.stdout
