package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func ranked(count int) (validators []Validator) {
	for i := range count {
		validators = append(validators, Validator{fmt.Sprint("v", i), int64(1000 - i)})
	}
	return validators
}

// hops goes around the validators that are down, and gives those that it cannot reach no entry.
func hops(peers [][]int, from int, down func(int) bool) map[int]int {
	found := map[int]int{from: 0}
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, peer := range peers[queue[0]] {
			if _, seen := found[peer]; !seen && !down(peer) {
				found[peer], queue = found[queue[0]]+1, append(queue, peer)
			}
		}
	}
	return found
}

func TestTheLargestAreOneHopApartAndNobodyHasManyPeers(t *testing.T) {
	for _, count := range []int{1, 2, core, core + 1, 24, 80, 180} {
		peers := Peers(ranked(count))
		for from := range count {
			require.LessOrEqual(t, len(peers[from]), 19)
			if from >= core {
				continue
			}
			found := hops(peers, from, func(int) bool { return false })
			require.Len(t, found, count)
			for to, distance := range found {
				switch {
				case to < core:
					require.LessOrEqual(t, distance, 1)
				case to < core+middle:
					require.LessOrEqual(t, distance, 2)
				default:
					require.LessOrEqual(t, distance, 3)
				}
			}
		}
	}
}

func TestTheRestStayNearWithoutAnyThirdOfTheRanks(t *testing.T) {
	for _, count := range []int{core + 1, 24, 80, 180} {
		peers := Peers(ranked(count))
		for first := range count - count/3 {
			found := hops(peers, first+count/3, func(i int) bool { return first <= i && i < first+count/3 })
			require.Len(t, found, count-count/3)
			for _, distance := range found {
				require.LessOrEqual(t, distance, 12)
			}
		}
	}
}

func TestBothEndsListALinkInWhateverOrderTheyReadTheValidators(t *testing.T) {
	validators := ranked(80)
	for i := range validators {
		validators[i].Power /= 10
	}
	reversed := slices.Clone(validators)
	slices.Reverse(reversed)
	theirs, last := Peers(reversed), len(validators)-1
	for validator, peers := range Peers(validators) {
		for _, peer := range peers {
			require.Contains(t, theirs[last-peer], last-validator)
		}
	}
}
