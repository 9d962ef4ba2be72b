//go:build icsconsumer

package larkspur

import (
	"maps"

	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/wiring"
)

// The baseline links ICS's own consumer, whose services have the same names as those of the provider source.

func withProviderAccounts(accounts map[string][]string) map[string][]string {
	all := map[string][]string{providertypes.LocalRewardsAccount: nil, providertypes.ProviderRewardsAccount: nil}
	maps.Copy(all, accounts)
	return all
}

func (*App) provider() wiring.Extension { return nil }
