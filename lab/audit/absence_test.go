package audit

import (
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	ics23 "github.com/cosmos/ics23/go"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// A sparseBank is a stock store in which some values are empty, as those after the bank's last balance are.
type sparseBank struct{ *rootmulti.Store }

func newSparseBank(t *testing.T, more ...string) sparseBank {
	return newBank(t, append([]string{"b", "d100", "f", "h", "j100", "l"}, more...)...)
}

// newBank is given each entry as a letter, and then its value.
func newBank(t *testing.T, entries ...string) sparseBank {
	state, key := rootmulti.NewStore(dbm.NewMemDB(), log.NewNopLogger(), metrics.NewNoOpMetrics()), storetypes.NewKVStoreKey("bank")
	state.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
	require.NoError(t, state.LoadLatestVersion())
	for _, entry := range entries {
		state.GetKVStore(key).Set([]byte(entry[:1]), []byte(entry[1:]))
	}
	state.Commit()
	return sparseBank{state}
}

func (b sparseBank) ask(key string) *storetypes.ResponseQuery {
	return must(b.Query(&storetypes.RequestQuery{Path: "/bank/key", Data: []byte(key), Height: 1, Prove: true}))
}

func (b sparseBank) prove(key string) *ics23.CommitmentProof {
	return must(storetypes.CommitmentOpDecoder(b.ask(key).ProofOps.Ops[0])).(storetypes.CommitmentOp).Proof
}

func (b sparseBank) leaf(key string) *ics23.ExistenceProof { return b.prove(key).GetExist() }

func between(left, right *ics23.ExistenceProof) *ics23.CommitmentProof {
	return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: &ics23.NonExistenceProof{Left: left, Right: right}}}
}

// claimAbsence has the hub sign for the bank's state, and one of its nodes then say that a key is not in it.
func (s *specimen) claimAbsence(bank sparseBank, key string, proof *ics23.CommitmentProof) {
	s.extend(s.truth.Hub, forgery{})
	s.truth = must(s.build())
	s.extend(s.truth.Hub, forgery{edit: func(h *cmttypes.Header) { h.AppHash = bank.LastCommitID().Hash }})

	answer := abci.ResponseQuery{Height: s.truth.Hub.Tip(), ProofOps: bank.ask(key).ProofOps}
	answer.ProofOps.Ops[0] = storetypes.NewIavlCommitmentOp([]byte(key), proof).ProofOp()
	s.add(record.Entry{Chain: s.truth.Hub.ID, Node: "hub0", Query: must(record.NewQuery(history.Key{Store: "bank"}.Path(), []byte(key), answer))})
}

func TestATrueAbsenceBesideAnEmptyValuePasses(t *testing.T) {
	for where, key := range map[string]string{"first": "a", "before it": "e", "between two": "g", "after it": "i", "last": "m"} {
		t.Run(where, func(t *testing.T) {
			t.Parallel()
			s, bank := newSpecimen(t), newSparseBank(t)
			proof := bank.prove(key)
			storeRoot := bank.GetStoreByName("bank").(storetypes.Committer).LastCommitID().Hash
			require.ErrorContains(t, proof.GetNonexist().Verify(ics23.IavlSpec, storeRoot, []byte(key)), "leaf op needs value", "ICS-23 alone")

			s.claimAbsence(bank, key, proof)
			require.Empty(t, s.audit().Violations())
			require.NotNil(t, must(s.build()).Hub.LastProven(history.Key{Store: "bank", Key: key}))
		})
	}
}

// A chain that has dropped a module often keeps its store.
func TestAnAbsenceFromAnEmptyStorePasses(t *testing.T) {
	s, bank := newSpecimen(t), newBank(t)
	s.claimAbsence(bank, "a", bank.prove("a"))
	require.Empty(t, s.audit().Violations())
}

func TestAFalseAbsenceBesideAnEmptyValueFails(t *testing.T) {
	type lie = func(sparseBank) *ics23.CommitmentProof
	edited := func(edit func(left, right *ics23.ExistenceProof)) lie {
		return func(b sparseBank) *ics23.CommitmentProof {
			left, right := b.leaf("j"), b.leaf("l")
			edit(left, right)
			return between(left, right)
		}
	}
	var lies []doctoring
	for name, prove := range map[string]lie{ // each says that j is absent, or shows a false neighbour of k
		"j, with leaves that are not neighbours": func(b sparseBank) *ics23.CommitmentProof { return between(b.leaf("h"), b.leaf("l")) },
		"j, with the proof of another gap":       func(b sparseBank) *ics23.CommitmentProof { return b.prove("g") },
		"j, with itself for a neighbour":         func(b sparseBank) *ics23.CommitmentProof { return b.prove("k") },
		"j, as if it were past the end":          func(b sparseBank) *ics23.CommitmentProof { return between(b.leaf("h"), nil) },
		"j, as if it were before the start":      func(b sparseBank) *ics23.CommitmentProof { return between(nil, b.leaf("l")) },
		"j, with no neighbours":                  func(sparseBank) *ics23.CommitmentProof { return between(nil, nil) },
		"j, renamed":                             edited(func(left, _ *ics23.ExistenceProof) { left.Key = []byte("i") }),
		"k, with a value emptied":                edited(func(left, _ *ics23.ExistenceProof) { left.Value = nil }),
		"k, with an empty value filled":          edited(func(_, right *ics23.ExistenceProof) { right.Value = []byte("1") }),
		"k, with an empty leaf renamed":          edited(func(_, right *ics23.ExistenceProof) { right.Key = []byte("z") }),
		"k, with a leaf not of IAVL's kind":      edited(func(_, right *ics23.ExistenceProof) { right.Leaf.PrehashValue = ics23.HashOp_NO_HASH }),
		"k, from another state":                  func(sparseBank) *ics23.CommitmentProof { return newSparseBank(t, "n").prove("k") },
	} {
		lies = append(lies, doctoring{name, "5.1", "does not show the key to be absent", nil, func(s *specimen) {
			bank := newSparseBank(s.T)
			s.claimAbsence(bank, name[:1], prove(bank))
		}})
	}
	requireEachToFail(t, original, lies)
}
