package main

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
)

// mostWaiting is how many sends may wait for a block. One whose nonce is ahead costs its sender nothing.
const mostWaiting = 4096

// waiting is for changeover. It has the sends that wait for a block, so that one goroutine can look after them all.
type waiting struct {
	mu       sync.Mutex
	count    int
	accounts map[common.Address][]*waiter // by nonce
}

type waiter struct {
	msg     *vmtypes.MsgEthereumTx
	account common.Address
	nonce   uint64
	// woken is closed once it has left, as when its nonce is used.
	woken chan struct{}
}

func newWaiting() *waiting { return &waiting{accounts: map[common.Address][]*waiter{}} }

// enter makes room by waking the last send of the account that has most, which may be this one.
func (w *waiting) enter(msg *vmtypes.MsgEthereumTx) *waiter {
	next := &waiter{msg, msg.GetSender(), msg.AsTransaction().Nonce(), make(chan struct{})}
	w.mu.Lock()
	defer w.mu.Unlock()
	own := w.accounts[next.account]
	place, _ := slices.BinarySearchFunc(own, next.nonce, func(other *waiter, nonce uint64) int { return cmp.Or(cmp.Compare(other.nonce, nonce), -1) })
	most := slices.Insert(own, place, next)
	w.accounts[next.account] = most
	if w.count++; w.count > mostWaiting {
		for _, sends := range w.accounts {
			if len(sends) > len(most) {
				most = sends
			}
		}
		w.remove(most[len(most)-1])
	}
	return next
}

// leave may be called again.
func (w *waiting) leave(one *waiter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.remove(one)
}

func (w *waiting) remove(one *waiter) {
	own := w.accounts[one.account]
	place := slices.Index(own, one)
	if place < 0 {
		return
	}
	w.count--
	close(one.woken)
	if w.accounts[one.account] = slices.Delete(own, place, place+1); len(own) == 1 {
		delete(w.accounts, one.account)
	}
}

// byAccount returns a copy.
func (w *waiting) byAccount() map[common.Address][]*waiter {
	w.mu.Lock()
	defer w.mu.Unlock()
	accounts := maps.Clone(w.accounts)
	for account, sends := range accounts {
		accounts[account] = slices.Clone(sends)
	}
	return accounts
}
