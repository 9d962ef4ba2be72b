package signer

import (
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A commitBackup is a copy, beside the sign state backup, of the commit below the key's last signature.
//
// A key that has signed at one height never signs at the height below. If its node is wiped, and no other that is up saw that
// height decided, the rest would wait there for its vote. The commit lets them decide without anyone signing.
// Only time rests on it: consensus verifies every vote, so signing goes on without it.
type commitBackup struct {
	path   string                                   // empty for none
	load   func(height int64) *types.ExtendedCommit // nil until the guard is attached
	height int64                                    // of the last that was kept in this life
}

func commitBackupBeside(backupFile string) commitBackup {
	if backupFile == "" {
		return commitBackup{}
	}
	return commitBackup{path: filepath.Join(filepath.Dir(backupFile), "last_commit.bin")}
}

// keep overwrites the file in place, once for each height, before the key signs above it.
func (b *commitBackup) keep(height int64) {
	if b.path == "" || b.load == nil || height <= b.height {
		return
	}
	commit := b.load(height)
	if commit == nil {
		return
	}
	b.height = height
	if file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = protoio.NewDelimitedWriter(file).WriteMsg(commit.ToProto())
		_, _ = file.Sync(), file.Close()
	}
}

// precommits are those in the file, if it holds the commit of that height or a later one.
func (b *commitBackup) precommits(height int64) (votes []*cmtproto.Vote) {
	var kept cmtproto.ExtendedCommit
	encoded, err := os.ReadFile(b.path)
	if err != nil || protoio.UnmarshalDelimited(encoded, &kept) != nil || kept.Height < height {
		return nil
	}
	commit, err := types.ExtendedCommitFromProto(&kept)
	if err != nil {
		return nil
	}
	for i, signature := range commit.ExtendedSignatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit {
			votes = append(votes, commit.GetExtendedVote(int32(i)).ToProto())
		}
	}
	return votes
}
