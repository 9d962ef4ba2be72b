package signer

import cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

// TellsCopies reports whether files in a folder have an [identity].
func TellsCopies(dir string) bool { return identity(dir) != "" }

// EarlierVotes are those that a guard has found on its disk, and will give to consensus.
func (g *Guard) EarlierVotes() []*cmtproto.Vote { return g.held.earlier }
