package multistore

import (
	"slices"
	"strings"

	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	ics23 "github.com/cosmos/ics23/go"

	errorsmod "cosmossdk.io/errors"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/subspace"
)

// Query answers /STORE/key, with a proof of presence or absence if asked, and /STORE/subspace.
// A version that is not kept is an error, where the stock multistore would answer that the key is absent.
func (s *Store) Query(request *types.RequestQuery) (*types.ResponseQuery, error) {
	response, err := s.query(request)
	if err != nil {
		return &types.ResponseQuery{}, err
	}
	return response, nil
}

func (s *Store) query(request *types.RequestQuery) (response *types.ResponseQuery, err error) {
	path, rooted := strings.CutPrefix(request.Path, "/")
	name, question, _ := strings.Cut(path, "/")
	switch {
	case !rooted || question != "key" && question != "subspace":
		return nil, errorsmod.Wrapf(types.ErrUnknownRequest, "unexpected query path: %s", request.Path)
	case len(request.Data) == 0:
		return nil, errorsmod.Wrap(types.ErrTxDecode, "query cannot be zero length")
	}
	response = &types.ResponseQuery{Key: request.Data, Height: request.Height}
	if response.Height == 0 { // the newest version that a header can prove
		response.Height = max(s.LatestVersion()-1, s.db.Earliest())
	}
	view, err := s.db.View(response.Height)
	if err != nil {
		return nil, errorsmod.Wrapf(types.ErrInvalidRequest, "height %d: %v; ensure height has not been pruned", response.Height, err)
	}
	committed := view.Tree(name)
	if committed == nil {
		return nil, errorsmod.Wrapf(types.ErrUnknownRequest, "no such store: %s", name)
	}
	if question == "subspace" {
		response.Value, err = subspace.Encode(committed.Iterator(request.Data, types.PrefixEndBytes(request.Data), true))
		return response, err
	}
	if response.Value, err = committed.Get(request.Data); err != nil || !request.Prove {
		return response, err
	}
	proof, err := prove(committed, request.Data)
	if err != nil {
		return nil, err
	}
	response.ProofOps = &cmtcrypto.ProofOps{Ops: []cmtcrypto.ProofOp{
		types.NewIavlCommitmentOp(request.Data, proof).ProofOp(),
		s.proveStore(view.Manifest(), name),
	}}
	return response, nil
}

// A storeProof leads from one tree's root to the app hash.
type storeProof struct {
	roots []tree.Root
	name  string
	op    cmtcrypto.ProofOp
}

// proveStore remembers its last answer, which must not be changed. A relayer asks for many proofs from one store at one height.
func (s *Store) proveStore(manifest tree.Manifest, name string) cmtcrypto.ProofOp {
	last := s.lastProven.Load()
	if last == nil || last.name != name || !slices.Equal(last.roots, manifest.Roots) {
		last = &storeProof{manifest.Roots, name, commitInfo(manifest).ProofOp(name)}
		s.lastProven.Store(last)
	}
	return last.op
}

// prove gives for an empty tree what the SDK's store does: an absence with no neighbours.
func prove(committed *tree.Reader, key []byte) (*ics23.CommitmentProof, error) {
	if committed.Size() == 0 {
		return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: &ics23.NonExistenceProof{Key: key}}}, nil
	}
	return committed.Prove(key)
}

func commitInfo(manifest tree.Manifest) types.CommitInfo {
	info := types.CommitInfo{Version: manifest.Version}
	for _, root := range manifest.Roots {
		info.StoreInfos = append(info.StoreInfos, types.StoreInfo{Name: root.Name, CommitId: types.CommitID{Version: manifest.Version, Hash: root.Hash[:]}})
	}
	return info
}
