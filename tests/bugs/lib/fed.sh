# shellcheck shell=bash
# For scripts that steer their jobs by flag files of the usual names. Source it in place of lab.sh.
# shellcheck source=tests/bugs/lib/lab.sh
. "$(dirname "${BASH_SOURCE[0]}")/lab.sh"
feeds go finalise finish end stop "$TOP/go" "$OUTSIDE/go" "$OUTSIDE/stop"
