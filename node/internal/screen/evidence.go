package screen

import (
	"fmt"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/undecoded"
)

// Evidence has the lists of a message to CometBFT's evidence reactor counted before they are decoded.
func Evidence(reactor p2p.Reactor) p2p.Reactor { return evidence{reactor} }

type evidence struct{ p2p.Reactor }

func (evidence) FilterMsgBytes(_ byte, _ p2p.Peer, message []byte) error {
	items, err := undecoded.Count(message, undecoded.EvidenceLists()...)
	if most := len(message) / undecoded.LeastEvidenceItem; items > most {
		return fmt.Errorf("evidence of %d items, where there is room for at most %d", items, most)
	}
	return err
}
