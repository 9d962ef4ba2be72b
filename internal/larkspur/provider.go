//go:build !icsconsumer

package larkspur

import (
	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withprovider"
)

var withProviderAccounts = withprovider.Accounts

func (app *App) provider() wiring.Extension {
	return &withprovider.Provider{IBC: app.IBCKeeper, Transfer: &app.TransferKeeper}
}
