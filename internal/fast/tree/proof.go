package tree

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	ics23 "github.com/cosmos/ics23/go"
)

// Prove proves that the key is present, or that it is absent. As in IAVL, an empty tree can prove nothing.
func (r *Reader) Prove(key []byte) (*ics23.CommitmentProof, error) {
	r, err := r.restored()
	if err != nil {
		return nil, err
	}
	if r.root == nil {
		return nil, errors.New("an empty tree has no proofs")
	}
	for {
		began := r.db.forwardings.Load()
		proof, err := r.prove(key)
		if again, err := r.judge(err, began); !again {
			return proof, err
		}
	}
}

func (r *Reader) prove(key []byte) (*ics23.CommitmentProof, error) {
	nearest, nextKey, err := r.proveNearest(key)
	if err != nil {
		return nil, err
	}
	absence := &ics23.NonExistenceProof{Key: key}
	switch bytes.Compare(nearest.Key, key) {
	case 0:
		return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Exist{Exist: nearest}}, nil
	case 1:
		absence.Right = nearest
	default:
		absence.Left = nearest
		if nextKey != nil {
			if absence.Right, _, err = r.proveNearest(nextKey); err != nil {
				return nil, err
			}
		}
	}
	return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: absence}}, nil
}

// proveNearest proves the last leaf at or before the key, or else the first of all. It also returns the key after that leaf.
func (r *Reader) proveNearest(key []byte) (proof *ics23.ExistenceProof, nextKey []byte, err error) {
	t := subtree{node: r.root}
	path := make([]*ics23.InnerOp, 0, t.height())
	for t.height() > 0 {
		f, err := r.db.chunks.open(t)
		if err != nil {
			return nil, nil, err
		}
		step := &ics23.InnerOp{Hash: ics23.HashOp_SHA256, Prefix: appendHeader(nil, t.height(), t.size(), f.version)}
		var sibling Hash
		if bytes.Compare(key, f.key) < 0 {
			sibling, err = f.right.hash()
			step.Suffix = appendHash(nil, &sibling)
			t, nextKey = f.left, f.key
		} else {
			sibling, err = f.left.hash()
			step.Prefix = appendHash(step.Prefix, &sibling)
			t = f.right
		}
		if err != nil {
			return nil, nil, err
		}
		step.Prefix = append(step.Prefix, sha256.Size)
		path = append(path, step)
	}
	slices.Reverse(path)
	leafKey, value, version := t.leaf()
	return &ics23.ExistenceProof{Key: leafKey, Value: value, Path: path, Leaf: &ics23.LeafOp{
		Hash:         ics23.HashOp_SHA256,
		PrehashValue: ics23.HashOp_SHA256,
		Length:       ics23.LengthOp_VAR_PROTO,
		Prefix:       appendHeader(nil, 0, 1, version),
	}}, nextKey, nil
}
