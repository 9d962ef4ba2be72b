package layout

import (
	"crypto/sha256"
	"fmt"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
)

// ConsensusKey signs a node's votes.
func (p *Process) ConsensusKey() ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(Secret(p.seed, p.Name+"/consensus"))
}

// NodeKey identifies a node to its peers.
func (p *Process) NodeKey() *p2p.NodeKey {
	return &p2p.NodeKey{PrivKey: ed25519.GenPrivKeyFromSecret(Secret(p.seed, p.Name+"/p2p"))}
}

// AccountKey signs the transactions of a validator's operator, a relayer or a courier.
func (p *Process) AccountKey() *secp256k1.PrivKey { return AccountKey(p.seed, p.Name) }

// SpareAccountKey is that of a stranger's second account, or of the relayer that carries IBC v2 beside Hermes.
func (p *Process) SpareAccountKey() *secp256k1.PrivKey { return AccountKey(p.seed, p.Name+"/spare") }

// AccountKey derives the key of a named account.
func AccountKey(seed int64, name string) *secp256k1.PrivKey {
	return secp256k1.GenPrivKeyFromSecret(Secret(seed, name+"/account"))
}

// Secret derives 32 bytes for one purpose. Anyone who knows the seed knows
// them too: a rehearsal's keys must never hold anything of value.
func Secret(seed int64, purpose string) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "changeover rehearsal/%d/%s", seed, purpose))
	return sum[:]
}
