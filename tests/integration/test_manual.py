"""The manual's commands and links, the manual pages and the shell completion."""

import functools
import os
import re
import shutil
import subprocess
import zipfile

import pytest

from support.cell import BIN_DIRECTORY, REPOSITORY_ROOT, run_cellfs, wait_until
from support.manual import CODE_BLOCK, read_code_blocks
from support.mount import is_mounted, run_program
from support.volumes import lose_database, replace_disk, save_disk

JOURNAL_INDEX = REPOSITORY_ROOT / "journal/README.md"
PAGES = [REPOSITORY_ROOT / "README.md", REPOSITORY_ROOT / "CHANGELOG.md", JOURNAL_INDEX,
         *sorted(REPOSITORY_ROOT.glob("docs/**/*.md"))]
# The magic strings of stored formats look like commands.
PAGES_WITH_COMMANDS = [page for page in PAGES if page.parent.name != "formats"]


def get_page_id(page):
    return str(page.relative_to(REPOSITORY_ROOT))


@pytest.fixture
def run_page(tmp_path, start_mount):
    """run_page(name, ...) runs a page's `sh` blocks, or those of `section` or `block_index`.

    `tmp_path` is the home directory and replaces /srv. `user` selects a token of create_users.
    """
    def run(name, config_path="", setup="", replacements=(), block_index=None, user=None,
            section=None):
        environment = {"HOME": tmp_path, "PATH": f"{BIN_DIRECTORY}:{os.defpath}",
                       "CELLFS_CONFIG": config_path}
        if user:
            environment["CELLFS_TOKEN_FILE"] = tmp_path / f"{user}.token"
        blocks = read_code_blocks(REPOSITORY_ROOT / name, "sh", section=section)
        script = "".join(blocks) if block_index is None else blocks[block_index]
        # `set -e` ignores a failure to the left of &&.
        for old, new in [(" && ", "; "), *replacements]:
            script = script.replace(old, new)
        script = f"{setup}\n{script}".replace("/srv/", f"{tmp_path}/")
        return run_program("bash", "-euxo", "pipefail", "-c", script, cwd=tmp_path, env=environment)

    yield run
    for path in filter(is_mounted, tmp_path.iterdir()):
        run_cellfs("unmount", path, "--force")


@pytest.fixture
def create_users(tmp_path):
    """create_users(cell, *names) does step 4 of deployment.md, and returns the token files."""
    def create(cell, *names):
        (tmp_path / "people.csv").write_text("\n".join(["user", *names]))
        cell.run("user", "import", tmp_path / "people.csv")
        for name in names:
            cell.run("user", "token", name, "--output", tmp_path / f"{name}.token")
        cell.run("volume", "add-replica", "root.cell", "file-0")
        cell.run("volume", "release", "root.cell")
        return [tmp_path / f"{name}.token" for name in names]

    return create


def test_readme(run_page, tmp_path):
    try:
        assert "\nhello\n" in run_page("README.md")
    finally:
        run_cellfs("cluster", "down", tmp_path / "cell")


def test_home(run_page, start_cell, create_users):
    cell = start_cell(location_servers=1)
    _, ben_token = create_users(cell, "ada", "ben")
    cell.write_file("user.ada:/thesis.tex", b"draft")
    cell.run("volume", "snapshot", "user.ada")
    cell.run("file", "rm", "user.ada:/thesis.tex")

    run_page("docs/user/user-guide.md", cell.directory / "client.toml")
    for name in "thesis.tex", "thesis-old.tex":
        assert cell.read_file(f"user.ada:/{name}") == b"draft"
    home = "root.cell:/users/ada"
    cell.write_file(f"{home}/work/paper/figures/plot", b"text", token_file=ben_token)
    cell.write_file(f"{home}/public_html/index.html", b"page")
    assert cell.read_file("user.ada:/public_html/index.html", token_file="/dev/null") == b"page"
    for token in ben_token, "/dev/null":
        for path in "user.ada:/", "user.ada:/work":
            cell.run("file", "ls", path, token_file=token, status=1)
        for path in "user.ada:/thesis.tex", "user.ada.backup:/thesis.tex":
            cell.read_file(path, token_file=token, status=1)


@pytest.mark.parametrize("has_administrator", [True, False])
def test_course_with_drop_box(run_page, start_cell, start_mount, create_users, tmp_path,
                              has_administrator):
    cell = start_cell(location_servers=1)
    ada_token, *student_tokens = create_users(cell, "ada", "ben", "cleo")
    run_block = functools.partial(run_page, "docs/operator/course.md", cell.config_path)
    if has_administrator:
        course_path = "courses/algebra"
        run_block(block_index=0)
    else:
        course_path = "users/ada/algebra"
        cell.run("group", "create", "ada:algebra", token_file=ada_token)
        run_block = functools.partial(run_block, replacements=[
            ("course.algebra:", "user.ada:/algebra"), ("algebra.students", "ada:algebra")])
    run_block(block_index=1, user="ada",
              setup="echo exercise > sheet1.pdf; printf 'ben\\ncleo\\n' > students.txt")

    courses = {name: start_mount(cell, token_file=token).path / course_path
               for name, token in zip(["ben", "cleo"], student_tokens)}
    for name, course in courses.items():
        wait_until((course / "handouts/sheet1.pdf").exists)
        work = tmp_path / name / "homework"
        work.mkdir(mode=0o700, parents=True)
        (work / f"{name}.txt").write_text(name)
        (work / f"{name}.txt").chmod(0o600)
        run_program("bash", "-euc", 'cp -a homework "$0"; zip -r "$0/all.zip" homework;'
                    'rsync -a homework/ "$0/homework"; echo > "$0/unreadable";'
                    'chmod 0 "$0/unreadable"; echo > "$0/withdrawn"; rm "$0/withdrawn"',
                    course / "submit/sheet1" / name, cwd=work.parent)
    assert not (courses["ben"] / "submit/sheet1/cleo").exists()
    with pytest.raises(PermissionError):
        os.listdir(courses["ben"] / "submit/sheet1")

    run_block(block_index=2, user="ada")
    for name, course in courses.items():
        collected = tmp_path / "submissions" / name
        assert sorted(os.listdir(collected)) == ["all.zip", "homework", "unreadable"]
        assert os.listdir(collected / "homework") == [f"{name}.txt"]
        assert zipfile.ZipFile(collected / "all.zip").read(f"homework/{name}.txt") == name.encode()
        with pytest.raises((PermissionError, FileNotFoundError)):
            (course / "submit/sheet1" / name / "late").write_text("late")

    run_block(block_index=3, user="ada", setup="echo good > submissions/ben/grade")
    feedback = courses["ben"] / "feedback/sheet1/ben"
    assert (feedback / "grade").read_text() == "good\n"
    assert (feedback / "homework/ben.txt").read_text() == "ben"
    assert not (courses["cleo"] / "feedback/sheet1/ben").exists()
    with pytest.raises(PermissionError):
        (feedback / "grade").write_text("excellent")


def test_publishing_software(run_page, start_cell, create_users):
    cell = start_cell(file_servers=2, location_servers=1)
    _, ben_token = create_users(cell, "ada", "ben")
    run_block = functools.partial(run_page, "docs/operator/software.md", cell.config_path)
    run_block(block_index=0)
    run_block(block_index=1, user="ada", setup="mkdir gcc-12 gcc-13; touch gcc-{12,13}/cc")

    def list_versions():
        path = "root.cell.readonly:/software/gcc"
        entries = cell.run_json("file", "ls", path, token_file=ben_token)
        return sorted(entry["name"] for entry in entries)

    wait_until(lambda: list_versions() == ["12", "13"])
    run_block(block_index=2)
    wait_until(lambda: list_versions() == ["12"])


def test_import_and_leaver(run_page, start_cell, create_users, tmp_path):
    cell = start_cell(location_servers=1)
    create_users(cell, "ada")
    name = "docs/operator/users.md"
    (tmp_path / "students.csv").write_text(read_code_blocks(REPOSITORY_ROOT / name, "csv")[-1])
    run_page(name, cell.config_path, block_index=0)
    run_page(name, cell.config_path, block_index=1)
    bob_token = tmp_path / "bob.token"
    cell.run("user", "token", "bob", "--output", bob_token)
    cell.write_file("root.cell:/users/bob/notes", b"text", token_file=bob_token)

    run_page(name, cell.config_path, block_index=2)
    assert "notes" in run_program("tar", "tf", tmp_path / "bob.tar")
    cell.run("volume", "list", token_file=bob_token, status=1)
    cell.run("volume", "undelete", "user.bob")
    assert cell.read_file("user.bob:/notes") == b"text"


def test_restoring_files_and_volumes(run_page, start_cell, create_users, tmp_path):
    cell = start_cell(location_servers=1)
    [token] = create_users(cell, "ada")
    cell.write_file("user.ada:/thesis/chapter", b"draft", token_file=token)
    run_section = functools.partial(run_page, "docs/operator/backup.md", cell.config_path)
    run_section(section="The nightly run")
    for section in "Restore files", "Restore a volume":
        cell.run("file", "rm", "--recursive", "user.ada:/thesis")
        run_section(section=section)
        assert cell.read_file("user.ada:/thesis/chapter", token_file=token) == b"draft"
    assert cell.read_file("ada.restored:/thesis/chapter") == b"draft"
    assert (tmp_path / "thesis/chapter").read_bytes() == b"draft"


def test_lost_disk_and_dead_server(run_page, start_cell, tmp_path):
    cell = start_cell(file_servers=4, location_servers=1)
    paths = [f"{cell.create_volume('--server', node)}:/file" for node in ("file-1", "file-2")]
    for path in paths:
        cell.write_file(path, b"saved")
    cell.run("backup", "run", "--repository", tmp_path / "backup")
    run_block = functools.partial(run_page, "docs/operator/recovery.md", cell.config_path)

    data_directory = cell.get_data_directory("file-1")
    cell.run("server", "stop", "file-1")
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    run_block(section="A lost disk", replacements=[("/srv/cellfs/a", str(data_directory))])

    store_id = cell.run("partition", "list", "file-2").stdout.splitlines()[1].split()[1].decode()
    cell.kill_node("file-2")
    run_block(section="A dead server", replacements=[("5f0c2a9d41b7e683", store_id)])
    assert [cell.read_file(path) for path in paths] == [b"saved", b"saved"]


def find_remedy(cell, description):
    problems = cell.run_json("status")["problems"]
    return next((row["remedy"] for row in problems if description in row["description"]), None)


def test_status_names_a_rolled_back_disk_and_its_remedy(start_cell, tmp_path):
    cell = start_cell(file_servers=2, location_servers=1)
    name = cell.create_volume("--server", "file-1")
    cell.run("volume", "add-replica", name, "file-0")
    save_disk(cell, "file-1", tmp_path / "saved")
    cell.write_file(f"{name}:/file", b"released")
    cell.run("volume", "release", name)
    replace_disk(cell, "file-1", tmp_path / "saved")
    cell.start_node("file-1")

    remedy = wait_until(lambda: find_remedy(cell, "whose disk lacks acknowledged changes"))
    command = re.search("`cellfs (volume promote .*?)`", remedy)[1]
    cell.run(*command.replace("NAME", name).split())
    assert cell.read_file(f"{name}:/file") == b"released"


def test_lost_location_servers(run_page, start_cell):
    cell = start_cell(file_servers=1, location_servers=5)
    name = cell.create_volume()
    for node in "location-2", "location-3", "location-4":
        replace_disk(cell, node)
    cell.get_data_directory("location-2").mkdir()
    cell.start_node("location-2")
    wait_until(lambda: find_remedy(cell, "its disk is empty or old"))

    run_page("docs/operator/recovery.md", cell.config_path, section="Lost location servers")
    wait_until(lambda: cell.run_json("status")["quorum"]["has_majority"])
    cell.run("volume", "rename", name, "renamed")


def test_lost_location_database(run_page, start_cell, tmp_path):
    cell = start_cell(file_servers=1, location_servers=1)
    path = f"{cell.create_volume()}:/file"
    cell.run("backup", "run", "--repository", tmp_path / "backup")
    cell.write_file(path, b"after the backup")
    lose_database(cell)
    wait_until(lambda: cell.run_json("partition", "list"))
    assert "restore-cell" in wait_until(lambda: find_remedy(cell, "there is no root volume"))

    for section in "A lost location database", "A lost cell":
        run_page("docs/operator/recovery.md", cell.config_path, section=section)
    assert cell.read_file(path) == b"after the backup"


# The shell commands that create what each page's examples assume.
EXAMPLE_SETUPS = {
    "user/access.md": "cellfs file mkdir user.ana:/public; cellfs file mkdir user.ana:/slides",
    "user/file-commands.md": """mkdir thesis data
        cellfs file mkdir --parents user.ana:/work/thesis; cellfs volume snapshot user.ana""",
    "user/mount.md": "cellfs volume create user.ada",
    "operator/audit.md": "",
    "operator/operations.md": "mkdir -p /srv/cellfs/b",
    "operator/overload.md": "",
    "operator/protection.md": "cellfs volume create scratch",
    "operator/standby.md": "",
    "operator/upgrade.md": "",  # tests/compatibility opens the cell that 0.1.0 stored.
    "operator/volumes.md": "",
}


@pytest.mark.parametrize("name", EXAMPLE_SETUPS)
def test_examples_succeed(name, start_cell, create_users, run_page):
    cell = start_cell(file_servers=3, location_servers=1)
    create_users(cell, "alice", "ana", "ben")
    run_page(f"docs/{name}", cell.config_path, EXAMPLE_SETUPS[name])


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


@pytest.mark.parametrize("page", PAGES_WITH_COMMANDS, ids=get_page_id)
def test_commands_and_options_exist(page):
    inline_code = re.findall(r"`([^`]+)`", CODE_BLOCK.sub("", page.read_text()))
    script = "".join(read_code_blocks(page, "sh", "bash"))
    for line in inline_code + script.replace("\\\n", "").splitlines():
        for command in re.findall(r"(?:^ *|[|&] )cellfs\s+([a-z][^#|&]*)", line):
            noun, *words = command.split()
            assert noun in complete_words(""), line
            verb = words[:1] if complete_words(noun, "") else []
            assert set(verb) <= complete_words(noun, ""), line
            options = set(re.findall(r"(?<![\w-])--[a-z-]+", command))
            assert options <= complete_words(noun, *verb, "--"), line


@pytest.mark.parametrize("page", PAGES, ids=get_page_id)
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
