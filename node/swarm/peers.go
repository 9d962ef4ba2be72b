package swarm

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/libs/log"

	"changeover/internal/wait"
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
	chain string
	http  *http.Client
	log   log.Logger

	mu         sync.Mutex
	known      map[string]*peer
	interest   interest
	checkpoint int64
}

// peer is what is known of a server, by its address.
type peer struct {
	address string
	status
	heard        time.Time
	askedAbout   int64
	lies         int
	strikes      int // how often what it offered came to nothing
	shunnedUntil time.Time
	forget       context.CancelFunc
}

func newPeers(chain, self string, logger log.Logger) *peers {
	return &peers{
		chain: chain, log: logger, known: map[string]*peer{}, interest: interest{Node: self},
		http: &http.Client{
			Transport: &http.Transport{
				MaxIdleConnsPerHost: 4, IdleConnTimeout: silenceLimit / 2, DisableCompression: true, MaxResponseHeaderBytes: 4 << 10,
			},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// watch polls the servers that addresses lists from time to time, until ctx ends.
func (p *peers) watch(ctx context.Context, addresses func() []string) {
	var polls sync.WaitGroup
	defer p.http.CloseIdleConnections()
	defer polls.Wait()
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = pollInterval {
		listed := addresses()
		rand.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
		p.mu.Lock()
		for address, known := range p.known {
			// One that has dropped out of the list may only have lost its other connection.
			if time.Since(known.heard) > pollTimeout && (len(listed) > maxPeers || !slices.Contains(listed, address)) {
				known.forget()
				delete(p.known, address)
			}
		}
		for _, address := range listed {
			if p.known[address] == nil && len(p.known) < maxPeers {
				ctx, cancel := context.WithCancel(ctx)
				p.known[address] = &peer{address: address, heard: time.Now(), forget: cancel}
				polls.Go(func() { p.poll(ctx, address) })
			}
		}
		p.mu.Unlock()
	}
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

// strike puts a peer behind those that have not let the node down.
func (p *peers) strike(address string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known := p.known[address]; known != nil {
		known.strikes++
	}
}

func (p *peers) shun(address string, lie error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if liar := p.known[address]; liar != nil && time.Now().After(liar.shunnedUntil) {
		span := firstShunning << min(liar.lies, 6)
		liar.shunnedUntil, liar.lies, liar.strikes = time.Now().Add(span), liar.lies+1, liar.strikes+1
		p.log.Error("A peer has lied", "peer", address, "lie", lie, "shunned_for", span.String())
	}
}

// ask hands each frame of a peer's answer to take. A peer that take finds to lie is shunned.
func (p *peers) ask(ctx context.Context, address, path string, height int64, body []byte, take func([]byte) error) (err error) {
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
	if path == PathChunks || path == PathChangesets {
		most, buffer = maxLargeBytes, 64<<10
	}
	frames := bufio.NewReaderSize(watchedReader{response.Body, silence}, buffer)
	for err == nil {
		var frame []byte
		if frame, err = readFrame(frames, most); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			silence.Stop() // the time that take needs is not the peer's
			err = take(frame)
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

// watchedReader puts off a timer for as long as bytes come.
type watchedReader struct {
	io.Reader
	silence *time.Timer
}

func (w watchedReader) Read(into []byte) (int, error) {
	w.silence.Reset(silenceLimit)
	return w.Reader.Read(into)
}
