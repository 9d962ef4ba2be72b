package rogue

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/behaviour"
)

// An Accomplice misbehaves on behalf of an unmodified node.
type Accomplice struct {
	ChainID   string
	RPC       string // the node's, as host:port
	Behaviour *behaviour.File
}

const retryInterval = 100 * time.Millisecond

// Sign is the node's remote signer until ctx ends, through any number of its
// restarts. Having no peers to show its rival votes to, it hands them in as evidence.
func (a Accomplice) Sign(ctx context.Context, socket string, key crypto.PrivKey, stateFile string) {
	rivals := make(informer, 1)
	s := &signer{PrivValidator: privval.NewFilePV(key, "", stateFile), behaviour: a.Behaviour, key: key, audience: rivals}
	s.commit = a.commits(ctx)
	var informing sync.WaitGroup
	defer informing.Wait()
	informing.Go(func() { a.inform(ctx, rivals) })
	for ok := true; ok; ok = wait.Sleep(ctx, retryInterval) {
		_ = a.serveSignatures(ctx, socket, s) // the node is down, or not up yet
	}
}

// commits asks the node, and gives up well before the node gives up on its signer.
func (a Accomplice) commits(ctx context.Context) func(int64) *types.Commit {
	const timeoutSeconds = 1
	client, badAddress := rpchttp.NewWithTimeout("tcp://"+a.RPC, "/websocket", timeoutSeconds)
	return func(height int64) *types.Commit {
		if badAddress != nil {
			return nil
		}
		answer, err := client.Commit(ctx, &height)
		if err != nil {
			return nil
		}
		return answer.Commit
	}
}

func (a Accomplice) serveSignatures(ctx context.Context, socket string, s types.PrivValidator) error {
	const maxRequestBytes = 10 << 10
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	requests, replies := protoio.NewDelimitedReader(conn, maxRequestBytes), protoio.NewDelimitedWriter(conn)
	for {
		var request privvalproto.Message
		if _, err := requests.ReadMsg(&request); err != nil {
			return err
		}
		reply, _ := privval.DefaultValidationRequestHandler(s, request, a.ChainID) // a refusal is in the reply
		if _, err := replies.WriteMsg(&reply); err != nil {
			return err
		}
	}
}

// An informer queues pairs of conflicting votes, and drops those that don't fit.
type informer chan [2]cmtproto.Vote

func (informer) showProposal(cmtproto.Proposal) {} // CometBFT has no evidence for those

func (i informer) showVote(genuine, rival cmtproto.Vote) {
	select {
	case i <- [2]cmtproto.Vote{genuine, rival}:
	default:
	}
}

func (a Accomplice) inform(ctx context.Context, pairs informer) {
	for {
		select {
		case <-ctx.Done():
			return
		case pair := <-pairs:
			_ = a.submit(ctx, pair) // the next vote brings another
		}
	}
}

func (a Accomplice) submit(ctx context.Context, pair [2]cmtproto.Vote) error {
	chain, err := ibcclient.Dial(a.ChainID, a.RPC)
	if err != nil {
		return err
	}
	// Evidence names the time and the set of its height, which must have been decided.
	if _, err := chain.WaitFor(ctx, pair[0].Height); err != nil {
		return err
	}
	block, err := chain.LightBlock(ctx, pair[0].Height)
	if err != nil {
		return err
	}
	var votes [2]*types.Vote
	for i := range pair {
		if votes[i], err = types.VoteFromProto(&pair[i]); err != nil {
			return err
		}
	}
	evidence, err := types.NewDuplicateVoteEvidence(votes[0], votes[1], block.Time, block.ValidatorSet)
	if err != nil {
		return err
	}
	_, err = ibcclient.Call(ctx, chain, func(ctx context.Context, client *rpchttp.HTTP) (any, error) {
		return client.BroadcastEvidence(ctx, evidence)
	})
	return err
}

// Front is an RPC endpoint to put in front of the node, which falsifies its headers.
func (a Accomplice) Front() http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:        func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "http", Host: a.RPC}) },
		Transport:      &http.Transport{},
		ModifyResponse: a.falsifyHeaders,
		ErrorLog:       log.New(io.Discard, "", 0), // or every caller that hangs up is in the run's output
		// To the caller, the node must look as dead as it is.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
}

var appHashStart = regexp.MustCompile(`"app_hash": ?"[0-9A-F]{8}`)

func (a Accomplice) falsifyHeaders(response *http.Response) error {
	if !a.Behaviour.Current().Lie || response.StatusCode != http.StatusOK {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	body = appHashStart.ReplaceAll(body, []byte(`"app_hash":"DEADBEEF`))
	response.Body = io.NopCloser(bytes.NewReader(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
	return err
}
