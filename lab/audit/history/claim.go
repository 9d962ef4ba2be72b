package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Height is all the headers, commits and votes that the record has for one height.
type Height struct {
	Claims  []*Claim
	Commits []*Commit
	Votes   []*cmtproto.Vote // those seen outside a commit whose signatures hold
}

// A Claim is a header that somebody put forward.
type Claim struct {
	*cmttypes.Header
	Hash    []byte
	Servers []Source // none if it was only found inside a block
	Bodies  []*Body
}

// A Commit is a set of signatures that somebody put forward.
type Commit struct {
	Round      int32
	BlockHash  []byte
	Precommits verify.Precommits
	Servers    []Source

	id       [sha256.Size]byte
	unproven *cmtproto.Commit
}

// Claims lists the headers put forward for a height.
func (c *Chain) Claims(height int64) []*Claim {
	if h := c.Heights[height]; h != nil {
		return h.Claims
	}
	return nil
}

// Claim returns the header with this hash, or nil.
func (h *Height) Claim(hash []byte) *Claim {
	for _, claim := range h.Claims {
		if bytes.Equal(claim.Hash, hash) {
			return claim
		}
	}
	return nil
}

// SignedBy reports whether any one commit gives a header a quorum of set.
func (h *Height) SignedBy(set *verify.Set, claim *Claim) bool {
	return slices.ContainsFunc(h.Commits, func(commit *Commit) bool {
		return bytes.Equal(commit.BlockHash, claim.Hash) && set.Quorum(commit.Precommits.ForBlock)
	})
}

func (c *Claim) firstSeen() time.Time {
	first := Never
	for _, server := range c.Servers {
		first = Earliest(first, server.At)
	}
	return first
}

func (c *Chain) height(height int64) *Height {
	if c.Heights[height] == nil {
		c.Heights[height] = &Height{}
	}
	return c.Heights[height]
}

func (c *Chain) digestHeader(source Source, kept *record.Header) (filing, error) {
	var raw cmtproto.SignedHeader
	if err := raw.Unmarshal(kept.Signed); err != nil {
		return nil, fmt.Errorf("a header that does not decode: %w", err)
	}
	signed, err := digestSigned(&raw)
	return func() {
		if _, _, err := c.addSigned(signed, source); err != nil {
			c.Garbled = append(c.Garbled, Garbled{source, err})
		}
	}, err
}

// A signedHeader has been hashed, but not yet compared with what else was said of its height.
type signedHeader struct {
	claim  *Claim
	commit *Commit
}

func digestSigned(signed *cmtproto.SignedHeader) (signedHeader, error) {
	if signed == nil || signed.Commit == nil {
		return signedHeader{}, errors.New("a header with no commit")
	}
	header, err := cmttypes.HeaderFromProto(signed.Header)
	if err != nil {
		return signedHeader{}, fmt.Errorf("a malformed header: %w", err)
	}
	return signedHeader{newClaim(header), newCommit(signed.Commit)}, nil
}

func newClaim(header cmttypes.Header) *Claim { return &Claim{Header: &header, Hash: header.Hash()} }

func newCommit(raw *cmtproto.Commit) *Commit {
	encoded, _ := raw.Marshal() // it was decoded from bytes, so it encodes
	return &Commit{Round: raw.Round, BlockHash: raw.BlockID.Hash, id: sha256.Sum256(encoded), unproven: raw}
}

func (c *Chain) addSigned(signed signedHeader, servers ...Source) (*Claim, *Commit, error) {
	claim, commit := c.addClaim(signed.claim, servers...), c.addCommit(signed.commit, servers...)
	if commit.unproven.Height != claim.Height || !bytes.Equal(commit.BlockHash, claim.Hash) {
		return nil, nil, fmt.Errorf("header %d with the commit of another block", claim.Height)
	}
	return claim, commit, nil
}

// addClaim returns the claim that stands for all its equals, and addCommit the commit.
func (c *Chain) addClaim(claim *Claim, servers ...Source) *Claim {
	height := c.height(claim.Height)
	if known := height.Claim(claim.Hash); known != nil {
		claim = known
	} else {
		height.Claims = append(height.Claims, claim)
	}
	claim.Servers = append(claim.Servers, servers...)
	return claim
}

func (c *Chain) addCommit(commit *Commit, servers ...Source) *Commit {
	height := c.height(commit.unproven.Height)
	if i := slices.IndexFunc(height.Commits, func(known *Commit) bool { return known.id == commit.id }); i >= 0 {
		commit = height.Commits[i]
	} else {
		height.Commits = append(height.Commits, commit)
	}
	commit.Servers = append(commit.Servers, servers...)
	return commit
}

func (c *Chain) digestVote(kept *record.Vote) (filing, error) {
	var vote cmtproto.Vote
	if err := vote.Unmarshal(kept.Vote); err != nil {
		return nil, fmt.Errorf("a vote that does not decode: %w", err)
	}
	return func() { c.addVotes(&vote) }, nil
}

func (c *Chain) addVotes(votes ...*cmtproto.Vote) {
	for _, vote := range votes {
		height := c.height(vote.Height)
		height.Votes = append(height.Votes, vote)
	}
}

// verifySignatures runs once every key in the record is known.
func (c *Chain) verifySignatures() {
	inParallel(maps.Values(c.Heights), func(height *Height) {
		checker := c.run.keys.Checker(c.ID)
		for _, commit := range height.Commits {
			commit.Precommits, commit.unproven = checker.Precommits(commit.unproven), nil
		}
		height.Votes = slices.DeleteFunc(height.Votes, func(vote *cmtproto.Vote) bool { return !checker.Signed(vote) })
	})
}
