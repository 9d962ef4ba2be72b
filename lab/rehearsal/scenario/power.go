package scenario

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// topPower is the largest validator's power under "equal" and "zipf". It
	// leaves room to move a hundredth of a small validator's stake.
	topPower = 100_000
	// maxTotalPower is CometBFT's limit.
	maxTotalPower = math.MaxInt64 / 8
)

// readPowers reads the keys "validators" and "power" into one power for each
// validator, largest first. A list needs no count beside it.
func readPowers(t *table, defaultCount int) []int64 {
	count := get(t, "validators", defaultCount, intBetween(1, maxCount))
	return get(t, "power", zipfPowers(count, 0.5), func(raw any) ([]int64, error) {
		if s, ok := raw.(string); ok {
			return namedPowers(s, count)
		}
		powers, err := listedPowers(raw)
		if err == nil && t.has("validators") && len(powers) != count {
			err = fmt.Errorf("lists %d powers for %d validators", len(powers), count)
		}
		return powers, err
	})
}

func namedPowers(s string, count int) ([]int64, error) {
	if s == "equal" {
		return zipfPowers(count, 0), nil
	}
	digits, found := strings.CutPrefix(s, "zipf:")
	exponent, ok := parseNumber(digits, 100)
	if !found || !ok {
		return nil, fmt.Errorf(`want "equal", "zipf:S" or a list of integers, got %q`, s)
	}
	return zipfPowers(count, exponent), nil
}

func zipfPowers(count int, exponent float64) []int64 {
	powers := make([]int64, count)
	for i := range powers {
		powers[i] = max(1, int64(math.Round(topPower/math.Pow(float64(i+1), exponent))))
	}
	return powers
}

func listedPowers(raw any) ([]int64, error) {
	powers, err := listOf(asInt64)(raw)
	if err != nil || len(powers) == 0 {
		return nil, fmt.Errorf(`want "equal", "zipf:S" or a list of integers, got %v`, raw)
	}
	var total int64
	for _, power := range powers {
		if power < 1 {
			return nil, fmt.Errorf("a power must be at least 1, got %d", power)
		}
		if power > maxTotalPower-total {
			return nil, fmt.Errorf("the powers add up to more than %d, the most that consensus allows", int64(maxTotalPower))
		}
		total += power
	}
	slices.Sort(powers)
	slices.Reverse(powers)
	return powers, nil
}
