package view

import (
	"context"
	"errors"
	"strconv"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/x/changeover/types"
)

const readTimeout = 20 * time.Second

// errPass has a transport give the client's own request to the node.
var errPass = errors.New("this is for the node to answer")

// facts are what the node says of one height.
type facts struct {
	height    int64
	signers   types.QuerySignersResponse
	former    types.QueryFormerSignersResponse
	rotations []types.KeyRotation
	staked    []stakingtypes.Validator
	slashing  *slashingtypes.Params // nil without x/slashing
	infos     []slashingtypes.ValidatorSigningInfo
}

// rosterAt takes zero for the latest height. It returns [errPass] if the chain does not have the module there.
func (v *View) rosterAt(ctx context.Context, height int64) (_ *roster, err error) {
	past := height != 0
	if !past {
		if height, err = v.node.latest(ctx); err != nil {
			return nil, err
		}
	}
	if cached, found := v.rosters.Get(height); found && cached.edition == v.provider.latestEdition() {
		return cached, nil
	}
	read := v.reading.DoChan(strconv.FormatInt(height, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout) // others may be waiting for it
		defer cancel()
		at := state{v.node, height}
		f, err := readFacts(ctx, at)
		if lacksQuery(err) || past && beforeModule(ctx, at, err) {
			return nil, errPass
		}
		if err != nil {
			return nil, err
		}
		edition := v.provider.latestEdition()
		r, err := newRoster(f, v.provider.describe(ctx, at, f))
		if err == nil {
			r.edition = edition
			v.rosters.Add(height, r)
		}
		return r, err
	})
	select {
	case result := <-read:
		r, _ := result.Val.(*roster)
		return r, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// beforeModule tells why a query of the module was refused. The SDKs have no one error for a store that a height lacks.
func beforeModule(ctx context.Context, at state, failure error) bool {
	if !isRefusal(failure) {
		return false
	}
	modules, err := upgradetypes.NewQueryClient(at).ModuleVersions(ctx, &upgradetypes.QueryModuleVersionsRequest{})
	for _, module := range modules.GetModuleVersions() {
		if module.Name == types.ModuleName {
			return false
		}
	}
	return err == nil
}

func readFacts(ctx context.Context, at state) (facts, error) {
	f, module, slashing := facts{height: at.height}, types.NewQueryClient(at), slashingtypes.NewQueryClient(at)
	var group errgroup.Group
	group.Go(func() error {
		return at.Invoke(ctx, "/changeover.v1.Query/Signers", &types.QuerySignersRequest{}, &f.signers)
	})
	group.Go(func() error {
		return ifItHas(at.Invoke(ctx, "/changeover.v1.Query/FormerSigners", &types.QueryFormerSignersRequest{}, &f.former))
	})
	group.Go(func() error {
		answer, err := module.KeyRotations(ctx, &types.QueryKeyRotationsRequest{})
		f.rotations = answer.GetRotations()
		return ifItHas(err)
	})
	group.Go(func() (err error) {
		f.staked, err = allValidators(ctx, at)
		return ifItHas(err)
	})
	group.Go(func() error {
		answer, err := slashing.Params(ctx, &slashingtypes.QueryParamsRequest{})
		if err != nil {
			return ifItHas(err)
		}
		f.slashing = &answer.Params
		f.infos, err = wholeList(func(page *query.PageRequest) ([]slashingtypes.ValidatorSigningInfo, *query.PageResponse, error) {
			answer, err := slashing.SigningInfos(ctx, &slashingtypes.QuerySigningInfosRequest{Pagination: page})
			return answer.GetInfo(), answer.GetPagination(), err
		})
		return err
	})
	err := group.Wait()
	return f, err
}

func allValidators(ctx context.Context, at state) ([]stakingtypes.Validator, error) {
	return wholeList(func(page *query.PageRequest) ([]stakingtypes.Validator, *query.PageResponse, error) {
		answer, err := stakingtypes.NewQueryClient(at).Validators(ctx, &stakingtypes.QueryValidatorsRequest{Pagination: page})
		return answer.GetValidators(), answer.GetPagination(), err
	})
}
