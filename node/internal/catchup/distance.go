package catchup

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/threshold"
)

// A peer that answers promptly may itself be behind a slow link. So each node of ours also tells its configured peers how far it is from each validator:
// the sum of the round trips on the way, each timed on one steady clock. The chain cannot get ahead of a third of the power,
// so a node that is near a third gets no block much later than it seems to, whatever its clock says.

const (
	// farthestTrip leaves a second for what the distances grow by while they wait to be passed on.
	farthestTrip = BlockSlack + time.Second
	// A distance grows by one part in fading of the time since it was learned. So nodes cannot keep one alive by telling it to each other.
	fading = 5

	landmarkBytes = 8
	entryBytes    = landmarkBytes + 2
	maxEntries    = 1024
)

// A landmark is the beginning of a validator's address, or one of those below.
type landmark [landmarkBytes]byte

var (
	// aThird is any validators with a third of the power. It outlasts their set, which gives the next one's distances time to spread.
	aThird = landmark{landmarkBytes - 1: 1}
	// These tell of no distance, and may be the only way to the validators: see ways.go.
	aConfiguredEnd = landmark{landmarkBytes - 1: 2}
	aStranger      = landmark{landmarkBytes - 1: 3}
)

func (l landmark) isValidator() bool { return l != aThird && l != aConfiguredEnd && l != aStranger }

func landmarkOf(address cmttypes.Address) (l landmark) {
	copy(l[:], address)
	return l
}

// distances is how far the node is from each landmark. The zero value knows of none.
type distances struct {
	power map[landmark]int64
	total int64
	// nought is when each distance would have been nothing, had it only ever grown.
	nought map[landmark]time.Time
}

func (d *distances) near(l landmark, now time.Time) bool { return isNear(d.nought[l], now) }

func isNear(nought, now time.Time) bool {
	return !nought.IsZero() && now.Sub(nought)/fading <= farthestTrip
}

// learn gives no place to a key outside the set.
func (d *distances) learn(l landmark, distance time.Duration, now time.Time) {
	if d.power[l] == 0 && l.isValidator() {
		return
	}
	if d.nought == nil {
		d.nought = map[landmark]time.Time{}
	}
	if nought := now.Add(-fading * distance); nought.After(d.nought[l]) {
		d.nought[l] = nought
	}
}

func (d *distances) seat(set *cmttypes.ValidatorSet) {
	d.power, d.total = map[landmark]int64{}, set.TotalVotingPower()
	for _, validator := range set.Validators {
		d.power[landmarkOf(validator.Address)] = validator.VotingPower
	}
	maps.DeleteFunc(d.nought, func(l landmark, _ time.Time) bool { return d.power[l] == 0 && l.isValidator() })
}

type sight struct {
	landmark landmark
	age      time.Duration // of its nought
}

// inSight lists the landmarks that are near, in no order.
func (d *distances) inSight(now time.Time) []sight {
	near := make([]sight, 0, len(d.nought))
	for l, nought := range d.nought {
		if isNear(nought, now) {
			near = append(near, sight{l, now.Sub(nought)})
		}
	}
	return near
}

func nearestFirst(near []sight) []sight {
	slices.SortFunc(near, func(a, b sight) int { return cmp.Compare(a.age, b.age) })
	return near
}

// weigh finds how far away the nearest third is.
func (d *distances) weigh(now time.Time) {
	var power int64
	for _, s := range nearestFirst(d.inSight(now)) {
		if power += d.power[s.landmark]; power > 0 && threshold.Veto(power, d.total) { // bears no liar: distances are unsigned
			d.learn(aThird, s.age/fading, now)
			return
		}
	}
}

// encode gives each distance in milliseconds, rounded up.
func (d *distances) encode(now time.Time) (encoded []byte) {
	near := d.inSight(now)
	if len(near) > maxEntries {
		near = nearestFirst(near)[:maxEntries]
	}
	encoded = slices.Grow(encoded, len(near)*entryBytes)
	for _, s := range near {
		encoded = binary.BigEndian.AppendUint16(append(encoded, s.landmark[:]...), uint16((s.age/fading).Milliseconds()+1)) //nolint:gosec // it is near
	}
	return encoded
}

// hear takes what a peer has encoded, in an answer that took so long to come.
func (d *distances) hear(encoded []byte, trip time.Duration, now time.Time) {
	for ; len(encoded) >= entryBytes; encoded = encoded[entryBytes:] {
		told := time.Duration(binary.BigEndian.Uint16(encoded[landmarkBytes:])) * time.Millisecond
		d.learn(landmark(encoded), told+trip, now)
	}
}
