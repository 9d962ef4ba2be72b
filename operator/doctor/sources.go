package doctor

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

// A sourceKind is what the doctor knows of one kind of source of validators.
type sourceKind interface {
	// collect reads what its rules need, for a subject that names it.
	collect(ctx context.Context, f *Facts, network gather.Network) error
	rules() []rule
	// size is how many validators that subject would seat, or zero if there is no telling.
	size(f *Facts) int
	// remedy is for its alarm.
	remedy() string
}

var sourceKinds = map[string]sourceKind{
	overview.Staking: stakingKind{}, overview.List: listKind{}, overview.Provider: providerKind{}, overview.Follow: followKind{},
}

func kindNamed(name string) sourceKind {
	if kind, known := sourceKinds[name]; known {
		return kind
	}
	return ownKind{}
}

func sourceRules() (all []rule) {
	for _, name := range slices.Sorted(maps.Keys(sourceKinds)) {
		all = append(all, sourceKinds[name].rules()...)
	}
	return all
}

// ownKind is any source for which no provider's stake stands, such as one that a chain has written itself.
type ownKind struct{}

func (ownKind) rules() []rule   { return nil }
func (ownKind) size(*Facts) int { return 0 }
func (ownKind) remedy() string {
	return "Fix what the alarm names. If that cannot be done, move on with `changeover propose plan --list ROSTER`."
}

func (ownKind) collect(ctx context.Context, f *Facts, network gather.Network) error {
	if err := f.readOwn(ctx, network); err != nil {
		return fmt.Errorf("cannot read the stake and accounts of %s (%s): try again, or name another node", f.Chain, gather.Brief(err))
	}
	return nil
}

type stakingKind struct{ ownKind }

func (stakingKind) rules() []rule     { return stakingRules }
func (stakingKind) size(f *Facts) int { return len(f.Own.Stakers.Validators) }
func (stakingKind) remedy() string {
	return "Have validators bond stake, or leave jail. If none will, move on with `changeover propose plan --list ROSTER`."
}

type listKind struct{ ownKind }

func (listKind) rules() []rule { return listRules }
func (listKind) remedy() string {
	return "Name other validators with `changeover propose plan --list ROSTER`, or move on with `changeover propose plan --to staking`."
}

func (listKind) size(f *Facts) int {
	if !f.toList() {
		return 0
	}
	return len(f.listed().Validators)
}

type providerKind struct{}

func (providerKind) rules() []rule { return providerRules }
func (providerKind) remedy() string {
	return "See that a courier is running. If the provider is gone for good, move on with `changeover propose plan --to staking`."
}

func (providerKind) size(f *Facts) int {
	if f.Provider == nil {
		return 0
	}
	return len(f.Provider.Consumer.OptedIn.Validators)
}

func (providerKind) collect(ctx context.Context, f *Facts, network gather.Network) (err error) {
	if !f.namesProvider() || network.Provider == nil {
		return nil
	}
	if f.Provider, err = readProvider(ctx, network, f.Subject.Provider); err != nil {
		return fmt.Errorf("cannot read the provider, %s (%s): try again, or name another node of it", network.Provider.ID(), gather.Brief(err))
	}
	return nil
}
