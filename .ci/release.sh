#!/usr/bin/env bash
# release.sh DIR OS/ARCH...: builds the operator's tool into DIR, with its SHA256SUMS.
# The same source gives the same bytes, in any folder and on any machine.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:?name a folder for the release}"
dir=$(cd "$1" && pwd)
shift

# Everything that could differ between machines is fixed here: the compiler, its settings, and no C compiler.
export GOTOOLCHAIN=go1.26.8 GOFLAGS=-mod=readonly GOWORK=off CGO_ENABLED=0 GOAMD64=v1 GOARM64=v8.0 GOFIPS140=off LC_ALL=C
unset GOEXPERIMENT

version=$(sed -n 's/^const Number = "\(.*\)"$/\1/p' "$root/internal/version/version.go")
if ! grep -qxF "## $version" "$root/CHANGELOG.md"; then
	echo "CHANGELOG.md has no section for version $version: write one." >&2
	exit 1
fi

built=()
for platform; do
	built+=("changeover-$version-${platform/\//-}")
	GOOS=${platform%/*} GOARCH=${platform#*/} \
		go build -C "$root/operator" -trimpath -buildvcs=false -ldflags="-s -w" -o "$dir/${built[-1]}" ./cmd/changeover
done
cd "$dir"
sha256sum "${built[@]}" | tee SHA256SUMS
