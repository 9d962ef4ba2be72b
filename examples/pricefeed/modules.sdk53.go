package main

import (
	appv1 "cosmossdk.io/api/cosmos/app/v1alpha1"
	authv1 "cosmossdk.io/api/cosmos/auth/module/v1"
	protocolpoolv1 "cosmossdk.io/api/cosmos/protocolpool/module/v1"
	"cosmossdk.io/depinject/appconfig"
	_ "github.com/cosmos/cosmos-sdk/x/protocolpool" // registers its module
)

var (
	moreModules  = []*appv1.ModuleConfig{{Name: "protocolpool", Config: appconfig.WrapAny(&protocolpoolv1.Module{})}}
	moreAccounts = []*authv1.ModuleAccountPermission{{Account: "protocolpool"}, {Account: "protocolpool_escrow"}}
)

func order(modules ...string) []string { return modules }
