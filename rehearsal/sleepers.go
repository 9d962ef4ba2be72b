package rehearsal

import (
	"context"
	"sync"

	"changeover/audit/record"
	"changeover/rehearsal/layout"
	"changeover/x/changeover/types"
)

// sleepers are the relayers that fall behind.
func (n *Network) sleepers() []*layout.Process {
	var sleepers []*layout.Process
	for _, relayer := range n.Layout.Role(layout.Relayer) {
		if relayer.Group.Behind > 0 {
			sleepers = append(sleepers, relayer)
		}
	}
	return sleepers
}

func (n *Network) sendRelayersToSleep() {
	var stopping sync.WaitGroup
	for _, relayer := range n.sleepers() {
		n.mu.Lock()
		n.asleep[relayer.Name] = true
		n.mu.Unlock()
		stopping.Go(func() {
			n.KillProcess(relayer)
			n.mark(record.Mark{Kind: record.RelayerSlept, Who: relayer.Name})
		})
	}
	stopping.Wait()
}

// wakeRelayersWhenBehind wakes each sleeper once it is far enough behind the
// handoff, and returns when all are awake.
func (n *Network) wakeRelayersWhenBehind(ctx context.Context) error {
	for n.anyAsleep() {
		var due []*layout.Process
		_, err := n.Await(ctx, func(s *types.QueryStatusResponse) bool {
			due = n.dueToWake(s)
			return len(due) > 0 || !n.anyAsleep()
		})
		if err != nil {
			return err
		}
		if err := n.wake(due); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) dueToWake(s *types.QueryStatusResponse) []*layout.Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	var due []*layout.Process
	for _, relayer := range n.sleepers() {
		if n.asleep[relayer.Name] && switched(s) && s.Height >= s.Changeover.HandoffHeight+relayer.Group.Behind {
			due = append(due, relayer)
		}
	}
	return due
}

func (n *Network) anyAsleep() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.asleep) > 0
}

func (n *Network) wake(relayers []*layout.Process) error {
	for _, relayer := range relayers {
		n.mu.Lock()
		slept := n.asleep[relayer.Name]
		delete(n.asleep, relayer.Name)
		n.mu.Unlock()
		if !slept {
			continue
		}
		n.mark(record.Mark{Kind: record.RelayerWoke, Who: relayer.Name})
		n.narrator.say("%s wakes", relayer.Name)
		if err := n.launch(relayer); err != nil {
			return err
		}
	}
	return nil
}

// switched reports whether the new set has committed a block.
func switched(s *types.QueryStatusResponse) bool {
	return s.Changeover.Phase == types.PhaseSwitched || s.Changeover.Phase == types.PhaseSettled
}
