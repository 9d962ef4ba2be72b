#!/usr/bin/env bash
# Regenerates the Go code for proto/. Imports come from the versions that go.mod pins.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD
export GOBIN=$root/.tools/bin
export PATH=$GOBIN:$PATH

need() { [ -x "$GOBIN/$1" ] || go install "$2"; }
need buf github.com/bufbuild/buf/cmd/buf@v1.57.0
need protoc-gen-gocosmos github.com/cosmos/gogoproto/protoc-gen-gocosmos@v1.7.2
need protoc-gen-grpc-gateway github.com/grpc-ecosystem/grpc-gateway/protoc-gen-grpc-gateway@v1.16.0
need protoc-gen-swagger github.com/grpc-ecosystem/grpc-gateway/protoc-gen-swagger@v1.16.0
.ci/need.sh jq jq

work=$(mktemp -d)
trap 'chmod -R u+w "$work"; rm -rf "$work"' EXIT
mkdir "$work/imports"
cp -R proto "$work/proto"

borrow() {
  local module=$1 dir
  shift
  go mod download "$module"
  dir=$(go list -m -f '{{.Dir}}' "$module")
  for folder; do cp -R "$dir/$folder" "$work/imports"; done
}
borrow github.com/cosmos/cosmos-sdk proto/amino proto/cosmos proto/tendermint
borrow github.com/cosmos/gogoproto gogoproto
borrow github.com/cosmos/cosmos-proto proto/cosmos_proto
borrow github.com/grpc-ecosystem/grpc-gateway third_party/googleapis/google

cd "$work"
echo '{"version": "v2", "modules": [{"path": "proto"}, {"path": "imports"}]}' >buf.yaml
buf generate proto --template '{"version": "v2", "plugins": [
  {"local": "protoc-gen-gocosmos", "out": "go",
   "opt": "plugins=grpc,Mgoogle/protobuf/any.proto=github.com/cosmos/gogoproto/types/any"},
  {"local": "protoc-gen-grpc-gateway", "out": "go", "opt": "allow_colon_final_segments=true"},
  {"local": "protoc-gen-swagger", "out": "swagger", "opt": "fqn_for_swagger_name=true,simple_operation_ids=true"}]}'
# Go registers a package's descriptors in the order of its files' names, and each must come after those that it imports.
for name in payroll profile signers; do
  mv go/example.org/changeover/x/changeover/types/{,changeover_}$name.pb.go
done
cp -R go/example.org/changeover/. "$root"
find swagger/{changeover,interchain_security} -name '*.json' | LC_ALL=C sort | xargs jq -sf proto/openapi.jq >"$root/deploy/openapi.json"
