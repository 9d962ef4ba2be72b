//go:build slow && release

package adopter_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The chain is the price feed, which is the example that builds on every SDK.
func TestAChainOnALaterSDKFollowsTheGuide(t *testing.T) {
	for _, sdk := range []string{"54", "55"} {
		t.Run(sdk, func(t *testing.T) {
			t.Parallel()
			c := newChain(t)
			c.env = append(c.env, "SDK="+sdk, "TREE="+t.TempDir())
			if toolchain, err := os.ReadFile(filepath.Join(c.checkout, "families", "sdk"+sdk, "toolchain")); err == nil {
				c.env = append(c.env, "GOTOOLCHAIN="+strings.TrimSpace(string(toolchain)))
			}
			c.run(`ALSO=examples/pricefeed "$CHANGEOVER/families/generate" $SDK "$TREE"
				cp "$TREE"/examples/pricefeed/*.go "$TREE/go.mod" "$TREE/go.sum" .
				rm -r "$TREE"
				go mod edit -module pricefeed -dropreplace github.com/syndtr/goleveldb`)
			c.adopt(sdk, ".")
		})
	}
}
