package signer

import cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

// EarlierVotes are those that a guard has found on its disk, and will give to consensus.
func (g *Guard) EarlierVotes() []*cmtproto.Vote { return g.held.earlier }
