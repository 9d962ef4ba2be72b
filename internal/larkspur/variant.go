package larkspur

import (
	"maps"
	"slices"
	"sync"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/log"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"
)

// A Variant is Larkspur with more modules, so that another example chain need not repeat its wiring.
type Variant struct {
	Stores   []string
	Accounts map[string][]string // that the modules own, and what each may do
	// Add is called once Larkspur's own keepers and handlers are in place, and may replace the handlers.
	// The options name no home if the application will never have any state.
	Add func(*App, servertypes.AppOptions) (Additions, error)
	// StockAnte says that Add leaves the ante handler alone, so that ordinary transactions may take shortcuts.
	StockAnte bool
	// WithoutTxRules has it as a new adopter would be.
	WithoutTxRules bool

	drawn   sync.Once
	drawing *App
}

// Additions are what a variant has built for one application.
type Additions struct {
	Modules []appModule  // they come last, at genesis and at the end of a block
	Loaded  func() error // if set, is called once the latest state is loaded
}

// Plain is Larkspur with nothing added.
var Plain = &Variant{StockAnte: true, Add: func(*App, servertypes.AppOptions) (Additions, error) { return Additions{}, nil }}

// blueprint is an application with no state, for those who only need to know
// what its modules are. With it, the modules are listed in one place alone.
func (v *Variant) blueprint() *App {
	v.drawn.Do(func() {
		var err error
		if v.drawing, err = v.wire(log.NewNopLogger(), dbm.NewMemDB(), plainOptions{}); err != nil {
			panic(err) // a mistake in the wiring, whatever the input
		}
	})
	return v.drawing
}

func (v *Variant) storeNames() []string { return slices.Concat(storeNames, v.Stores) }

func (v *Variant) moduleAccounts() map[string][]string {
	all := maps.Clone(moduleAccounts)
	maps.Copy(all, v.Accounts)
	return all
}
