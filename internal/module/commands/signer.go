package commands

import (
	"context"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"

	"example.org/changeover/internal/wait"
)

// signerPatience is how long a remote signer is given to connect.
const signerPatience = 30 * time.Second

const trustedRPCUsage = "a node of the chain that you trust; needed only by a remote signer that has voted on the chain"

// A Dialer makes a client of the node at an address. Nil stands for CometBFT's own.
type Dialer func(address string) (*rpchttp.HTTP, error)

// A trustedNode is what --trusted-rpc names.
type trustedNode struct {
	address string
	dial    Dialer
}

func (n trustedNode) client() (*rpchttp.HTTP, error) {
	if n.dial == nil {
		return rpchttp.New(n.address, "/websocket")
	}
	return n.dial(n.address)
}

// withRemoteSigner listens in the place of a stopped node, and gives sign a height that is decided. That is 1 unless it is told of
// a node to trust: a signer never goes back, so a height that the chain has not reached would silence it until then.
func withRemoteSigner(ctx context.Context, chainID, address string, trusted trustedNode, sign func(signer *privval.SignerClient, decided int64) error) error {
	endpoint, err := privval.NewSignerListener(address, log.NewNopLogger())
	if err != nil {
		return fmt.Errorf("listening for the remote signer: %w: stop the node first", err)
	}
	signer, err := privval.NewSignerClient(endpoint, chainID)
	if err != nil {
		return err
	}
	defer func() { _ = endpoint.Stop() }()
	if err := signer.WaitForConnection(signerPatience); err != nil {
		return fmt.Errorf("no remote signer connected to %s in %s: start it, with %s among its chains, and have it dial that address", address, signerPatience, chainID)
	}
	decided, remedy := int64(1), "if it has voted on that chain, give --trusted-rpc"
	if trusted.address != "" {
		remedy = "read its log, and see that no node is using it"
		if decided, err = nextDecided(ctx, chainID, trusted); err != nil {
			return fmt.Errorf("--trusted-rpc: %w: name a node of the chain, which must go on without this validator for two blocks", err)
		}
	}
	if err := sign(signer, decided); err != nil {
		return fmt.Errorf("the remote signer would not sign for %s at height %d: %w: %s", chainID, decided, err, remedy)
	}
	return nil
}

// nextDecided waits for a block later than any that a signer can have voted on by now.
func nextDecided(ctx context.Context, chainID string, trusted trustedNode) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	node, err := trusted.client()
	for first := int64(0); err == nil; err = wait.For(ctx, 200*time.Millisecond) {
		status, err := node.Status(ctx)
		switch {
		case err != nil:
			return 0, err
		case status.NodeInfo.Network != chainID:
			return 0, fmt.Errorf("it is on the chain %q", status.NodeInfo.Network)
		case first == 0:
			first = status.SyncInfo.LatestBlockHeight
		case status.SyncInfo.LatestBlockHeight >= first+2:
			return status.SyncInfo.LatestBlockHeight, nil
		}
	}
	return 0, err
}
