# shellcheck shell=bash disable=SC2034
set -euo pipefail
umask 022
export GOWORK=off LC_ALL=C TZ=UTC

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
version=$(sed -n 's/^const Number = "\(.*\)"$/\1/p' "$root/internal/version/version.go")
archive=changeover-$version-$(go env GOHOSTOS)-$(go env GOHOSTARCH)

# Every file in an archive has this time, so that the same source gives the same bytes.
epoch=2000-01-01

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
