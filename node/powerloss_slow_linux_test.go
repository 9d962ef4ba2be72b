//go:build slow

package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
)

var (
	powerSeeds     = flag.Uint64("seeds", 50, "how many seeds to lose power with")
	firstPowerSeed = flag.Uint64("first-seed", rand.Uint64N(1e9), "the first of those seeds; a fresh one by default")
)

func TestAChainOutlivesLossesOfPowerWithFreshSeeds(t *testing.T) {
	for i := range *powerSeeds {
		seed := *firstPowerSeed + i
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { losePowerFourTimes(t, seed) })
	}
}

func TestOneFailedCallOnAnyFileCostsAStartingNodeOnlyTime(t *testing.T) { failEachCall(t, true) }
