package handoff_test

import (
	"fmt"
	"time"

	"example.org/changeover/handoff"
)

// The gate stays closed until more than two-thirds of the new set's voting power has sent a heartbeat.
func ExampleProgress_Gate() {
	ann, bob, cat := handoff.Address{1}, handoff.Address{2}, handoff.Address{3}
	rules, now := handoff.Rules{}.WithDefaults(), handoff.BlockInfo{Height: 100, Time: time.Unix(100, 0)}
	view := handoff.View{
		Now: now,
		Old: handoff.NewSet(handoff.Member{Address: handoff.Address{9}, Power: 1}),
		New: handoff.NewSet(
			handoff.Member{Address: ann, Power: 10}, handoff.Member{Address: bob, Power: 10}, handoff.Member{Address: cat, Power: 10}),
		Heartbeats: handoff.Heartbeats{ann: now, bob: now},
	}
	progress := handoff.Progress{Phase: handoff.AwaitingReadiness}
	fmt.Println(progress.Gate(rules, view))

	view.Heartbeats[cat] = now
	fmt.Println(progress.Gate(rules, view))
	// Output:
	// no more than two-thirds of the new power is ready
	// ready power has reached the margin
}

// The caller advances a changeover at the end of every block, and returns the swap when that commits it.
func ExampleProgress_Advance() {
	old := handoff.NewSet(handoff.Member{Address: handoff.Address{1}, Power: 1})
	next := handoff.NewSet(handoff.Member{Address: handoff.Address{2}, Power: 1})
	rules := handoff.Rules{ArmingBlocks: 3}.WithDefaults()

	progress := handoff.Progress{Phase: handoff.Planned}
	for height := int64(10); height < 20; height++ {
		now, before := handoff.BlockInfo{Height: height, Time: time.Unix(5*height, 0)}, progress.Phase
		progress = progress.Advance(rules, handoff.View{Now: now, Old: old, New: next, Heartbeats: handoff.Heartbeats{next[0].Address: now}})
		if progress.Phase == before {
			continue
		}
		switch progress.Phase {
		case handoff.Armed:
			fmt.Printf("%d: the gate opens, and the old set's last block is to be %d\n", height, progress.Handoff)
		case handoff.Committed:
			fmt.Printf("%d: the swap is returned, with %d changes\n", height, len(old.ChangesTo(next)))
		case handoff.Switched:
			fmt.Printf("%d: the new set signs\n", height)
		}
	}
	// Output:
	// 10: the gate opens, and the old set's last block is to be 14
	// 13: the swap is returned, with 2 changes
	// 15: the new set signs
}
