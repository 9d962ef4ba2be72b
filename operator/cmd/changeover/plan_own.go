package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/textfile"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/propose"
	"example.org/changeover/x/changeover/types"
)

type toModule struct {
	unpaid
	terms types.ModuleTerms
}

func (m *toModule) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&m.terms.Module, "module", "", "the `NAME` of another module of the chain's, which its application has made a source")
}

func (m *toModule) check(f *planFlags) error {
	if m.terms.Module == "" {
		return errors.New("no module is named: give --module NAME")
	}
	return m.unpaid.check(f)
}

func (m *toModule) draft(_ context.Context, _ gather.Network, f *planFlags) error {
	f.Terms, f.To = &m.terms, "the validators of its module "+m.terms.Module
	return nil
}

// toForeign is a source that the chain has written itself.
type toForeign struct {
	unpaid
	file string
}

func (s *toForeign) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.file, "terms", "", "a `FILE` with the terms of a source that the chain has written itself, in JSON")
}

func (s *toForeign) check(f *planFlags) (err error) {
	if f.Foreign, err = textfile.Read(s.file); err != nil {
		return fmt.Errorf("%w: give --terms FILE", err)
	}
	typeURL, err := propose.ForeignTerms(f.Foreign)
	if err != nil {
		return fmt.Errorf("%s: %w: write the terms as the chain's daemon would print them", s.file, err)
	}
	f.To = "the validators of its own source, " + typeURL
	return s.unpaid.check(f)
}

func (*toForeign) draft(context.Context, gather.Network, *planFlags) error { return nil }
