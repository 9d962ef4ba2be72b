// Package view stands in front of a node, and has x/staking's, x/slashing's and x/distribution's queries describe those who sign.
// It serves REST, gRPC and CometBFT's RPC at one address, passes all else through, and keeps nothing on disk.
//
// A roster (roster.go) is all that the view knows of one height. Each answer (answers.go) is worked out from one roster,
// in protobuf, and rest.go, grpc.go and rpc.go only translate.
package view

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/hashicorp/golang-lru/v2/expirable"
	"github.com/improbable-eng/grpc-web/go/grpcweb"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"example.org/changeover/internal/admit"
)

const (
	maxRequestBytes = 32 << 20
	jsonType        = "application/json"
	// A roster never changes, but a node may be replaced by one of a chain that has started anew.
	cachedRosters, rosterLife = 8, time.Minute
	checkTimeout              = 10 * time.Second
)

// Config has addresses, each a URL or a host:port. Only RPC is needed.
type Config struct {
	// RPC, REST and GRPC are those of one node. The view's own answers come from the first, and the rest is passed to each.
	RPC, REST, GRPC string
	// Provider is the RPC of an Interchain Security provider, which alone knows the names of its validators.
	Provider string
	Log      *slog.Logger
}

// View is an [http.Handler].
type View struct {
	chainID  string
	node     node
	provider *provider // may be nil

	rosters *expirable.LRU[int64, *roster]
	reading singleflight.Group

	rpc, rest *upstream        // the second may be nil
	nodeGRPC  *grpc.ClientConn // may be nil
	gateway   http.Handler
	grpc      *grpc.Server
	grpcWeb   *grpcweb.WrappedGrpcServer
}

// Open fails unless the node answers at each of its addresses, for one chain. The provider need not answer.
func Open(ctx context.Context, cfg Config) (_ *View, err error) {
	v := &View{rosters: expirable.NewLRU[int64, *roster](cachedRosters, nil, rosterLife)}
	defer func() {
		if err != nil {
			v.Close()
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if err := v.openRPC(ctx, cfg.RPC); err != nil {
		return nil, fmt.Errorf("--node: %w: give the RPC address of a node that is up, usually on port 26657", err)
	}
	if err := v.openREST(ctx, cfg.REST); err != nil {
		return nil, fmt.Errorf("--rest: %w: give the same node's REST address, usually on port 1317", err)
	}
	if err := v.openGRPC(ctx, cfg.GRPC); err != nil {
		return nil, fmt.Errorf("--grpc: %w: give the same node's gRPC address, usually on port 9090", err)
	}
	if cfg.Provider != "" {
		v.provider = &provider{log: cfg.Log}
		if v.provider.node, err = dial(cfg.Provider); err != nil {
			return nil, fmt.Errorf("--provider: %w: give the RPC address of a node of the provider", err)
		}
	}
	v.grpc, v.grpcWeb = v.newGRPCServer()
	v.gateway, err = v.newGateway()
	return v, err
}

func (v *View) openRPC(ctx context.Context, address string) (err error) {
	if v.rpc, err = newUpstream(address); err != nil {
		return err
	}
	if v.node, err = dial(address); err != nil {
		return err
	}
	status, err := v.node.rpc.Status(ctx)
	if err == nil {
		v.chainID = status.NodeInfo.Network
	}
	return err
}

func (v *View) openREST(ctx context.Context, address string) (err error) {
	if address == "" {
		return nil
	}
	if v.rest, err = newUpstream(address); err != nil {
		return err
	}
	var info struct {
		Node struct{ Network string } `json:"default_node_info"`
	}
	if err := v.rest.get(ctx, "/cosmos/base/tendermint/v1beta1/node_info", &info); err != nil {
		return err
	}
	return v.sameChain(info.Node.Network)
}

func (v *View) openGRPC(ctx context.Context, address string) (err error) {
	if address == "" {
		return nil
	}
	if v.nodeGRPC, err = dialGRPC(address); err != nil {
		return err
	}
	var reply []byte
	if err := v.nodeGRPC.Invoke(ctx, "/cosmos.base.tendermint.v1beta1.Service/GetNodeInfo", new([]byte), &reply); err != nil {
		return fmt.Errorf("%s: %w", admit.Name(address), err)
	}
	var info cmtservice.GetNodeInfoResponse
	if err := info.Unmarshal(reply); err != nil {
		return err
	}
	return v.sameChain(info.DefaultNodeInfo.GetNetwork())
}

func (v *View) sameChain(id string) error {
	if id != v.chainID {
		return fmt.Errorf("it serves %q, and --node serves %q", id, v.chainID)
	}
	return nil
}

// ChainID is the node's.
func (v *View) ChainID() string { return v.chainID }

// Close hangs up on the node.
func (v *View) Close() {
	if v.nodeGRPC != nil {
		_ = v.nodeGRPC.Close()
	}
}

// Serve returns nil once the context has ended.
func (v *View) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler: v, Protocols: new(http.Protocols), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true) // for gRPC
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (v *View) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	isWeb, path := v.grpcWeb.IsGrpcWebRequest(r), cleanPath(r.URL.Path)
	switch {
	case r.URL.Path != "" && r.URL.Path != path: // as a node does. A proxy before it might follow the dots to any route.
		allowBrowsers(w)
		http.Redirect(w, r, (&url.URL{Path: path, RawQuery: r.URL.RawQuery}).String(), http.StatusTemporaryRedirect)
		return
	case isWeb && answers[path] != nil:
		v.grpcWeb.ServeHTTP(w, r)
		return
	case !isWeb && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc"):
		v.grpc.ServeHTTP(w, r)
		return
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
	if err != nil {
		http.Error(w, err.Error(), http.StatusRequestEntityTooLarge)
		return
	}
	setBody(r, body)
	switch {
	case path == metricsPath:
		v.serveMetrics(w, r)
	case strings.Count(path, "/") > 1, path == "/metrics": // each of CometBFT's routes is one word
		v.serveREST(w, r, body)
	case path == "/websocket" && r.Header.Get("Upgrade") != "":
		v.serveWebsocket(w, r)
	case path == "/":
		v.serveJSONRPC(w, r, body)
	default:
		v.serveURI(w, r)
	}
}

func cleanPath(written string) string {
	clean := path.Clean("/" + written)
	if clean != "/" && strings.HasSuffix(written, "/") {
		return clean + "/"
	}
	return clean
}

// rewrite replaces all of a request from which a node takes a call's parameters.
func rewrite(r *http.Request, query, contentType string, body []byte) {
	r.URL.RawQuery = query
	r.Header.Del("Content-Encoding")
	r.Header.Del("Content-Type")
	if contentType != "" {
		r.Header.Set("Content-Type", contentType)
	}
	setBody(r, body)
}

// setBody gives a request one that can be read again.
func setBody(r *http.Request, body []byte) {
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.Body, _ = r.GetBody()
	r.ContentLength, r.TransferEncoding = int64(len(body)), nil
}

func writeJSON(w http.ResponseWriter, code int, answer any) {
	text, _ := json.Marshal(answer) // the view's own types have no failure
	allowBrowsers(w)
	w.Header().Set("Content-Type", jsonType)
	w.WriteHeader(code)
	_, _ = w.Write(text)
}

// allowBrowsers is for the view's own answers, which are public. Whether a page may reach anything else is for the node to say.
func allowBrowsers(w http.ResponseWriter) { w.Header().Set("Access-Control-Allow-Origin", "*") }
