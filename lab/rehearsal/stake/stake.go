// Package stake changes voting power as delegators do, with transactions from a large holder.
package stake

import (
	"sync"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/internal/site"
)

// Stake is the holder's, on every chain.
type Stake struct {
	*site.Site
	chains  *chains.Chains
	holders map[string]*ibcclient.Account // by chain

	churns struct {
		sync.Mutex
		count int
	}
}

// New does no I/O.
func New(at *site.Site, c *chains.Chains) (_ *Stake, err error) {
	holders := map[string]*ibcclient.Account{at.Layout.Chain.ID: c.Holder, at.Layout.Hub.ID: c.HubHolder}
	for _, link := range c.Links {
		if holders[link.Counterparty.ID], err = c.Account(link.B.Chain, at.Layout.HolderKey()); err != nil {
			return nil, err
		}
	}
	return &Stake{Site: at, chains: c, holders: holders}, nil
}
