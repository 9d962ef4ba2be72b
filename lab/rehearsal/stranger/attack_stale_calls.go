package stranger

import (
	"encoding/json"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"google.golang.org/protobuf/encoding/protowire"
)

// replayCalls does all that a stranger can in the guard's roll call without forging a signature. It repeats the first true calls
// that it heard, however old, beside calls by keys of no validator. It asks about a validator's key as if that were its own, and
// says that a neighbour is missing and that its peers run no guard.
func replayCalls(r *peerRaid) {
	overheard := make(chan []secondCall, 1)
	r.listen(guardChannel, func(bytes []byte) {
		fields(bytes).each(func(_ protowire.Number, text []byte) {
			var bulletin secondBulletin
			if json.Unmarshal(text, &bulletin) == nil && len(bulletin.Calls) > 0 && len(overheard) == 0 {
				overheard <- bulletin.Calls
			}
		})
	})
	var stale []secondCall
	r.every(time.Second, func() {
		if stale == nil && len(overheard) > 0 {
			stale = <-overheard
		}
		bulletin := secondBulletin{Following: true, Missing: true, Height: r.height(), Unguarded: r.height()}
		bulletin.Asks = fields{}.bytes(1, r.campaign.scout.latest.Load().anyValidator())
		for range 16 {
			bulletin.Calls = append(bulletin.Calls, saysEverything(noise(ed25519.PubKeySize), r.height()))
		}
		bulletin.Calls = append(bulletin.Calls, stale[:min(len(stale), 200)]...)
		r.send(guardChannel, bulletin.encode())
	})
}
