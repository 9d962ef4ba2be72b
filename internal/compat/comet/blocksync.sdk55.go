//go:build ignore

package comet

import (
	"errors"
	"reflect"
	"time"

	cmtsync "github.com/cometbft/cometbft/libs/sync"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/internal/private"
)

// SteadyBlockSync undoes two changes of CometBFT 0.40, in a reactor that has not started:
//
//   - It leaves block sync, however far behind, once no block has come for a while.
//   - To judge that, it reads the time of the block that it has just verified, and panics if that block's peer has gone meanwhile.
func SteadyBlockSync(reactor *BlockSyncReactor) error {
	const never = 100 * 365 * 24 * time.Hour
	lock, noLock := private.Field[cmtsync.Mutex](reactor, "pool", "mtx")
	patience, noPatience := private.Field[time.Duration](reactor, "pool", "syncTracker", "noBlockTimeout")
	lastTime, noTime := private.Field[time.Time](reactor, "pool", "syncTracker", "lastBlockHeaderTime")
	executor, noExecutor := private.Field[*BlockExecutor](reactor, "blockExec")
	evidence, noEvidence := private.Field[sm.EvidencePool](reactor, "blockExec", "evpool")
	if err := errors.Join(noLock, noPatience, noTime, noExecutor, noEvidence); err != nil {
		return err
	}
	requesters := private.Value(reflect.ValueOf(reactor), "pool", "requesters")
	var sample reflect.Value
	if requesters.Kind() == reflect.Map && requesters.Type().Elem().Kind() == reflect.Pointer {
		sample = reflect.New(requesters.Type().Elem().Elem())
	}
	if err := pin(sample, nil); err != nil {
		return err
	}
	*patience = never
	*evidence = pinning{*evidence, lock, lastTime, requesters, *executor}
	return nil
}

// pinning stands for the evidence pool, since asking that is the last step in verifying a block.
type pinning struct {
	sm.EvidencePool
	lock       *cmtsync.Mutex
	lastTime   *time.Time
	requesters reflect.Value // by height
	executor   *BlockExecutor
}

func (p pinning) CheckEvidence(list types.EvidenceList) error {
	if err := p.EvidencePool.CheckEvidence(list); err != nil {
		return err
	}
	p.lock.Lock()
	defer p.lock.Unlock()
	*p.lastTime = time.Time{} // so it learns no rate of blocks to fall short of
	block := p.executor.GetLastValidatedBlock()
	// Consensus shares the executor. By then the requesters that are left serve nobody.
	if requester := p.requesters.MapIndex(reflect.ValueOf(block.Height)); requester.IsValid() {
		return pin(requester, block)
	}
	return nil
}

// pin gives a requester its block as if from a peer that never leaves.
func pin(requester reflect.Value, verified *types.Block) error {
	lock, noLock := private.At[cmtsync.Mutex](private.Value(requester, "mtx"), "the lock of block sync's requester")
	block, noBlock := private.At[*types.Block](private.Value(requester, "block"), "the block of block sync's requester")
	sender, noSender := private.At[p2p.ID](private.Value(requester, "gotBlockFrom"), "the peer of block sync's requester")
	if err := errors.Join(noLock, noBlock, noSender); err != nil {
		return err
	}
	lock.Lock()
	defer lock.Unlock()
	*block, *sender = verified, "verified"
	return nil
}
