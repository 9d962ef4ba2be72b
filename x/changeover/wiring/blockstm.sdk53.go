package wiring

import sdk "github.com/cosmos/cosmos-sdk/types"

// blockSTM has nothing to do on SDK 0.53, which lacks that runner.
type blockSTM struct{}

func (*Changeover) showStoresToBlockSTM() error { return nil }
func (*blockSTM) noteTx(sdk.Context)            {}
func (*blockSTM) check() error                  { return nil }
