#!/usr/bin/env bash
# Runs the format check, the linters and the type checker.
# Usage: scripts/lint.sh [PATH...]    (default: the whole repository)
set -euo pipefail
cd "$(dirname "$0")/.."

paths=("$@")
list_files() {
  git ls-files --cached --others --exclude-standard -- "${paths[@]}" | { grep -E "$1" || true; }
}

scripts/install_packages.sh build lint
# clang-tidy needs the generated headers.
scripts/build.sh release cellfs_proto cellfs_load_proto

status=0
list_files '\.(cc|h)$' | xargs -r clang-format-19 --dry-run --Werror || status=1
list_files '\.py$' | xargs -r /usr/bin/python3 -m flake8 || status=1
list_files '\.py$' | sed '/^tests\//d' | xargs -r /usr/bin/python3 -m mypy || status=1
list_files '\.sh$|^\.ci/run$|^tests/kernels/init$' | xargs -r shellcheck --external-sources ||
  status=1
list_files '\.cc$' | xargs -r /usr/bin/python3 scripts/run_clang_tidy.py build/release || status=1
((status == 0)) && echo "lint passed"
