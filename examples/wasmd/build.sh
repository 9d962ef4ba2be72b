#!/bin/sh
# Builds wasmd twice into the folder given: "before" as it was released, and "after" with its patch.
# It then runs the conformance test on the patched application. A second argument of 0.70 chooses that release, which is on SDK 0.54.
# With 0.54 or 0.60, which are on SDK 0.50 and 0.53.0, it takes only the module.
set -eu

here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1"
out=$(cd "$1" && pwd)
# The same folders each time, so that Go's cache is of use. The underscore keeps them out of the library's ./... while they are half written.
source=$out/_source
WASMD=github.com/CosmWasm/wasmd@v0.61.15 patch=changeover.patch library=$here/../..
trap 'rm -rf "$source" "$out/_library"' EXIT
release=${2:-0.61}
case $release in
0.54) WASMD=github.com/CosmWasm/wasmd@v0.54.0 patch=module.patch family=module50 ;;
0.60) WASMD=github.com/CosmWasm/wasmd@v0.60.0 patch=module.patch family=module53 ;;
0.70) WASMD=github.com/CosmWasm/wasmd@v0.70.4 patch=changeover-0.70.patch family=54 ;;
esac
if [ -n "${family:-}" ]; then
	library=$out/_library
	"$here/../../families/generate" "$family" "$library"
fi
rm -rf "$source"
cp -R "$(cd / && go mod download "$WASMD" && go list -m -f '{{.Dir}}' "$WASMD")" "$source"
chmod -R u+w "$source"
cd "$source"
# For the tests.
contracts="queue hackatom burner"
[ "$patch" != module.patch ] || contracts=cyberpunk
for contract in $contracts; do cp "x/wasm/keeper/testdata/$contract.wasm" "$out"; done

build() {
	go build -mod=mod -buildvcs=false -o "$out/$1" \
		-ldflags "-w -X github.com/cosmos/cosmos-sdk/version.AppName=wasmd -X github.com/cosmos/cosmos-sdk/version.Version=$1" ./cmd/wasmd
}

# The version of this JSON library that earlier releases name does not compile with Go 1.26.
[ "$release" = 0.70 ] || go mod edit -require "$(go list -C "$here" -m -f '{{.Path}}@{{.Version}}' github.com/bytedance/sonic)"
# A rehearsal opens its links without the proofs that ibc-go wanted before 8.5. The later one would raise client/v2, with which wasmd does not compile.
[ "$release" != 0.54 ] || go mod edit -require github.com/cosmos/ibc-go/v8@v8.8.0 -replace cosmossdk.io/client/v2=cosmossdk.io/client/v2@v2.0.0-beta.1
[ "$release" = 0.60 ] || build before # that one is only upgraded to

"$here/../../.ci/need.sh" patch patch
patch -p1 <"$here/$patch"
go mod edit -require example.org/changeover@v0.0.0 -replace "example.org/changeover=$library"
build after

cp "$here/conformance_test.go.txt" cmd/wasmd/conformance_test.go
go test -mod=mod -run Conformance ./cmd/wasmd
