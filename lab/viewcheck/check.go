package viewcheck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const blocksPath = "/cosmos/base/tendermint/v1beta1/"

type block struct {
	Block struct {
		Header struct {
			Height   int64  `json:"height,string"`
			Proposer []byte `json:"proposer_address"`
			Set      string `json:"validators_hash"`
		}
		LastCommit struct {
			Signatures []struct {
				Address []byte `json:"validator_address"`
			}
		} `json:"last_commit"`
	}
}

// checker has the blocks and their validators, by height, as CometBFT gives them.
type checker struct {
	view   string
	height int64
	blocks map[int64]block
	sets   map[int64][]string
}

// Check asks only at a view's address, such as http://localhost:3004, and returns the page of a recent height.
// It fails unless each signer has a name and its true uptime in both tools, and the proposer of each block from the first has a name.
func Check(ctx context.Context, view string, first int64) (Page, int64, error) {
	var latest block
	if err := (PingPub{REST: view}).Get(ctx, blocksPath+"blocks/latest", &latest); err != nil {
		return Page{}, 0, err
	}
	c := checker{view, latest.Block.Header.Height - 1, map[int64]block{}, map[int64][]string{}} // the latest may not have been executed
	page, err := PingPub{view, c.height}.Load(ctx)
	if err == nil {
		err = c.readBlocks(ctx, first, max(first, c.height-page.Window))
	}
	if err != nil {
		return page, c.height, err
	}
	return page, c.height, errors.Join(c.checkSigners(page), c.checkProposers(ctx, page, first), c.checkTenderduty(ctx, page), c.checkGRPC(ctx, page))
}

func (c checker) readBlocks(ctx context.Context, firstBlock, firstSet int64) error {
	for height := firstBlock; height <= c.height; height++ {
		var (
			b   block
			set struct{ Validators []struct{ Address string } }
		)
		err := PingPub{REST: c.view}.Get(ctx, fmt.Sprint(blocksPath, "blocks/", height), &b)
		if err == nil && height >= firstSet {
			err = PingPub{REST: c.view}.Get(ctx, fmt.Sprint(blocksPath, "validatorsets/", height), &set)
		}
		if err != nil {
			return err
		}
		c.blocks[height] = b
		for _, validator := range set.Validators {
			c.sets[height] = append(c.sets[height], hexOf(validator.Address))
		}
	}
	return nil
}

func (c checker) checkSigners(page Page) (err error) {
	for _, address := range c.sets[c.height] {
		if nameOf(page.Active, address) == "" {
			err = errors.Join(err, fmt.Errorf("%s signs block %d, and has no name among %v", address, c.height, page.Active))
		}
	}
	for _, row := range page.Active {
		least, most := c.misses(row.Address, min(row.Commits, page.Window))
		if !row.Counted || row.Missed < least || row.Missed > most {
			err = errors.Join(err, fmt.Errorf("by the blocks up to %d, %+v has missed from %d to %d", c.height, row, least, most))
		}
	}
	return err
}

// misses are among a key's last commits. The bounds differ only by those from before its present time in the set, as under an earlier key.
func (c checker) misses(address string, commits int64) (least, most int64) {
	for height := c.height - 1; commits > 0 && slices.Contains(c.sets[height], address); height, commits = height-1, commits-1 {
		least++
		for _, signature := range c.blocks[height+1].Block.LastCommit.Signatures {
			if fmt.Sprintf("%X", signature.Address) == address {
				least--
			}
		}
	}
	return least, least + commits
}

// checkProposers joins in two ways. An old block's proposer is on the page of validators, active or not. ping.pub's list of
// new blocks looks only among those who were active when it was loaded, which can be asked as far back as the node keeps states.
func (c checker) checkProposers(ctx context.Context, page Page, first int64) error {
	proposerOf := func(height int64) string { return fmt.Sprintf("%X", c.blocks[height].Block.Header.Proposer) }
	for height := first; height <= c.height; height++ {
		if nameOf(slices.Concat(page.Active, page.Inactive), proposerOf(height)) == "" {
			return fmt.Errorf("at height %d, the proposer of block %d, %s, has no name", c.height, height, proposerOf(height))
		}
	}
	setOf := func(height int64) string { return c.blocks[height].Block.Header.Set }
	var active []Row
	for height := c.height; height >= first; height-- {
		var err error
		if changeIsNear := setOf(height) != setOf(height+1) || setOf(height) != setOf(height+2); changeIsNear {
			active, err = PingPub{c.view, height}.validators(ctx, "BONDED", 500)
		}
		switch {
		case err != nil && height < c.height && strings.Contains(err.Error(), "no such version"):
			return nil
		case err != nil:
			return err
		case nameOf(active, proposerOf(height)) == "":
			return fmt.Errorf("the proposer of block %d, %s, had no name among %v", height, proposerOf(height), active)
		}
	}
	return nil
}

func (c checker) checkTenderduty(ctx context.Context, page Page) error {
	for _, row := range page.Active {
		duty, err := Tenderduty{c.view, row.Operator, c.height}.Poll(ctx)
		if want := (Duty{Name: row.Name, Address: row.Address, Bonded: true, Missed: row.Missed, Window: page.Window}); err != nil || duty != want {
			return errors.Join(err, fmt.Errorf("tenderduty has %+v, and ping.pub %+v", duty, want))
		}
	}
	_, err := Tenderduty{RPC: c.view}.NextProposer(ctx)
	return err
}

// DialGRPC is for the address at which REST is too.
func DialGRPC(view string) (*grpc.ClientConn, error) {
	keys := codectypes.NewInterfaceRegistry()
	cryptocodec.RegisterInterfaces(keys)
	return grpc.NewClient(strings.TrimPrefix(view, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(codec.NewProtoCodec(keys).GRPCCodec())))
}

// checkGRPC makes one query that the view answers, and one that it passes on.
func (c checker) checkGRPC(ctx context.Context, page Page) error {
	conn, err := DialGRPC(c.view)
	if err != nil {
		return err
	}
	defer conn.Close()
	then := metadata.AppendToOutgoingContext(ctx, "x-cosmos-block-height", fmt.Sprint(c.height))
	answer, err := staking.NewQueryClient(conn).Validators(then, &staking.QueryValidatorsRequest{Status: staking.BondStatusBonded})
	if err != nil {
		return err
	}
	same := func(v staking.Validator, row Row) bool {
		return v.GetMoniker() == row.Name && v.OperatorAddress == row.Operator
	}
	if !slices.EqualFunc(answer.Validators, page.Active, same) {
		return fmt.Errorf("gRPC has %v, and REST %v", answer.Validators, page.Active)
	}
	_, err = cmtservice.NewServiceClient(conn).GetNodeInfo(ctx, &cmtservice.GetNodeInfoRequest{})
	return err
}
