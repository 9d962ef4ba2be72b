//go:build ignore

package wiring_test

import (
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
)

func buildApp(builder *runtime.AppBuilder, db dbm.DB, options ...func(*baseapp.BaseApp)) *runtime.App {
	return builder.Build(db, options...)
}
