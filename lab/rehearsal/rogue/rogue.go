// Package rogue makes nodes lie, equivocate and keep the wrong time, whenever
// their behaviour file asks.
//
// A node of the chain does so from inside, through the Hooks below. The
// hub and the linked chains run unmodified binaries, so an Accomplice does it
// for them from outside.
package rogue

import (
	"net/http"

	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	"github.com/cometbft/cometbft/types"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/lab/rehearsal/behaviour"
)

// BehaviourVariable is the environment variable that names larkspurd-rogue's behaviour file.
const BehaviourVariable = "ROGUE_BEHAVIOUR_FILE"

// Hooks turn a node into a rogue.
func Hooks(file *behaviour.File) nodehooks.Hooks {
	lying := func() bool { return file.Current().Lie }
	signer := &signer{behaviour: file}
	return nodehooks.Hooks{
		WrapSigner: func(honest types.PrivValidator) types.PrivValidator {
			signer.PrivValidator = honest
			return signer
		},
		WrapApp:   func(honest abci.Application) abci.Application { return lyingApp{honest, lying} },
		WrapSwarm: func(honest http.Handler) http.Handler { return lieInSwarm(honest, lying) },
		Reactors: func(n *cmtnode.Node) map[string]p2p.Reactor {
			config := n.Config()
			signer.key = privval.LoadFilePVEmptyState(config.PrivValidatorKeyFile(), config.PrivValidatorStateFile()).Key.PrivKey
			signer.audience, signer.commit = gossip{n.Switch()}, n.BlockStore().LoadSeenCommit
			return lyingReactors(n.Switch(), lying)
		},
		Routes:       func(routes rpccore.RoutesMap) { lieOnRoutes(routes, lying) },
		WrapShortcut: unlessAboutBlocks,
		ClaimReady:   lying,
	}
}
