//go:build ignore

package main

import (
	"slices"

	appv1 "cosmossdk.io/api/cosmos/app/v1alpha1"
	authv1 "cosmossdk.io/api/cosmos/auth/module/v1"
)

var (
	moreModules  []*appv1.ModuleConfig
	moreAccounts = []*authv1.ModuleAccountPermission{{Account: "key_rotation_fee_pool", Permissions: []string{"burner"}}}
)

// order leaves out x/protocolpool, which this SDK has dropped.
func order(modules ...string) []string {
	return slices.DeleteFunc(modules, func(name string) bool { return name == "protocolpool" })
}
