#!/bin/sh
# Builds wasmd twice into the folder given: "before" as it was released, and "after" with its patch.
# It then runs the conformance test on the patched application. A second argument of 0.70 chooses that release, which is on SDK 0.54.
set -eu

here=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1"
out=$(cd "$1" && pwd)
# The same folder each time, so that Go's cache is of use.
source=$out/source
WASMD=github.com/CosmWasm/wasmd@v0.61.15 patch=changeover.patch library=$here/../..
trap 'rm -rf "$source" "$out/library"' EXIT
if [ "${2:-}" = 0.70 ]; then
	WASMD=github.com/CosmWasm/wasmd@v0.70.4 patch=changeover-0.70.patch library=$out/library
	"$here/../../families/generate" 54 "$library"
fi
rm -rf "$source"
cp -R "$(cd / && go mod download "$WASMD" && go list -m -f '{{.Dir}}' "$WASMD")" "$source"
chmod -R u+w "$source"
cd "$source"
cp x/wasm/keeper/testdata/queue.wasm x/wasm/keeper/testdata/hackatom.wasm x/wasm/keeper/testdata/burner.wasm "$out" # for the test

build() {
	go build -mod=mod -buildvcs=false -o "$out/$1" \
		-ldflags "-X github.com/cosmos/cosmos-sdk/version.AppName=wasmd -X github.com/cosmos/cosmos-sdk/version.Version=$1" ./cmd/wasmd
}

# The version of this JSON library that wasmd 0.61 names does not compile with Go 1.26.
[ "${2:-}" = 0.70 ] || go mod edit -require "$(go list -C "$here" -m -f '{{.Path}}@{{.Version}}' github.com/bytedance/sonic)"
build before

patch -p1 <"$here/$patch"
go mod edit -require example.org/changeover@v0.0.0 -replace "example.org/changeover=$library"
build after

cp "$here/conformance_test.go.txt" cmd/wasmd/conformance_test.go
go test -mod=mod -run Conformance ./cmd/wasmd
