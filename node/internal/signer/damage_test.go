package signer

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/privval"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

func spoil(t *testing.T, path, sound, damaged string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), sound)
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(sound), []byte(damaged), 1), 0o600))
}

func TestADamagedLockCountsAsLostUnlessItsOtherCopyIsSound(t *testing.T) {
	for _, both := range []bool{false, true} {
		h := newHome(t)
		h.policy.history = wholeHistory
		require.NoError(t, h.vote(cmtproto.PrecommitType, 0, 1))
		require.NoError(t, h.vote(cmtproto.PrecommitType, 1, 0))
		spoil(t, filepath.Join(h.data, lockFileName), `"Round":0`, `"Round":4`)
		if both {
			spoil(t, filepath.Join(h.config, lockFileName), `"Round":0`, `"Round":4`)
		}
		h.restart()
		require.Equal(t, !both, h.lock.holdsAt(10))
		require.Equal(t, both, h.policy.lacksHistory())
	}
}

func TestABackupWithADamagedPrecommitDoesNotShowThatThereWasNone(t *testing.T) {
	h := newHome(t)
	require.NoError(t, h.vote(cmtproto.PrevoteType, 0, 1))
	require.NoError(t, h.vote(cmtproto.PrecommitType, 0, 1))
	spoil(t, filepath.Join(h.config, "backup.json"), `"Round":0,"Step":3`, `"Round":4,"Step":3`)
	h.data = t.TempDir()
	h.restart()
	require.True(t, h.policy.lostStateLately(10))
}

func TestADamagedRecordOfAHaltExcusesNoAbsence(t *testing.T) {
	h := newVoter(t)
	h.presence.Halt = h.height ^ 2
	h.guard.keepPresence()
	spoil(t, h.guard.presenceFile.path, fmt.Sprint(`"halt":`, h.height^2), fmt.Sprint(`"halt":`, h.height))
	h.say(returned, 1, 2, 3)
	h.say(halted, 1, 2, 3, 4)
	h.comeBack(time.Hour)
	require.Equal(t, "long_absence", h.guard.Status().Cause)
}

// lockedStockHome is that of an unmodified node that precommitted a block at height 10, and prevoted in the next round.
func lockedStockHome(t *testing.T) *cmtcfg.Config {
	cfg := cmtcfg.DefaultConfig().SetRoot(t.TempDir())
	cmtcfg.EnsureRoot(cfg.RootDir)
	key := privval.NewFilePV(keyNumber(0), cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile())
	key.Save()
	var logged bytes.Buffer
	for round, kind := range []cmtproto.SignedMsgType{cmtproto.PrecommitType, cmtproto.PrevoteType} {
		vote := &cmtproto.Vote{Type: kind, Height: 10, Round: int32(round), BlockID: blockNumber(1), Timestamp: timeAt(0), ValidatorAddress: key.GetAddress()}
		require.NoError(t, key.SignVote(simChain, vote))
		info := &cmtconsensus.MsgInfo{Msg: cmtconsensus.Message{Sum: &cmtconsensus.Message_Vote{Vote: &cmtconsensus.Vote{Vote: vote}}}}
		record, err := consensus.WALFromProto(&cmtconsensus.WALMessage{Sum: &cmtconsensus.WALMessage_MsgInfo{MsgInfo: info}})
		require.NoError(t, err)
		require.NoError(t, consensus.NewWALEncoder(&logged).Encode(&consensus.TimedWALMessage{Time: timeAt(0), Msg: record}))
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(cfg.Consensus.WalFile()), 0o700))
	require.NoError(t, os.WriteFile(cfg.Consensus.WalFile(), logged.Bytes(), 0o600))
	return cfg
}

func guardIn(cfg *cmtcfg.Config) (*Guard, error) {
	opened, err := Open(cfg, simChain, log.NewNopLogger())
	if err != nil {
		return nil, err
	}
	return New(opened)
}

func TestALockThatOnlyAnUnmodifiedNodesLogHasHoldsThoughConsensusReplaysNothing(t *testing.T) {
	g, err := guardIn(lockedStockHome(t))
	require.NoError(t, err)
	g.policy.standing = sure
	require.ErrorIs(t, g.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10, Round: 2, BlockID: blockNumber(2)}), errLocked)
}

func TestAFileThatCannotBeReadIsNotTakenForAnEmptyOne(t *testing.T) {
	for _, name := range []string{"data/cs.wal/wal", "data/" + lockFileName, "config/" + lockFileName, "config/" + backupFileName, "data/" + presenceFileName} {
		t.Run(name, func(t *testing.T) {
			cfg := lockedStockHome(t)
			path := filepath.Join(cfg.RootDir, name)
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.Symlink(path, path)) // permissions don't bind root
			_, err := guardIn(cfg)
			require.ErrorContains(t, err, name)
		})
	}
}
