package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"changeover/audit/record"
	"changeover/audit/verify"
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

func (c *Chain) addHeader(source Source, kept *record.Header) error {
	var signed cmtproto.SignedHeader
	if err := signed.Unmarshal(kept.Signed); err != nil {
		return fmt.Errorf("a header that does not decode: %w", err)
	}
	_, _, err := c.addSigned(&signed, source)
	return err
}

func (c *Chain) addSigned(signed *cmtproto.SignedHeader, servers ...Source) (*Claim, *Commit, error) {
	if signed == nil || signed.Commit == nil {
		return nil, nil, errors.New("a header with no commit")
	}
	header, err := cmttypes.HeaderFromProto(signed.Header)
	if err != nil {
		return nil, nil, fmt.Errorf("a malformed header: %w", err)
	}
	claim, commit := c.addClaim(&header, servers...), c.addCommit(signed.Commit, servers...)
	if signed.Commit.Height != header.Height || !bytes.Equal(commit.BlockHash, claim.Hash) {
		return nil, nil, fmt.Errorf("header %d with the commit of another block", header.Height)
	}
	return claim, commit, nil
}

func (c *Chain) addClaim(header *cmttypes.Header, servers ...Source) *Claim {
	height, hash := c.height(header.Height), header.Hash()
	claim := height.Claim(hash)
	if claim == nil {
		claim = &Claim{Header: header, Hash: hash}
		height.Claims = append(height.Claims, claim)
	}
	claim.Servers = append(claim.Servers, servers...)
	return claim
}

func (c *Chain) addCommit(raw *cmtproto.Commit, servers ...Source) *Commit {
	encoded, _ := raw.Marshal() // it was decoded from bytes, so it encodes
	height, id := c.height(raw.Height), sha256.Sum256(encoded)
	i := slices.IndexFunc(height.Commits, func(known *Commit) bool { return known.id == id })
	if i < 0 {
		i = len(height.Commits)
		height.Commits = append(height.Commits, &Commit{Round: raw.Round, BlockHash: raw.BlockID.Hash, id: id, unproven: raw})
	}
	commit := height.Commits[i]
	commit.Servers = append(commit.Servers, servers...)
	return commit
}

func (c *Chain) addVote(kept *record.Vote) error {
	var vote cmtproto.Vote
	if err := vote.Unmarshal(kept.Vote); err != nil {
		return fmt.Errorf("a vote that does not decode: %w", err)
	}
	c.addVotes(&vote)
	return nil
}

func (c *Chain) addVotes(votes ...*cmtproto.Vote) {
	for _, vote := range votes {
		height := c.height(vote.Height)
		height.Votes = append(height.Votes, vote)
	}
}

// verifySignatures runs once every key in the record is known.
func (c *Chain) verifySignatures() {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, height := range c.Heights {
		group.Go(func() error {
			for _, commit := range height.Commits {
				commit.Precommits, commit.unproven = c.run.keys.Precommits(c.ID, commit.unproven), nil
			}
			height.Votes = slices.DeleteFunc(height.Votes, func(vote *cmtproto.Vote) bool {
				return !c.run.keys.Signed(c.ID, vote)
			})
			return nil
		})
	}
	_ = group.Wait() // none fails
}
