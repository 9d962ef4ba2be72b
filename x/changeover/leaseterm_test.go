package changeover_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAPostdatedClaimDoesNotShortenALeasesTerm(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(2)
	require.Zero(t, c.block(c.free(c.claim("old1", 'a', c.height)))[0].Code)
	open := c.height + types.LeaseTerm
	c.blocks(types.LeaseTerm - 2)
	require.NotZero(t, c.block(c.free(c.claim("old1", 'b', open)))[0].Code, "the lease moved early")
}
