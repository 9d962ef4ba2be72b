package main

import (
	"testing"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/x/changeover/changeovertest"
)

var somePrice = changeovertest.Setting(priceFlag, 7)

func TestConformance(t *testing.T) {
	changeovertest.Run(t, newApp, somePrice)
	changeovertest.Run(t, newApp, somePrice, changeovertest.Setting(server.FlagMempoolMaxTxs, 100))
}

func TestMistakesInTheWiringAreFound(t *testing.T) {
	for advice, load := range map[string]func(*app) error{
		"Load in place of LoadLatestVersion": func(a *app) error { return a.Load(true) },
		`has looked no voter up in Changeover.ValidatorStore\(\)`: func(a *app) error {
			a.oracle.voters = a.staking
			return a.changeover.Load()
		},
		"starting.* in place of the staking keeper": func(a *app) error {
			a.oracle.voters, _ = a.staking, a.changeover.ValidatorStore()
			return a.changeover.Load()
		},
	} {
		err := changeovertest.Check(t.TempDir(), cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
			a := build(logger, db, options)
			must(load(a))
			return a
		}), somePrice)
		require.Error(t, err)
		require.Regexp(t, advice, err.Error())
	}
}
