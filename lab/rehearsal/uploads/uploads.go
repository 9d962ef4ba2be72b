// Package uploads does what a CosmWasm chain's developers do while it changes hands: they keep
// uploading new code, and have governance pin some of it. The load calls what they upload.
package uploads

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/counter"
	"example.org/changeover/lab/rehearsal/governance"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/x/changeover/types"
)

// pause between uploads is so short that even a node that joins in seconds sees code arrive meanwhile.
const pause = time.Second

// uploadGas is ample. x/wasm stores no code in a simulation, so it cannot simulate the making of an instance too.
const uploadGas = 1_000_000

// Uploads remembers what it has uploaded.
type Uploads struct {
	chains     *chains.Chains
	governance *governance.Governance
	account    *ibcclient.Account
	pinnedIn   *stage // that of the last pin

	mu        sync.Mutex
	contracts []string
}

// A stage is as much of the chain's status as changes with each step of the route.
type stage struct {
	phase    types.Phase
	handoffs uint64
}

// New does no I/O.
func New(chains *chains.Chains, governance *governance.Governance) (*Uploads, error) {
	account, err := chains.Account(chains.Chain, chains.Layout.UploaderKey())
	return &Uploads{chains: chains, governance: governance, account: account}, err
}

// Contracts lists the addresses so far, oldest first.
func (u *Uploads) Contracts() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Clip(u.contracts)
}

// Continually uploads until ctx ends. It waits out a chain that cannot be reached.
func (u *Uploads) Continually(ctx context.Context) error {
	for wait.Sleep(ctx, pause) {
		if err := u.Once(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// Once uploads code that the chain has never had, and pins it if it is the first of its stage.
func (u *Uploads) Once(ctx context.Context) error {
	code, err := u.upload(ctx)
	if err != nil {
		return fmt.Errorf("uploading a contract: %w", err)
	}
	status, err := u.chains.Await(ctx, func(*types.QueryStatusResponse) bool { return true })
	if err != nil {
		return err
	}
	now := stage{status.Changeover.Phase, status.Handoffs}
	// A pin reads the code, so where nothing else does, a node that lacks it would stop before the audit could ask.
	if u.pinnedIn != nil && (*u.pinnedIn == now || u.chains.Scenario.Load.Rate == 0) || !u.mayPropose(now.phase) {
		return nil
	}
	u.pinnedIn = &now
	return u.governance.Pass(ctx, fmt.Sprint("Pin code ", code), counter.Pin(u.governance.Authority(), code))
}

// mayPropose keeps out of the way of a fault that must reach governance before the swap: proposals pass one at a time.
func (u *Uploads) mayPropose(phase types.Phase) bool {
	return !u.chains.Scenario.Uses(scenario.Cancel, scenario.Replan) || u.pinnedIn == nil || phase == types.PhaseSwitched
}

func (u *Uploads) upload(ctx context.Context) (code uint64, err error) {
	upload := counter.Upload(u.account.Address(), fmt.Sprint("edition ", len(u.Contracts())+1))
	var receipt *ibcclient.Receipt
	if err := waiting.Persist(ctx, func() (err error) { receipt, err = u.account.SubmitWithGas(ctx, uploadGas, upload); return err }); err != nil {
		return 0, err
	}
	id, errID := receipt.Attribute("instantiate", "code_id")
	address, errAddress := receipt.Attribute("instantiate", "_contract_address")
	if err := errors.Join(errID, errAddress); err != nil {
		return 0, err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.contracts = append(u.contracts, address)
	return strconv.ParseUint(id, 10, 64)
}
