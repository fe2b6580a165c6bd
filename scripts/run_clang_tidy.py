"""Runs clang-tidy on those source files whose input has not passed before.

Usage: run_clang_tidy.py BUILD_DIRECTORY SOURCE...

The cache key covers the tool, its configuration, the compile commands and every included file.
It omits the repository's path, so that all clones share the cache in ~/.cache/cellfs/clang-tidy.
"""

import functools
import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"),
                       "cellfs/clang-tidy")
TOOL_PATH = "/usr/bin/clang-tidy-19"


@functools.cache
def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def get_cache_paths(build_directory: str) -> dict[str, Path]:
    """Maps absolute source paths to cache entries. Omits those that cannot be preprocessed."""
    database_path = Path(build_directory, "compile_commands.json")
    scan = subprocess.run(
        ["clang-scan-deps-19", "--compilation-database", database_path,
         "--format", "experimental-full"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    inputs: dict[str, set[str]] = {}
    for unit in json.loads(scan.stdout)["translation-units"]:
        for command in unit["commands"]:
            paths = [TOOL_PATH, __file__, f"{REPOSITORY_ROOT}/.clang-tidy", *command["file-deps"]]
            inputs.setdefault(command["input-file"], set()).update(
                f"{path} {hash_file(path)}" for path in paths)
    for entry in json.loads(database_path.read_text()):
        inputs.get(entry["file"], set()).add(entry["command"])

    def get_cache_path(lines: set[str]) -> Path:
        text = "\n".join(sorted(line.replace(f"{REPOSITORY_ROOT}/", "") for line in lines))
        return CACHE_DIRECTORY / hashlib.sha256(text.encode()).hexdigest()

    return {source: get_cache_path(lines) for source, lines in inputs.items()}


def check_source(build_directory: str, source: str, cache_path: Path | None) -> bool:
    result = subprocess.run([TOOL_PATH, "-p", build_directory, "--quiet", source],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    sys.stdout.write(re.sub(r".* warnings? generated\.\n", "", result.stdout))
    if result.returncode == 0 and cache_path:
        cache_path.touch()
    return result.returncode == 0


def main() -> None:
    build_directory, *sources = sys.argv[1:]
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    cache_paths = get_cache_paths(build_directory)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        futures = []
        for source in sorted(sources, key=os.path.getsize, reverse=True):
            cache_path = cache_paths.get(os.path.realpath(source))
            if not (cache_path and cache_path.exists()):
                futures.append(executor.submit(check_source, build_directory, source, cache_path))
    print(f"clang-tidy checked {len(futures)} files; {len(sources) - len(futures)} were cached")
    sys.exit(not all(future.result() for future in futures))


main()
