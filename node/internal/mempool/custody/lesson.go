package custody

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// A block has taken a transaction at once if it did within so many blocks, or so long. The first may have been made before it came.
const promptBlocks, promptTime = 2, 5 * time.Second

// Introduce is told that a client has brought a transaction that the node had from nobody else.
func (b *Book) Introduce(key cmttypes.TxKey) {
	if e := b.byKey[key]; e != nil {
		e.introduced = true
	}
}

// ShowsAPrice reports whether the block of some height shows that its proposer takes an entry's fee. It may have waived its price instead,
// for what was owed here or elsewhere, and so what had waited shows nothing.
func (e *Entry) ShowsAPrice(height int64, now time.Time) bool {
	return e.introduced && (height-e.Since.Height <= promptBlocks || now.Sub(e.Since.Time) < promptTime)
}
