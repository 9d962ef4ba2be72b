package pace

import (
	"math"
	"time"
)

const (
	// A server that stays closed for longPause counts calls by the minute, or the like.
	longPause    = 5 * time.Second
	quotaSeconds = 60
	// A quota is taken to be no less than a courier needs. With fewer than fewestCalls, it is others that have used it up.
	smallestQuota, fewestCalls = 300, 60
	// The ceiling starts at a share of the quota, and grows by a factor each minute.
	quotaShare, quotaGrowth = 0.9, 1.05
	forgetQuotaAfter        = 10 * time.Minute
)

// quota is what is known of a server that counts calls by the minute. That refuses none until all are used,
// and then all until the minute is over, so its refusals are too rare to steer a rate by.
type quota struct {
	admitted [quotaSeconds]tally
	// counted is how many it had admitted, in its minute, when it last began to refuse.
	counted   int
	countedAt time.Time
	closes    bool
}

type tally struct {
	second int64
	calls  int
}

func (q *quota) admit() {
	now := time.Now().Unix()
	t := &q.admitted[now%quotaSeconds]
	if t.second != now {
		*t = tally{second: now}
	}
	t.calls++
}

// count is for a server that has begun to refuse, and says that its minute ends after a pause.
func (q *quota) count(pause time.Duration) {
	q.closes = q.holds()
	q.counted, q.countedAt = 0, time.Now()
	for _, t := range q.admitted {
		if t.second >= q.countedAt.Add(pause).Unix()-quotaSeconds-1 { // the pause is rounded up
			q.counted += t.calls
		}
	}
}

// noteClosed says that the refusals have lasted for a long pause.
func (q *quota) noteClosed() { q.closes = q.closes || q.counted >= fewestCalls }

func (q *quota) holds() bool { return q.closes && time.Since(q.countedAt) < forgetQuotaAfter }

// ceiling is in calls a second.
func (q *quota) ceiling() float64 {
	if !q.holds() {
		return math.Inf(1)
	}
	return quotaShare * float64(max(q.counted, smallestQuota)) / quotaSeconds * math.Pow(quotaGrowth, time.Since(q.countedAt).Minutes())
}
