#!/bin/bash
# Sourced by every script, to set it up as those in clients are. Programs use the Python module in a build folder.
[ -z "${OLD_TAKETURNS:-}" ] || OLD_TAKETURNS=$(realpath "$OLD_TAKETURNS")
# shellcheck source=tests/reproducers/clients/lib/common.sh
. "$(dirname "$(realpath "$0")")/../clients/lib/common.sh"
CHECK=$(dirname "$SCRIPT")/../clients/lib
"$TAKETURNS" keygen >key || exit 2

python_of() { sed -n "s/^_Python_EXECUTABLE:INTERNAL=//p" "$1/CMakeCache.txt"; }
new() { PYTHONPATH=$BUILD/python:$CHECK "$(python_of "$BUILD")" "$@"; }
old() {
  [ -x "${OLD_TAKETURNS:-}" ] || { echo "set OLD_TAKETURNS to the program in a build folder of release 0.2"; exit 2; }
  PYTHONPATH=${OLD_TAKETURNS%/*}/python:$CHECK "$(python_of "${OLD_TAKETURNS%/*}")" "$@"
}
# The release that begins a stream. The control leaves the upgrade out.
first() { if [ "${CONTROL:-0}" = 0 ]; then old "$@"; else new "$@"; fi; }
