#!/usr/bin/env bash
# need.sh PACKAGE COMMAND...: succeeds if any of the commands is on the PATH, and otherwise installs the Debian package.
set -euo pipefail
package=$1
shift
for command in "$@"; do
	command -v "$command" >/dev/null && exit
done
if ! command -v apt-get >/dev/null; then
	echo "This needs $1 on the PATH. Install your system's $package package." >&2
	exit 1
fi
# Several targets may be made at once, and apt-get runs only alone.
exec 9<"$0"
flock 9
as_root=$([ "$(id -u)" = 0 ] || echo sudo)
$as_root apt-get update -qq
$as_root apt-get install -y -qq --no-install-recommends "$package"
