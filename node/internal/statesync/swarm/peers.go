package swarm

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/libs/log"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/congestion"
)

const (
	maxPeers     = 32
	pollInterval = 250 * time.Millisecond
	pollTimeout  = 10 * time.Second
	// lastWordTimeout is how long a slow peer may hold up a node that has its state.
	lastWordTimeout = time.Second
	// statusLife is how long a peer that has stopped answering is still counted on.
	statusLife = 4 * time.Second
	// requestLimit ends a request that a peer drags out.
	requestLimit = 2 * time.Minute
	// A liar is shunned for twice as long each time. Not for good, since it may be the only peer, and mend.
	firstShunning = 10 * time.Second
)

// errEnough ends an answer early, and is no failure.
var errEnough = errors.New("enough")

// peers keeps in touch with other nodes' servers.
type peers struct {
	chain      string
	http       *http.Client
	log        log.Logger
	largeFrame chan struct{}

	mu         sync.Mutex
	known      map[string]*peer
	worst      int // the most strikes that any peer has had. A newcomer starts with as many, so a new name wipes no slate.
	interest   interest
	checkpoint int64
}

// peer is what is known of a server, by its address.
type peer struct {
	address string
	status
	listed       bool // the operator has named it. Any other is a stranger.
	served       bool // it has sent something that verified
	met, heard   time.Time
	askedAbout   int64
	lies         int
	strikes      int // how often what it offered came to nothing
	shunnedUntil time.Time
	forget       context.CancelFunc
}

func newPeers(chain, self string, logger log.Logger) *peers {
	return &peers{
		chain: chain, log: logger, known: map[string]*peer{}, interest: interest{Node: self}, largeFrame: make(chan struct{}, 1),
		http: &http.Client{
			Transport: &http.Transport{
				DialContext:         (&net.Dialer{Control: congestion.Dialling}).DialContext,
				MaxIdleConnsPerHost: runsAbreast, IdleConnTimeout: silenceLimit / 2, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
			},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// watch polls the servers that there are from time to time, until ctx ends.
func (p *peers) watch(ctx context.Context, all, listed func() []string) {
	var polls sync.WaitGroup
	defer p.http.CloseIdleConnections()
	defer polls.Wait()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = pollInterval {
		addresses, favoured := all(), listed()
		p.mu.Lock()
		for _, newcomer := range p.admit(addresses, favoured, time.Now()) {
			var polling context.Context
			polling, newcomer.forget = context.WithCancel(ctx)
			polls.Go(func() { p.poll(polling, newcomer.address) })
		}
		p.mu.Unlock()
	}
}

// admit brings the known peers up to date, and returns the new ones. Listed peers and strangers have
// maxPeers places each, and a stranger that has been of no use gives its place to one that is waiting.
func (p *peers) admit(addresses, listed []string, now time.Time) (newcomers []*peer) {
	waiting := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return p.known[address] != nil })
	rand.Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })
	places := map[bool]int{true: maxPeers, false: maxPeers}
	toMakeRoom := len(waiting)
	for address, known := range p.known {
		known.listed = known.listed || slices.Contains(listed, address)
		// One that has dropped out of the list may only have lost its other connection.
		gone := now.Sub(known.heard) > pollTimeout && (len(waiting) > 0 || !slices.Contains(addresses, address))
		useless := toMakeRoom > 0 && len(p.known) >= maxPeers && !known.listed && !known.served && now.Sub(known.met) > pollTimeout
		if gone || useless {
			known.forget()
			delete(p.known, address)
			toMakeRoom--
		} else {
			places[known.listed]--
		}
	}
	for _, address := range waiting {
		newcomer := &peer{address: address, listed: slices.Contains(listed, address), met: now, heard: now}
		if !newcomer.listed {
			newcomer.strikes = p.worst
		}
		if places[newcomer.listed] > 0 && p.known[address] == nil {
			places[newcomer.listed]--
			p.known[address], newcomers = newcomer, append(newcomers, newcomer)
		}
	}
	return newcomers
}

func (p *peers) poll(ctx context.Context, address string) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = pollInterval/2 + rand.N(pollInterval) {
		p.exchangeNews(ctx, address, pollTimeout)
	}
}

// pollNow is for news that cannot wait for the next poll, since there may be none.
func (p *peers) pollNow(ctx context.Context) {
	var polls sync.WaitGroup
	for _, usable := range p.usable() {
		polls.Go(func() { p.exchangeNews(ctx, usable.address, lastWordTimeout) })
	}
	polls.Wait()
}

// exchangeNews tells a peer what the node wants kept, and notes what the peer has.
func (p *peers) exchangeNews(ctx context.Context, address string, timeout time.Duration) {
	p.mu.Lock()
	checkpoint := p.checkpoint
	request, _ := json.Marshal(p.interest)
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = p.ask(ctx, address, PathStatus, checkpoint, request, func(text []byte) error {
		said, err := parseStatus(text, p.chain)
		if err != nil {
			return err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if known := p.known[address]; known != nil {
			known.status, known.heard, known.askedAbout = said, time.Now(), checkpoint
		}
		return errEnough
	})
}

// want tells every peer, from the next poll on, which checkpoint to keep.
func (p *peers) want(checkpoint int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checkpoint = checkpoint
}

// wantBlocks tells them from which height to keep blocks.
func (p *peers) wantBlocks(from int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.interest.BlocksFrom = from
}

// usable returns the peers that answer and are not shunned, in random order.
func (p *peers) usable() (list []peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, known := range p.known {
		if known.Chain != "" && time.Since(known.heard) < statusLife && time.Now().After(known.shunnedUntil) {
			list = append(list, *known)
		}
	}
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// council returns the peers whose word decides what to fetch. Strangers, who may be any number, have
// a say only while no listed peer offers a checkpoint, or when all that do have let the node down more.
func (p *peers) council() []peer {
	usable := p.usable()
	fewest := map[bool]int{true: math.MaxInt, false: math.MaxInt}
	for _, known := range usable {
		if len(known.Checkpoints) > 0 {
			fewest[known.listed] = min(fewest[known.listed], known.strikes)
		}
	}
	if fewest[true] == math.MaxInt || fewest[true] > fewest[false] {
		return usable
	}
	return slices.DeleteFunc(usable, func(known peer) bool { return !known.listed })
}

// proven is false of a stranger that has so far only made claims.
func (p peer) proven() bool { return p.listed || p.served }

func (p *peers) credit(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.known[address]; known != nil {
		known.served = true
	}
}

// strike puts a peer behind those that have not let the node down.
func (p *peers) strike(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.known[address]; known != nil {
		known.strikes++
		p.worst = max(p.worst, known.strikes)
	}
}

func (p *peers) shun(address string, lie error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if liar := p.known[address]; liar != nil && time.Now().After(liar.shunnedUntil) {
		span := firstShunning << min(liar.lies, 6)
		liar.shunnedUntil, liar.lies, liar.strikes = time.Now().Add(span), liar.lies+1, liar.strikes+1
		p.worst = max(p.worst, liar.strikes)
		p.log.Error("A peer has lied", "peer", address, "lie", lie, "shunned_for", span.String())
	}
}

// ask hands each frame of a peer's answer to take, which may keep any but a chunk. A peer that take finds to lie is shunned.
func (p *peers) ask(ctx context.Context, address, path string, height int64, body []byte, take func([]byte) error) error {
	return p.askCounting(ctx, address, path, height, body, new(atomic.Int64), take)
}

// askCounting adds the answer's bytes to received as they come.
func (p *peers) askCounting(ctx context.Context, address, path string, height int64, body []byte, received *atomic.Int64, take func([]byte) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	silence := time.AfterFunc(silenceLimit, cancel)
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("http://%s%s%d", address, path, height), bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := p.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the peer answered %d", response.StatusCode)
	}

	most, buffer := maxSmallBytes, 4<<10
	if isBulky(path) {
		most, buffer = maxLargeBytes, 64<<10
	}
	frames := bufio.NewReaderSize(watchedReader{response.Body, silence, received}, buffer)
	var frame []byte
	for credited := path == PathStatus; err == nil; {
		if path != PathChunks || cap(frame) > maxSmallBytes {
			frame = nil
		}
		if frame, err = p.nextFrame(ctx, address, path, frame, frames, most); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			silence.Stop() // the time that take needs is not the peer's
			if err = take(frame); !credited && (err == nil || errors.Is(err, errEnough)) {
				p.credit(address)
				credited = true
			}
		}
	}
	switch {
	case errors.Is(err, errEnough):
		silence.Reset(pollInterval)
		_, _ = response.Body.Read(make([]byte, 1)) // if that was the end, the connection can be used again
		return nil
	case errors.Is(err, errLie):
		p.shun(address, err)
	}
	return err
}

// nextFrame reads only one large frame at a time from strangers, who could otherwise fill the memory with what will not verify.
func (p *peers) nextFrame(ctx context.Context, address, path string, room []byte, frames *bufio.Reader, most int) ([]byte, error) {
	if prefix, err := frames.Peek(4); err == nil && binary.BigEndian.Uint32(prefix) > maxCommonBytes && !p.isListed(address) {
		if path == PathChangesets && binary.BigEndian.Uint32(prefix) > maxStrangersChangesetBytes {
			return nil, errTooLarge
		}
		select {
		case p.largeFrame <- struct{}{}:
			defer func() { <-p.largeFrame }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return readFrame(room, frames, most)
}

func (p *peers) isListed(address string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.known[address] != nil && p.known[address].listed
}

// watchedReader puts off a timer for as long as bytes come.
type watchedReader struct {
	io.Reader
	silence  *time.Timer
	received *atomic.Int64
}

func (w watchedReader) Read(into []byte) (int, error) {
	w.silence.Reset(silenceLimit)
	n, err := w.Reader.Read(into)
	w.received.Add(int64(n))
	return n, err
}
