package audit

import (
	"bytes"

	"example.org/changeover/lab/audit/history"
)

// inheritanceIsUntouched holds what a fork has of the real chain's links, in one store, to what the copy had.
func (a *auditor) inheritanceIsUntouched(store string) {
	if store == "bank" && a.Main.SentAway > 0 {
		a.check.Caveat = "The chain sent packets of its own on the real chain's channels. They were not followed, nor those channels' escrows checked."
		return
	}
	for _, entry := range a.Manifest.Inherited() {
		if entry.Store != store {
			continue
		}
		name := "the real chain's " + entry.Name
		if answer := a.finalState(a.Main, history.Key{Store: store, Key: string(entry.Key)}, name); answer != nil && !bytes.Equal(answer.Response.Value, entry.Value) {
			a.failf("%s is not at height %d what it was when the chain was forked", name, answer.Response.Height)
		}
	}
}
