package changeover_test

import (
	"fmt"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// BenchmarkOwnAffairs has a list whose every member has a new name, a new payee and the longest details.
func BenchmarkOwnAffairs(b *testing.B) {
	for _, size := range []int{200, 2000} {
		c, set := newChain(b, oldSet), longList(size)
		c.do(plan(b, paidList(set), types.Rules{}))
		c.switchTo(set)
		measure := func(name string, work func()) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					work()
				}
			})
		}
		block := func() func() { next := c.ordinaryBlock(); return func() { next() } }
		measure("a block before any edit", block())
		words := strings.Repeat("x", 70)
		for name := range set {
			c.do(consented(c, name, name, &types.MsgEditValidator{
				Sender: account(name).String(), Name: "The " + name, Payee: account("cold " + name).String(),
				Details: &types.Details{Identity: words, Website: words + words, SecurityContact: words + words, Details: strings.Repeat(words, 4)},
			}))
		}
		c.blocks(2)
		measure("a block", block())
		measure("Signers", func() { c.signers() })
		measure("Status", func() { c.status() })
		measure("Profiles", func() {
			c.query("/changeover.v1.Query/Profiles", &types.QueryProfilesRequest{}, &types.QueryProfilesResponse{})
		})
		sender := account("cold listed1").String()
		for name, msg := range map[string]sdk.Msg{
			"MsgEditValidator": consented(c, "listed1", "listed1", &types.MsgEditValidator{Sender: sender, Name: "Alder"}),
			"MsgResign":        consented(c, "listed1", "listed1", &types.MsgResign{Sender: sender}),
			"ListChanges":      c.dropping("listed1"),
		} {
			measure(name, func() {
				ctx, _ := c.state().CacheContext()
				must(c.app.MsgServiceRouter().Handler(msg)(ctx, msg))
			})
		}
	}
}
