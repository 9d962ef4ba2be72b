//go:build e2e && slow

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/light"
	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/hd"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	auth "github.com/cosmos/cosmos-sdk/x/auth/types"
	bank "github.com/cosmos/cosmos-sdk/x/bank/types"
	slashing "github.com/cosmos/cosmos-sdk/x/slashing/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

// An explorer is a client of the practice network's public node.
type explorer struct {
	*practice
	rpc  *rpchttp.HTTP
	grpc *grpc.ClientConn
}

var plainCodec = codec.NewProtoCodec(larkspur.Encoding().Codec.InterfaceRegistry())

func (p *practice) explore() explorer {
	addresses := strings.Fields(p.do("echo $CHAIN_RPC $CHAIN_GRPC", "team"))
	rpc, err := rpchttp.New(addresses[0], "/websocket")
	require.NoError(p.t, err)
	conn, err := grpc.NewClient(addresses[1], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(plainCodec.GRPCCodec())))
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _ = conn.Close() })
	return explorer{p, rpc, conn}
}

// answered asks again while the node refuses, as it does when it is behind.
func answered[T any](e explorer, ask func() (T, error)) T {
	e.t.Helper()
	for {
		answer, err := ask()
		if err == nil {
			return answer
		}
		require.True(e.t, wait.Sleep(e.ctx, 200*time.Millisecond), "%v: %v", context.Cause(e.ctx), err)
	}
}

func (e explorer) awaitSigner(name string, wanted func(height int64, s types.Signer) bool) (signer types.Signer, all *types.QuerySignersResponse) {
	all = answered(e, func() (*types.QuerySignersResponse, error) {
		answer, err := types.NewQueryClient(e.grpc).Signers(e.ctx, &types.QuerySignersRequest{})
		for _, signer = range answer.GetSigners() {
			if signer.Name == name && wanted(answer.Height, signer) {
				return answer, nil
			}
		}
		return nil, fmt.Errorf("waiting for %s in %v: %w", name, answer, err)
	})
	return signer, all
}

// absences lists the heights whose commit lacks a key, as the blocks themselves have it.
func (e explorer) absences(address string, first, last int64) (heights []int64) {
	_, raw, err := bech32.DecodeAndConvert(address)
	require.NoError(e.t, err)
	for height := first; height <= last; height++ {
		signatures := answered(e, func() ([]cmttypes.CommitSig, error) {
			next, err := e.rpc.Block(e.ctx, new(height+1))
			if err != nil {
				return nil, err
			}
			return next.Block.LastCommit.Signatures, nil
		})
		if !slices.ContainsFunc(signatures, func(s cmttypes.CommitSig) bool { return slices.Equal(s.ValidatorAddress, raw) }) {
			heights = append(heights, height)
		}
	}
	return heights
}

func (e explorer) balance(ctx context.Context, address string) int64 {
	return answered(e, func() (*bank.QueryBalanceResponse, error) {
		return bank.NewQueryClient(e.grpc).Balance(ctx, &bank.QueryBalanceRequest{Address: address, Denom: "ulark"})
	}).Balance.Amount.Int64()
}

func (p *practice) pause(name string) (resume func()) {
	require.NoError(p.t, syscall.Kill(-p.running[name], syscall.SIGSTOP))
	return func() { require.NoError(p.t, syscall.Kill(-p.running[name], syscall.SIGCONT)) }
}

// askWhoSigns holds what gRPC says against the blocks and the bank, and what REST and the command line say against that.
func (p *practice) askWhoSigns(g guides, down string) {
	e := p.explore()
	_, answer := e.awaitSigner(down, func(height int64, s types.Signer) bool { return s.SilentSince > 0 && height > s.SilentSince+5 })
	then := metadata.AppendToOutgoingContext(p.ctx, "x-cosmos-block-height", fmt.Sprint(answer.Height))
	infos := answered(e, func() (*slashing.QuerySigningInfosResponse, error) {
		return slashing.NewQueryClient(e.grpc).SigningInfos(then, &slashing.QuerySigningInfosRequest{})
	})
	require.Len(p.t, infos.Info, len(founders)+len(firstList))
	require.Len(p.t, answer.Signers, len(firstList))
	const window, funds = 100, 1_000_000_000_000
	for _, s := range answer.Signers {
		require.Equal(p.t, []string{s.Address, s.Payee}, strings.Fields(p.do("larkspurd comet show-address; larkspurd keys show operator --address", s.Name)))
		require.EqualValues(p.t, 10, s.Power)
		require.Equal(p.t, e.balance(then, s.Payee)-funds, s.Paid.AmountOf("ulark").Int64())
		missed := e.absences(s.Address, s.SeatedSince, answer.Height-1)
		require.Len(p.t, missed, int(s.MissedBlocks), s.Name)
		info := answered(e, func() (*slashing.QuerySigningInfoResponse, error) {
			return slashing.NewQueryClient(e.grpc).SigningInfo(then, &slashing.QuerySigningInfoRequest{ConsAddress: s.Address})
		}).ValSigningInfo
		require.Contains(p.t, infos.Info, info)
		require.Len(p.t, slices.DeleteFunc(missed, func(height int64) bool { return height < answer.Height-window }), int(info.MissedBlocksCounter), s.Name)
	}

	printed := func(command string) []byte {
		return answered(e, func() ([]byte, error) { return p.shell(command, "team").Output() })
	}
	rest := fmt.Sprintf(`curl -sf -H "x-cosmos-block-height: %d" $CHAIN_REST`, answer.Height)
	cli := fmt.Sprintf(" --height %d --output json", answer.Height)
	for _, command := range []string{rest + "/changeover/v1/signers", "larkspurd query changeover signers" + cli} {
		var same types.QuerySignersResponse
		require.NoError(p.t, plainCodec.UnmarshalJSON(printed(command), &same))
		require.Equal(p.t, answer.String(), same.String(), command)
	}
	for _, command := range []string{rest + "/cosmos/slashing/v1beta1/signing_infos", "larkspurd query slashing signing-infos" + cli} {
		var same slashing.QuerySigningInfosResponse
		require.NoError(p.t, plainCodec.UnmarshalJSON(printed(command), &same))
		require.Equal(p.t, infos.Info, same.Info, command)
	}
	require.Equal(p.t, 2, strings.Count(string(printed(g.take("integrating.md", "Who signs"))), `"`+down+`"`))

	var status struct {
		Active []struct {
			Name  string
			Ready bool
		}
	}
	require.NoError(p.t, json.Unmarshal(printed(rest+"/changeover/v1/status"), &status))
	require.Len(p.t, status.Active, len(firstList))
	for _, m := range status.Active {
		require.Contains(p.t, firstList, m.Name)
		require.True(p.t, m.Ready || m.Name == down, m.Name)
	}
}

// rotateUnderLoad moves a member's seat to the spare machine.
func (p *practice) rotateUnderLoad(g guides, member string) {
	e := p.explore()
	old, _ := e.awaitSigner(member, func(int64, types.Signer) bool { return true })
	p.do("NAME="+member+"\n"+g.take("list.md", "On the new machine"), "spare")
	p.leaveRunning(g.take("list.md", "3. Join"), "spare")
	requireAllPaid := e.keepPaying()
	p.do(g.take("list.md", "On the old machine"), member)
	now, _ := e.awaitSigner(member, func(height int64, s types.Signer) bool { return s.Address != old.Address && height > s.SeatedSince+2 })
	requireAllPaid()

	require.Equal(p.t, strings.TrimSpace(p.do("larkspurd comet show-address", "spare")), now.Address)
	require.Equal(p.t, []string{old.Address}, now.FormerAddresses)
	require.Empty(p.t, e.absences(old.Address, now.SeatedSince-4, now.SeatedSince-1))
	require.Empty(p.t, e.absences(now.Address, now.SeatedSince, now.SeatedSince+2))
	blockAt := func(height int64) *cmttypes.LightBlock {
		return answered(e, func() (*cmttypes.LightBlock, error) {
			return lighthttp.NewWithClient("larkspur-1", e.rpc).LightBlock(e.ctx, height)
		})
	}
	before, after := blockAt(old.SeatedSince), blockAt(now.SeatedSince+1)
	require.NoError(p.t, light.VerifyNonAdjacent(before.SignedHeader, before.ValidatorSet, after.SignedHeader, after.ValidatorSet, time.Hour, time.Now(), time.Minute, light.DefaultTrustLevel))
	require.Contains(p.t, p.do(g.take("list.md", "3. Watch"), "team"), "✓ The plan's list is the roster's")
}

// A wallet sends from one account.
type wallet struct {
	explorer
	key     *secp256k1.PrivKey
	account *auth.BaseAccount
}

// wallet waits until the account exists.
func (e explorer) wallet(key *secp256k1.PrivKey, address string) wallet {
	return wallet{e, key, answered(e, func() (*auth.QueryAccountInfoResponse, error) {
		return auth.NewQueryClient(e.grpc).AccountInfo(e.ctx, &auth.QueryAccountInfoRequest{Address: address})
	}).Info}
}

// send repeats the same bytes until they get a code. Only the balances can show what became of a repeat.
func (w wallet) send(msg sdk.Msg, gas uint64) error {
	pack := func(m proto.Message) *codectypes.Any {
		return &codectypes.Any{TypeUrl: sdk.MsgTypeURL(m), Value: plainCodec.MustMarshal(m)}
	}
	direct := &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}}}
	body := plainCodec.MustMarshal(&txtypes.TxBody{Messages: []*codectypes.Any{pack(msg)}})
	info := plainCodec.MustMarshal(&txtypes.AuthInfo{
		Fee:         &txtypes.Fee{GasLimit: gas, Amount: larks(int64(gas / 100))},
		SignerInfos: []*txtypes.SignerInfo{{PublicKey: pack(w.key.PubKey()), ModeInfo: direct, Sequence: w.account.Sequence}},
	})
	signature, err := w.key.Sign(plainCodec.MustMarshal(&txtypes.SignDoc{BodyBytes: body, AuthInfoBytes: info, ChainId: "larkspur-1", AccountNumber: w.account.AccountNumber}))
	if err != nil {
		return err
	}
	w.account.Sequence++
	for repeat := false; ; repeat = true {
		result, err := w.rpc.BroadcastTxSync(w.ctx, plainCodec.MustMarshal(&txtypes.TxRaw{BodyBytes: body, AuthInfoBytes: info, Signatures: [][]byte{signature}}))
		if err == nil && result.Code != 0 && !repeat {
			return fmt.Errorf("a payment was refused: %s", result.Log)
		}
		if err == nil || !wait.Sleep(w.ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func larks(amount int64) sdk.Coins { return sdk.NewCoins(sdk.NewInt64Coin("ulark", amount)) }

// keepPaying has 40 customers pay a shop, up to 100 times a second in all.
func (e explorer) keepPaying() (requireAllPaid func()) {
	var team struct{ Address, Mnemonic string }
	require.NoError(e.t, json.Unmarshal([]byte(e.do("cat proposer.json", "team")), &team))
	secret, err := hd.Secp256k1.Derive()(team.Mnemonic, "", sdk.FullFundraiserPath)
	require.NoError(e.t, err)
	prefix, _, _ := strings.Cut(team.Address, "1")
	shop := sdk.MustBech32ifyAddressBytes(prefix, []byte("an account of a shop"))

	const customers, funds = 40, 100_000_000
	funding, keys := &bank.MsgMultiSend{Inputs: []bank.Input{{Address: team.Address, Coins: larks(customers * funds)}}}, map[string]*secp256k1.PrivKey{}
	for range customers {
		key := secp256k1.GenPrivKey()
		address := sdk.MustBech32ifyAddressBytes(prefix, key.PubKey().Address())
		keys[address], funding.Outputs = key, append(funding.Outputs, bank.Output{Address: address, Coins: larks(funds)})
	}
	require.NoError(e.t, e.wallet(&secp256k1.PrivKey{Key: secret}, team.Address).send(funding, 3_000_000))

	var sent atomic.Int64
	var senders errgroup.Group
	sending, stop := context.WithCancel(e.ctx)
	for address, key := range keys {
		customer := e.wallet(key, address)
		senders.Go(func() (err error) {
			for ; err == nil && wait.Sleep(sending, 400*time.Millisecond); sent.Add(1) {
				err = customer.send(&bank.MsgSend{FromAddress: address, ToAddress: shop, Amount: larks(1)}, 200_000)
			}
			return err
		})
	}
	began := time.Now()
	return func() {
		stop()
		require.NoError(e.t, senders.Wait())
		require.GreaterOrEqual(e.t, sent.Load(), int64(customers))
		e.t.Logf("%d payments in %s", sent.Load(), time.Since(began))
		for e.balance(e.ctx, shop) != sent.Load() {
			require.True(e.t, wait.Sleep(e.ctx, 200*time.Millisecond), "not all of %d payments arrived", sent.Load())
		}
	}
}
