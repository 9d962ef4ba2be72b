//go:build ignore

package larkspur

import "example.org/changeover/x/changeover/wiring"

// This SDK has no provider source. Its stores stay mounted, for a chain that comes from 0.53.
func init() { storeNames = append(storeNames, "ccvsource", "ccvconsumer") }

func withProviderAccounts(accounts map[string][]string) map[string][]string { return accounts }

func (*App) provider() wiring.Extension { return nil }
