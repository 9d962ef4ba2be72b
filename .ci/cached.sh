#!/usr/bin/env bash
# cached.sh FILE KEY COMMAND...: runs a command that builds FILE, unless this user has built it under that key before, in any clone.
set -euo pipefail
file=$1
cache=${XDG_CACHE_HOME:-$HOME/.cache}/changeover
kept=$cache/$(basename "$file")-$(printf '%s' "$2 $(uname -sm)" | sha256sum | cut -c1-16)
shift 2
mkdir -p "$cache" "$(dirname "$file")"

copy() { cp "$1" "$2.$$" && mv "$2.$$" "$2"; }

# A second clone waits for the first one's build.
exec 9>"$kept.lock"
flock 9
if [ -x "$kept" ]; then
	copy "$kept" "$file"
else
	"$@" 9>&-
	copy "$file" "$kept"
fi
