package transition

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/ready"
)

type standing tip.Standing

func (s standing) Now() tip.Snapshot   { return tip.Snapshot{Standing: tip.Standing(s)} }
func (standing) Next() <-chan struct{} { return nil }
func (standing) StandBy(bool)          {}

type doubting struct {
	Guard
	doubt error
}

func (g doubting) Doubt() error { return g.doubt }

func TestANodeWhoseSignerHasGoneGivesNoticeButNoHeartbeat(t *testing.T) {
	n := ownNode{cfg: Config{Tip: standing(tip.Current), Guard: doubting{doubt: nodestatus.ErrCannotSign}}}
	require.Error(t, n.Unfit(ready.Status{}))
	require.NoError(t, n.Rival())

	n.cfg.Guard = doubting{doubt: errors.New("a twin")}
	require.Error(t, n.Rival())
}

func TestANodeThatIsOnlyLevelWithItsPeersIsNotFollowing(t *testing.T) {
	require.False(t, ownNode{cfg: Config{Tip: standing(tip.Level)}}.Tip().Following)
	require.True(t, ownNode{cfg: Config{Tip: standing(tip.Following)}}.Tip().Following)
}
