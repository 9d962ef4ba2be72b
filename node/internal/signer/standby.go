package signer

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// A standby with its own copy of the key can be overridden while the holder is cut off, and no signer would then tell the holder.
// So it reports how far it has signed. A holder that has heard of it vouches for a height only while those reports keep coming.

const (
	// mostStandbys bounds the reports that are kept for one key.
	mostStandbys = 4
	// A standby is forgotten once blocks have come on time for so long without a report.
	retiredTicks = int(5 * time.Minute / tickInterval)
)

// A report is a standby's word, signed with the consensus key.
type report struct {
	Key  key    `json:"key"`
	Home string `json:"home"` // see [Config.P2P]
	// Signed is the last height at which it may have voted.
	Signed    int64  `json:"signed"`
	Time      int64  `json:"time"`
	Signature []byte `json:"signature"`

	from    address
	heardAt int       // a tick
	lapses  time.Time // by its own time, which shows a delay, or by ours if that is earlier
}

// signBytes can't be taken for a vote's or a proposal's: see [call.signBytes].
func (r report) signBytes(chainID string) []byte {
	return fmt.Appendf(nil, "changeover standby\nchain %q\nkey %X\nhome %s\nsigned %d\ntime %d\n", chainID, r.Key, r.Home, r.Signed, r.Time)
}

func (r report) verify(chainID string) error {
	if pub, err := r.Key.decode(); err != nil || !pub.VerifySignature(r.signBytes(chainID), r.Signature) {
		return errors.New("wrong signature")
	}
	return nil
}

func (r report) oversized() bool {
	home, err := hex.DecodeString(r.Home)
	return len(r.Key) > maxKeyBytes || err != nil || len(home) > homeBytes || len(r.Signature) > maxSignatureBytes
}

func newestReport(a, b report) int { return cmp.Compare(b.Time, a.Time) }

// standbys has the latest reports of each known validator, the newest first.
type standbys struct {
	reports map[address][]report
	// own are those of this node's key, by home, with the ticks for which each has been silent on a moving chain.
	own   map[string]int
	dueAt int // the tick of this node's next report
}

func (s *standbys) latest(from address, home string) report {
	if i := slices.IndexFunc(s.reports[from], func(r report) bool { return r.Home == home }); i >= 0 {
		return s.reports[from][i]
	}
	return report{}
}

func (s *standbys) isNews(r report) bool {
	kept := s.reports[r.from]
	return r.Time > s.latest(r.from, r.Home).Time && (len(kept) < mostStandbys || r.Time > kept[mostStandbys-1].Time)
}

func (s *standbys) keep(r report, now time.Time, tick int) {
	r.heardAt, r.lapses = tick, time.Unix(0, min(r.Time, now.UnixNano())).Add(confirmedFor)
	kept := append(slices.DeleteFunc(s.reports[r.from], func(old report) bool { return old.Home == r.Home }), r)
	slices.SortFunc(kept, newestReport)
	s.reports[r.from] = kept[:min(len(kept), mostStandbys)]
}

// heardSince lists the reports to pass on.
func (s *standbys) heardSince(tick int) (news []report) {
	for _, from := range slices.Sorted(maps.Keys(s.reports)) {
		for _, r := range s.reports[from] {
			if r.heardAt > tick && len(news) < maxListed {
				news = append(news, r)
			}
		}
	}
	return news
}

func (j *policy) homeName() string { return hex.EncodeToString(j.lease.tenure.P2P) }

func (j *policy) hearStandbys(v view, heard map[string]bulletin, known func(address) bool, liars map[string]error) {
	s, offers := &j.standbys, map[address][]offer[report]{}
	for peer, b := range heard {
		for _, r := range b.Reports {
			if v.Now.Sub(time.Unix(0, r.Time)).Abs() < maxSkew && s.isNews(r) && (r.from == j.address || known(r.from)) {
				offers[r.from] = append(offers[r.from], offer[report]{peer, r})
			}
		}
	}
	for from, offered := range offers {
		for range mostStandbys {
			r, found := bestTrue(offered, newestReport, func(r report) error { return r.verify(j.voice.chainID) }, liars)
			if !found {
				break
			}
			if s.keep(r, v.Now, j.age); from == j.address && r.Home != j.homeName() {
				s.own[r.Home] = 0
			}
			offered = slices.DeleteFunc(offered, func(o offer[report]) bool { return !s.isNews(o.signed) })
		}
	}
}

// reviewStandbys forgets none in a stall, since that is when one would be overridden.
func (j *policy) reviewStandbys(v view) {
	s := &j.standbys
	if v.Moved && !v.Late {
		for home := range s.own {
			if s.own[home]++; s.own[home] > retiredTicks {
				delete(s.own, home)
			}
		}
	}
	j.presence.Standbys = strings.Join(slices.Sorted(maps.Keys(s.own)), " ")

	if !j.lease.foreign() || j.lease.remote || !j.mayClaim(v) || j.age < s.dueAt {
		return
	}
	r := report{Key: j.voice.self, Home: j.homeName(), Signed: max(j.remembered.Height, v.Height-1), Time: v.Now.UnixNano(), from: j.address}
	if j.mayBeRestored(v) {
		r.Signed = math.MaxInt64
	}
	var err error
	if r.Signature, err = j.voice.key.Sign(r.signBytes(j.voice.chainID)); err == nil {
		s.keep(r, v.Now, j.age)
		s.dueAt = j.age + renewTicks
	}
}

// aloneUntil is when the word lapses that no known standby has voted at a height. It returns false if the node knows of none, or its operator has given that word.
func (j *policy) aloneUntil(height int64) (until time.Time, hasStandby bool) {
	if j.overridden && j.clearedAt == height {
		return time.Time{}, false
	}
	for home := range j.standbys.own {
		r := j.standbys.latest(j.address, home)
		if r.Signed >= height {
			return time.Time{}, true
		}
		if !hasStandby || r.lapses.Before(until) {
			until, hasStandby = r.lapses, true
		}
	}
	return until, hasStandby
}
