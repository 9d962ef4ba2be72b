package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	day         = 24 * time.Hour
	maxDuration = 10 * 365 * day // so that sums of durations cannot overflow
	maxCount    = 100_000        // of any one kind of process
)

// Range is a span of durations. Min equals Max for a single one.
type Range struct{ Min, Max time.Duration }

// Fraction is a ratio of integers, such as a light client's trust level.
type Fraction struct{ Numerator, Denominator uint64 }

func (f Fraction) String() string { return fmt.Sprintf("%d/%d", f.Numerator, f.Denominator) }

func as[T any](what string) func(any) (T, error) {
	return func(raw any) (T, error) {
		value, ok := raw.(T)
		if !ok {
			return value, fmt.Errorf("want %s, got %#v", what, raw)
		}
		return value, nil
	}
}

var (
	asString   = as[string]("a string in quotes")
	asInt64    = as[int64]("an integer")
	asBool     = as[bool]("true or false")
	asTable    = as[map[string]any]("a table")
	asList     = as[[]any]("a list")
	asCount    = intBetween(0, maxCount)
	asDuration = text(parseDuration)
	asBytes    = text(parseBytes)
)

// text lifts a parser of strings to one of TOML values.
func text[T any](parse func(string) (T, error)) func(any) (T, error) {
	return func(raw any) (value T, err error) {
		s, err := asString(raw)
		if err != nil {
			return value, err
		}
		return parse(s)
	}
}

func listOf[T any](convert func(any) (T, error)) func(any) ([]T, error) {
	return func(raw any) ([]T, error) {
		items, err := asList(raw)
		if err != nil {
			return nil, err
		}
		values := make([]T, len(items))
		for i, item := range items {
			if values[i], err = convert(item); err != nil {
				return nil, err
			}
		}
		return values, nil
	}
}

func oneOf[S ~string](choices ...S) func(any) (S, error) {
	return text(func(s string) (S, error) { return choose(s, choices...) })
}

func choose[S ~string](s string, choices ...S) (S, error) {
	if !slices.Contains(choices, S(s)) {
		return "", fmt.Errorf("unknown value %q: %s", s, suggest(s, choices))
	}
	return S(s), nil
}

func intBetween(least, most int64) func(any) (int, error) {
	return func(raw any) (int, error) {
		n, err := asInt64(raw)
		if err == nil && (n < least || n > most) {
			err = fmt.Errorf("want %d to %d, got %d", least, most, n)
		}
		return int(n), err
	}
}

func numberUpTo(most float64) func(any) (float64, error) {
	return func(raw any) (float64, error) {
		if n, ok := raw.(int64); ok {
			raw = float64(n)
		}
		x, err := as[float64]("a number")(raw)
		if err == nil && (math.IsNaN(x) || x < 0 || x > most) {
			err = fmt.Errorf("want 0 to %g, got %g", most, x)
		}
		return x, err
	}
}

func positiveDuration(raw any) (time.Duration, error) {
	d, err := asDuration(raw)
	if err == nil && d == 0 {
		err = fmt.Errorf("want more than %q", raw)
	}
	return d, err
}

// parseDuration reads Go's durations, with days allowed in front: "14d", "1d12h".
func parseDuration(s string) (time.Duration, error) {
	bad := fmt.Errorf(`want a duration such as "200ms", "30s", "2m" or "14d", got %q`, s)
	var total time.Duration
	if before, after, found := strings.Cut(s, "d"); found {
		days, ok := parseNumber(before, float64(maxDuration/day))
		if !ok {
			return 0, bad
		}
		total, s = time.Duration(days*float64(day)), "0s"+after
	}
	rest, err := time.ParseDuration(s)
	if err != nil || rest < 0 || rest > maxDuration {
		return 0, bad
	}
	return total + rest, nil
}

func parseRange(s string) (Range, error) {
	from, to, found := strings.Cut(s, "..")
	if !found {
		to = from
	}
	least, err := parseDuration(from)
	if err != nil {
		return Range{}, err
	}
	most, err := parseDuration(to)
	if err != nil {
		return Range{}, err
	}
	if least == 0 || least > most {
		return Range{}, fmt.Errorf("want a range that rises from above zero, got %q", s)
	}
	return Range{least, most}, nil
}

func parseBytes(s string) (int64, error) {
	n, err := humanize.ParseBytes(s)
	if err != nil || n > 1<<50 {
		return 0, fmt.Errorf(`want a size such as "20MB" or "30GB", got %q`, s)
	}
	return int64(n), nil
}

func parseTrustLevel(s string) (Fraction, error) {
	if level, ok := parseFraction(s); ok && 3*level.Numerator >= level.Denominator {
		return level, nil
	}
	return Fraction{}, fmt.Errorf(`want a fraction from "1/3" to "1/1", got %q`, s)
}

// parseFraction reads one from 0 to 1.
func parseFraction(s string) (Fraction, bool) {
	above, below, _ := strings.Cut(s, "/")
	numerator, errAbove := strconv.ParseUint(above, 10, 16)
	denominator, errBelow := strconv.ParseUint(below, 10, 16)
	return Fraction{numerator, denominator}, errAbove == nil && errBelow == nil && denominator > 0 && numerator <= denominator
}

func parsePercent(s string) (float64, error) {
	digits, found := strings.CutSuffix(s, "%")
	percent, ok := parseNumber(digits, 100)
	if !found || !ok {
		return 0, fmt.Errorf(`want "0%%" to "100%%", got %q`, s)
	}
	return percent, nil
}

// parseNumber reads a number from 0 to most.
func parseNumber(s string, most float64) (float64, bool) {
	x, err := strconv.ParseFloat(s, 64)
	return x, err == nil && x >= 0 && x <= most
}
