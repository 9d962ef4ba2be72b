package admit

import (
	"context"

	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
)

// LightBlock asks a client from [Dial] for the block at a height, or for the latest at zero. What it returns
// is of that chain and height, and has the validators that its header names. No signature has been checked.
func LightBlock(ctx context.Context, rpc *rpchttp.HTTP, chainID string, height int64) (*cmttypes.LightBlock, error) {
	var block *cmttypes.LightBlock
	failure := make(chan error, 1)
	// At certain words in a server's error CometBFT sleeps for half a minute, whatever the context says.
	go func() {
		var err error
		defer func() { failure <- err }()
		defer Recover(&err)
		block, err = lighthttp.NewWithClient(chainID, rpc).LightBlock(ctx, height)
	}()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-failure:
		return block, err
	}
}
