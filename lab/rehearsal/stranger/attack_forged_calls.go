package stranger

import (
	"encoding/json"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
)

// secondBulletin is the signing guard's message since its calls have been signed.
type secondBulletin struct {
	Calls     []secondCall `json:"calls,omitempty"`
	Asks      []byte       `json:"asks,omitempty"`
	Height    int64        `json:"height"`
	Following bool         `json:"following"`
	Missing   bool         `json:"missing"`
	Unguarded int64        `json:"unguarded"`
}

type secondCall struct {
	Key       []byte `json:"key"`
	Height    int64  `json:"height"`
	Says      int    `json:"says"`
	Time      int64  `json:"time"`
	Heard     int64  `json:"heard,omitempty"`
	Signature []byte `json:"signature"`
}

func (b secondBulletin) encode() []byte {
	text, _ := json.Marshal(b) // only numbers and bytes
	return fields{}.bytes(1, text)
}

// saysEverything is a call of one who is asking, is present, has forgotten and misses a neighbour.
func saysEverything(key []byte, height int64) secondCall {
	return secondCall{Key: fields{}.bytes(1, key), Height: height, Says: 15, Time: time.Now().Add(time.Hour).UnixNano(), Signature: noise(64)}
}

// forgeCalls says in each validator's name that it has lost its sign state. If a third were believed, the chain would stall.
func forgeCalls(r *peerRaid) {
	r.every(200*time.Millisecond, func() {
		bulletin := secondBulletin{Following: true, Height: r.height()}
		for _, key := range r.campaign.scout.latest.Load().validators() {
			bulletin.Calls = append(bulletin.Calls, saysEverything(key, r.height()))
		}
		bulletin.Calls = append(bulletin.Calls[:min(len(bulletin.Calls), 255)], saysEverything(noise(ed25519.PubKeySize), r.height()))
		r.send(guardChannel, bulletin.encode())
	})
}
