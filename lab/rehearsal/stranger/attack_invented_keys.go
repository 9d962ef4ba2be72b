package stranger

import (
	"encoding/json"
	"sync"
	"time"
)

// firstBulletin is the signing guard's message as it first was: JSON, and unsigned.
type firstBulletin struct {
	Following bool            `json:"following"`
	Height    int64           `json:"height"`
	Roll      []firstCall     `json:"roll"`
	Sightings []firstSighting `json:"sightings,omitempty"`
}

type firstCall struct {
	Key  []byte `json:"key"`
	Says int    `json:"says"`
	Hops int    `json:"hops"`
}

func (b firstBulletin) encode() []byte {
	text, _ := json.Marshal(b) // only numbers and bytes
	return fields{}.bytes(1, text)
}

// inventKeys tells the signing guard of 2,048 validators that do not exist. They once crowded
// the real ones out of the roll call, so that a set that had restarted never resumed.
func inventKeys(r *peerRaid) {
	r.every(20*time.Second, func() { r.send(guardChannel, inventedRoll()) })
}

var inventedRoll = sync.OnceValue(func() []byte {
	const forgot = 2
	bulletin := firstBulletin{Following: true}
	for range 2048 {
		bulletin.Roll = append(bulletin.Roll, firstCall{Key: append([]byte{0}, noise(63)...), Says: forgot}) // it sorts before every real key
	}
	return bulletin.encode()
})
