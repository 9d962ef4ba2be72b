package types

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// Validate checks what can be checked without the application.
func (t *ModuleTerms) Validate() error {
	if t.Module == "" {
		return errors.New("it names no module")
	}
	return nil
}

// IncumbentTerms are the terms in power before the first handoff: those of the module that is named, or else of staking.
func IncumbentTerms(module string) Terms {
	if module == "" {
		return &StakingTerms{}
	}
	return &ModuleTerms{Module: module}
}

// KindOf names the kind of source that terms are for. Each module is a kind of its own.
func KindOf(terms Terms) string {
	if named, isModule := terms.(*ModuleTerms); isModule {
		return "x/" + named.Module
	}
	return sdk.MsgTypeURL(terms)
}

// SameKind reports whether two plans' terms are for one kind of source.
func SameKind(a, b Terms) bool { return KindOf(a) == KindOf(b) }
