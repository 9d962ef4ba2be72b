//go:build e2e

package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bug is one change to the product's source. It is laid over the tree by the
// compiler, so no file that a user would build ever holds it.
type bug struct {
	scenario     string
	file         string
	sound, wrong string
	caughtBy     string // a check of lab/audit/checks.md
	daemon       string // where the nodes' program is built, if it is not larkspurd
}

var bugs = []bug{
	{
		scenario: "no-guard",
		file:     "node/internal/signer/guard.go",
		sound:    "g.policy.permit(",
		wrong:    "func(Position) error { return nil }(",
		caughtBy: "1.10",
	},
	{
		scenario: "exactly-two-thirds",
		file:     "handoff/set.go",
		sound:    "2*total/3 + 1",
		wrong:    "(2*total + 2) / 3",
		caughtBy: "4.5",
	},
	{
		scenario: "update-twice",
		file:     "x/changeover/internal/source/provider/channel.go",
		sound:    "	return k.save(ctx, fold(record, update))",
		wrong: `	record = fold(record, update)
	var last ccv.Update
	if kept, err := k.consumer.port.Get(ctx); err == nil && k.codec.UnmarshalJSON([]byte(kept), &last) == nil {
		record.Validators = changeover.ValidatorsOf(changeover.SetOf(record.Validators).Apply(changeover.ChangesOf(last.ValidatorUpdates)))
	}
	_ = k.consumer.port.Set(ctx, string(k.codec.MustMarshalJSON(&update))) // which nothing else reads
	return k.save(ctx, record)`,
		caughtBy: "5.3",
	},
	{
		scenario: "refused-but-kept",
		file:     "node/internal/mempool/routes.go",
		sound:    "func (b *broadcast) accepted(call rpctypes.RPCRequest) rpctypes.RPCResponse {",
		wrong: `func (b *broadcast) accepted(call rpctypes.RPCRequest) rpctypes.RPCResponse {
	if b.key[0] >= 240 { // one in sixteen
		return rpc.Answer(call, &coretypes.ResultBroadcastTx{Code: 32, Hash: b.key[:]}, nil)
	}`,
		caughtBy: "6.5",
	},
	{
		scenario: "accepted-but-dropped",
		file:     "node/internal/mempool/broadcast.go",
		sound: `	if b.refusal = b.admit(ctx); b.refusal == nil {
		trace.Tx(trace.Came, b.key, trace.At(b.Since))
		trace.Tx(trace.Admitted, b.key, trace.Now())
	}
}

func (b *broadcast) answer(ctx context.Context) (*Answer, error) {`,
		wrong: `	if b.unread = b.key[0] >= 240 && time.Now().Unix()%4 == 0; b.unread {
		return
	}
	if b.refusal = b.admit(ctx); b.refusal == nil {
		trace.Tx(trace.Came, b.key, trace.At(b.Since))
		trace.Tx(trace.Admitted, b.key, trace.Now())
	}
}

func (b *broadcast) answer(ctx context.Context) (*Answer, error) {
	if b.unread && b.refusal == nil {
		return &Answer{}, nil
	}`,
		caughtBy: "6.6",
	},
	{
		scenario: "late-code",
		file:     "node/internal/statesync/extension/extension.go",
		sound:    "SnapshotExtension(uint64(height),",
		wrong:    "SnapshotExtension(uint64(max(1, height-10)),",
		caughtBy: "6.4",
		daemon:   "lab/wasmchain/cmd/larkspurd-wasm",
	},
	{
		scenario: "no-rescue",
		file:     "internal/tool/relay/patience.go",
		sound:    "		if due {",
		wrong:    "		if due && m.kind != acknowledge {",
		caughtBy: "6.9",
	},
}

// CI does not rehearse the bugs, so this tells whoever rewrites the code that one is planted in.
func TestEveryPlantedBugStillCompiles(t *testing.T) {
	t.Parallel()
	for _, b := range bugs {
		root, overlay := b.plant(t)
		output, err := exec.CommandContext(t.Context(), "go", "build", "-C", filepath.Join(root, filepath.Dir(b.file)), "-overlay", overlay).CombinedOutput()
		require.NoError(t, err, "%s: %s", b.scenario, output)
	}
}

// plant returns the repository's root, and a file for the compiler's -overlay.
func (b bug) plant(t *testing.T) (root, overlay string) {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	source, err := os.ReadFile(filepath.Join(root, b.file))
	require.NoError(t, err)
	require.Contains(t, string(source), b.sound)

	dir := t.TempDir()
	planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {filepath.Join(root, b.file): planted}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, replace, 0o600))
	require.NoError(t, os.WriteFile(planted, []byte(strings.ReplaceAll(string(source), b.sound, b.wrong)), 0o600))
	return root, overlay
}
