package swarm

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/serving"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

const (
	maxConnections = 512
	maxUploads     = 64
	segmentBytes   = 128 << 10
	// prefetchChunks is a piece, whose chunks lie near each other on the disk.
	prefetchChunks = 128
	// silenceLimit ends a request, on either side, in which no byte has moved for so long.
	silenceLimit = 15 * time.Second
)

// Server gives peers whatever state the node has.
type Server struct {
	chain      string
	host       swarmseam.Host
	silence    time.Duration // silenceLimit
	shelf      shelf
	extensions atomic.Pointer[supply]
	uploads    *fair.Pool // friends'
	limiter    *rate.Limiter
	chunkPace  *rate.Limiter // within that. Changesets do not yield: they are few, and end a peer's asking.
	strangers  strangers
	validating atomic.Bool
	served     atomic.Int64
}

// NewServer returns a server that has nothing to give yet. It keeps a checkpoint for a peer for at most holdLimit.
func NewServer(chain string, host swarmseam.Host, holdLimit time.Duration) *Server {
	return &Server{
		chain:     chain,
		silence:   silenceLimit,
		host:      host,
		shelf:     shelf{holdLimit: holdLimit, leases: map[int64]*lease{}},
		uploads:   fair.NewPool(maxUploads),
		strangers: strangers{uploads: fair.NewPool(maxUploads), limiter: rate.NewLimiter(strangersBytes, 4*segmentBytes)},
		limiter:   rate.NewLimiter(rate.Inf, segmentBytes),
		chunkPace: rate.NewLimiter(rate.Inf, segmentBytes),
	}
}

// Offer has the server give from db. After Offer(nil), the last db may be closed.
func (s *Server) Offer(db *tree.DB) { s.shelf.stock(nil, db) }

// Served counts the bytes of state sent.
func (s *Server) Served() int64 { return s.served.Load() }

// Serve answers on listener until ctx ends. The handler is the server's own, or one around it.
func (s *Server) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{Handler: serving.HTTP(handler), ReadTimeout: s.silence, IdleTimeout: s.silence, MaxHeaderBytes: 4 << 10, ConnContext: fair.WithConn}
	go func() {
		var y yield
		for wait.Beat(ctx, 200*time.Millisecond) {
			s.shelf.expire(time.Now())
			s.setPace(&y)
		}
		_ = server.Close()
	}()
	if err := server.Serve(fair.Listen(listener, maxConnections)); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) setPace(y *yield) {
	validating, spare := s.host.Validating()
	height, committed := s.host.LastBlock()
	share := y.share(height, committed, s.served.Load(), time.Now())
	all, chunks := rate.Inf, rate.Inf
	if s.validating.Store(validating); validating {
		all, chunks = rate.Limit(spare), rate.Limit(spare*share)
	}
	s.limiter.SetLimit(all)
	s.chunkPace.SetLimit(chunks)
}

// An answer sends frames until it has no more, or fails. Either way the peer sees them end.
type answer func(to *caller, height int64, request []byte, send func([]byte) error) error

// Handler returns what answers peers' requests.
func (s *Server) Handler() http.Handler {
	mux := http.NewServeMux()
	for path, answer := range map[string]answer{
		PathStatus: s.status, PathManifest: s.manifest, PathHeaders: s.headers, PathChunks: s.chunks, PathChangesets: s.changesets,
		PathInventory: s.inventory, PathPayloads: s.payloads,
	} {
		mux.HandleFunc("POST "+path+"{height}", func(w http.ResponseWriter, r *http.Request) { s.respond(w, r, path, answer) })
	}
	return mux
}

func (s *Server) respond(w http.ResponseWriter, r *http.Request, path string, answer answer) {
	height, err := strconv.ParseUint(r.PathValue("height"), 10, 60)
	request, readErr := io.ReadAll(http.MaxBytesReader(w, r.Body, maxChunksAsked*int64(len(tree.Hash{}))))
	if err != nil || readErr != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	to := s.receive(w, r)
	defer to.leave()
	to.wantsChunks = path == PathChunks
	buffered := bufio.NewWriterSize(to, 4<<10)
	if path != PathStatus { // which must get through, or leases would lapse just when they are in most demand
		if !to.beginUpload() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		buffered = bufio.NewWriterSize(to, segmentBytes)
	}
	_ = answer(to, int64(height), request, func(content []byte) error {
		if isBulky(path) && len(content) > 0 {
			s.served.Add(int64(len(content)))
		} else if err := to.payForSmallAnswer(); err != nil {
			return err
		}
		return writeFrame(buffered, content)
	})
	_ = buffered.Flush()
}

func (s *Server) status(to *caller, checkpoint int64, request []byte, send func([]byte) error) error {
	var asker interest
	if json.Unmarshal(request, &asker) == nil && len(asker.Node) <= 64 && asker.BlocksFrom > 0 {
		s.host.Hold(asker.Node, to.ip, asker.BlocksFrom)
	}
	described := s.shelf.status(checkpoint, time.Now(), to.friend)
	described.Chain, described.Validator, described.Extensions = s.chain, s.validating.Load(), s.extensions.Load() != nil
	text, err := json.Marshal(described)
	if err != nil {
		return err
	}
	return send(text)
}

func (s *Server) manifest(_ *caller, checkpoint int64, _ []byte, send func([]byte) error) error {
	manifest, err := s.shelf.manifest(checkpoint, time.Now())
	if err != nil {
		return err
	}
	return send(manifest)
}

func (s *Server) chunks(to *caller, checkpoint int64, request []byte, send func([]byte) error) error {
	ids, err := splitHashes(request)
	var chunk []byte
	if s.validating.Load() { // others have no blocks to make, and many reads at once get more from a disk
		to.turn = &background.Turn{Client: background.Joiners}
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		if err := to.turn.Take(to.request.Context()); err != nil {
			return err
		}
		if i%prefetchChunks == 0 {
			s.shelf.prefetch(checkpoint, ids[i:min(i+prefetchChunks, len(ids))], time.Now())
		}
		if chunk, err = s.shelf.appendChunk(chunk[:0], checkpoint, ids[i], time.Now()); err == nil {
			err = send(chunk)
		}
	}
	return err
}

func (s *Server) changesets(_ *caller, from int64, request []byte, send func([]byte) error) (err error) {
	for height, end := from, from+decodeCount(request, maxChangesets); height < end && err == nil; height++ {
		var changeset []byte
		if changeset, err = s.shelf.changeset(height); err == nil {
			err = send(changeset)
		}
	}
	return err
}

func (s *Server) headers(_ *caller, top int64, request []byte, send func([]byte) error) (err error) {
	for height, end := top, max(0, top-decodeCount(request, maxHeaders)); height > end && err == nil; height-- {
		header := s.host.Header(height)
		if header == nil {
			return errNotHeld
		}
		var encoded []byte
		if encoded, err = header.ToProto().Marshal(); err == nil {
			err = send(encoded)
		}
	}
	return err
}
