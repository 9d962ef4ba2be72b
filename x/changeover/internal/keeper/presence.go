package keeper

import (
	"errors"
	"maps"
	"slices"
	"time"

	"cosmossdk.io/collections"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// addRecentAppHash remembers the app hash that this block's header gives for the
// height before, and forgets those that a heartbeat may no longer name.
func (k *Keeper) addRecentAppHash(ctx sdk.Context, rules handoff.Rules) error {
	var expired []int64
	err := k.appHashes.Walk(ctx, nil, func(height int64, recent types.RecentAppHash) (stop bool, _ error) {
		if !rules.Expired(handoff.BlockInfo(recent.Block), now(ctx)) {
			return true, nil
		}
		expired = append(expired, height)
		return false, nil
	})
	if err != nil {
		return err
	}
	for _, height := range expired {
		if err := k.appHashes.Remove(ctx, height); err != nil {
			return err
		}
	}
	height := ctx.BlockHeight() - 1
	return k.appHashes.Set(ctx, height, types.RecentAppHash{
		Block:   types.BlockInfo{Height: height, Time: ctx.BlockTime()},
		AppHash: ctx.BlockHeader().AppHash,
	})
}

func (k *Keeper) countAppHashesSince(ctx sdk.Context, since time.Time) (count int64, err error) {
	err = k.appHashes.Walk(ctx, new(collections.Range[int64]).Descending(), func(_ int64, recent types.RecentAppHash) (stop bool, _ error) {
		if !recent.Block.Time.After(since) {
			return true, nil
		}
		count++
		return false, nil
	})
	return count, err
}

// usualBlockTime is the median of the last few, which a halt among them does not move.
func (k *Keeper) usualBlockTime(ctx sdk.Context) (time.Duration, error) {
	const blocks = 7
	var gaps []time.Duration
	var later time.Time
	err := k.appHashes.Walk(ctx, new(collections.Range[int64]).Descending(), func(_ int64, recent types.RecentAppHash) (stop bool, _ error) {
		if !later.IsZero() {
			gaps = append(gaps, later.Sub(recent.Block.Time))
		}
		later = recent.Block.Time
		return len(gaps) == blocks, nil
	})
	if err != nil || len(gaps) == 0 {
		return 0, err
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2], nil
}

func (k *Keeper) expireHeartbeats(ctx sdk.Context, rules handoff.Rules) error {
	expired := handoff.AddressSet{}
	err := removeBlockInfos(ctx, k.heartbeats, func(address handoff.Address, named handoff.BlockInfo) bool {
		if rules.Expired(named, now(ctx)) {
			expired[address] = true
		}
		return expired[address]
	})
	for _, address := range expired.Sorted() {
		err = errors.Join(err, k.noteBacklog(ctx, address, false))
	}
	return err
}

// noteBacklog writes only a change, so that a chain with no backlog pays no writes.
func (k *Keeper) noteBacklog(ctx sdk.Context, address handoff.Address, backlog bool) error {
	switch noted, err := k.backlogged.Has(ctx, address[:]); {
	case err != nil || noted == backlog:
		return err
	case backlog:
		return k.backlogged.Set(ctx, address[:])
	default:
		return k.backlogged.Remove(ctx, address[:])
	}
}

func (k *Keeper) readBacklogged(ctx sdk.Context) (handoff.AddressSet, error) {
	all := handoff.AddressSet{}
	return all, k.backlogged.Walk(ctx, nil, func(address []byte) (stop bool, _ error) {
		all[types.AddressOf(address)] = true
		return false, nil
	})
}

// noteSilences stores since when each has been missing, and nothing of those who
// are there, so that a healthy set costs no writes. It uses missing up.
func noteSilences(ctx sdk.Context, silences blockInfos, missing handoff.AddressSet) error {
	err := removeBlockInfos(ctx, silences, func(address handoff.Address, _ handoff.BlockInfo) bool {
		stillMissing := missing[address]
		delete(missing, address)
		return !stillMissing
	})
	if err != nil {
		return err
	}
	for _, address := range missing.Sorted() {
		if err := silences.Set(ctx, address[:], types.BlockInfo(now(ctx))); err != nil {
			return err
		}
	}
	return nil
}

// discountHalt moves the beginning of every silence on by as long as the chain has just stood still.
func (k *Keeper) discountHalt(ctx sdk.Context) error {
	last, err := k.appHashes.Get(ctx, ctx.BlockHeight()-2) // the last block recorded it, with its own time
	gap := ctx.BlockTime().Sub(last.Block.Time)
	switch {
	case errors.Is(err, collections.ErrNotFound):
		return nil
	case err != nil || handoff.Halted(gap, 0) == 0:
		return err
	}
	usual, err := k.usualBlockTime(ctx)
	halted := handoff.Halted(gap, usual)
	if err != nil || halted == 0 {
		return err
	}
	return errors.Join(postpone(ctx, k.silences, halted), postpone(ctx, k.unheard, halted))
}

func postpone(ctx sdk.Context, stored blockInfos, by time.Duration) error {
	all, err := readBlockInfos(ctx, stored)
	for _, address := range slices.SortedFunc(maps.Keys(all), handoff.Address.Compare) {
		err = errors.Join(err, stored.Set(ctx, address[:], types.BlockInfo{Height: all[address].Height, Time: all[address].Time.Add(by)}))
	}
	return err
}

// A vote for no block shows a validator to be present, though it did not sign the block.
func absent(vote abci.VoteInfo) bool      { return vote.BlockIdFlag == cmtproto.BlockIDFlagAbsent }
func present(vote abci.VoteInfo) bool     { return !absent(vote) }
func signedBlock(vote abci.VoteInfo) bool { return vote.BlockIdFlag == cmtproto.BlockIDFlagCommit }

// votersWhere picks from the validators of the last commit.
func votersWhere(ctx sdk.Context, pick func(abci.VoteInfo) bool) handoff.Set {
	var picked []handoff.Member
	for _, vote := range ctx.VoteInfos() {
		if pick(vote) {
			picked = append(picked, handoff.Member{Address: types.AddressOf(vote.Validator.Address), Power: vote.Validator.Power})
		}
	}
	return handoff.NewSet(picked...)
}

type blockInfos = collections.Map[[]byte, types.BlockInfo]

func readBlockInfos(ctx sdk.Context, stored blockInfos) (map[handoff.Address]handoff.BlockInfo, error) {
	all := map[handoff.Address]handoff.BlockInfo{}
	return all, stored.Walk(ctx, nil, func(address []byte, blockInfo types.BlockInfo) (stop bool, _ error) {
		all[types.AddressOf(address)] = handoff.BlockInfo(blockInfo)
		return false, nil
	})
}

func removeBlockInfos(ctx sdk.Context, stored blockInfos, remove func(handoff.Address, handoff.BlockInfo) bool) error {
	all, err := readBlockInfos(ctx, stored)
	if err != nil {
		return err
	}
	doomed := handoff.AddressSet{}
	for address, blockInfo := range all {
		if remove(address, blockInfo) {
			doomed[address] = true
		}
	}
	for _, address := range doomed.Sorted() {
		if err := stored.Remove(ctx, address[:]); err != nil {
			return err
		}
	}
	return nil
}
