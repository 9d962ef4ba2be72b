// Package roster reads the listings that validators have published, with the voting power that a
// chain's team gives to each.
package roster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/textfile"
	"example.org/changeover/internal/topology"
	"example.org/changeover/x/changeover/types"
)

// folderPower is that of each listing in a folder. Power is shed in whole units, so a seat needs many to give up a part.
const folderPower = 1000

// A Roster is validators whose listings are true, for one chain, and distinct.
type Roster []Member

// A Member is a line of a roster, and the listing that it names.
type Member struct {
	Power int64
	From  string // where the listing is published, with no credential
	*listing.Listing

	location string
	inFolder bool
	// line is its place in the roster, and advice says how that line may have been misread. They serve only if the listing cannot be opened.
	line   int
	advice string
}

// Read takes a folder of listings, which get equal power, or a file or URL with a line for each
// validator: its power, and its listing's file or URL. It reports every listing that is amiss.
func Read(ctx context.Context, location, chain string) (Roster, error) {
	r, err := readLines(ctx, location)
	if err != nil {
		return nil, err
	}
	if len(r) == 0 {
		return nil, fmt.Errorf("%s names no listing", nameOf(location))
	}
	return r.load(ctx, chain)
}

// Of reads listings from files or URLs. They have no power yet.
func Of(ctx context.Context, locations []string, chain string) (r Roster, _ error) {
	for _, location := range locations {
		r = append(r, Member{From: shown(location), location: location})
	}
	return r.load(ctx, chain)
}

func (r Roster) load(ctx context.Context, chain string) (Roster, error) {
	failures := make([]error, len(r))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range r {
		group.Go(func() error {
			if err := r[i].fetch(ctx, chain); err != nil {
				failures[i] = fmt.Errorf("%s: %s", overview.Plain(r[i].From), overview.Plain(err.Error()))
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	for i := range r {
		r[i].line, r[i].advice = 0, ""
	}
	if err := r.checkDistinct(); err != nil {
		return nil, err
	}
	return r, nil
}

// nameOf is what may be shown of a roster's own location, in whose path there may be a key.
func nameOf(location string) string {
	if isURL(location) {
		return admit.Name(location)
	}
	return location
}

var anyURL = regexp.MustCompile(`\w+://\S+`)

func readLines(ctx context.Context, location string) (r Roster, _ error) {
	if files, isFolder := listingsIn(location); isFolder {
		for _, file := range files {
			r = append(r, Member{Power: folderPower, From: file, location: file, inFolder: true})
		}
		return r, nil
	}
	text, err := readAll(ctx, location)
	if err != nil && isURL(location) {
		return nil, fmt.Errorf("%s: %w", nameOf(location), err)
	} else if err != nil {
		return nil, err
	}
	for at, line := range textfile.Lines(string(text)) {
		number := strings.Fields(line)[0]
		name := unquoted(strings.TrimSpace(line[len(number):]))
		power, err := strconv.ParseInt(number, 10, 64)
		if errors.Is(err, strconv.ErrRange) && power > 0 {
			return nil, fmt.Errorf("%s, line %d: the power %s is too great: only the ratios matter, so divide them all", nameOf(location), at, number)
		} else if name == "" || err != nil || power <= 0 {
			return nil, fmt.Errorf("%s, line %d: %q is not a positive power followed by a file or URL: write a whole number, a space, and the listing, as in `10 alder.json`", nameOf(location), at, anyURL.ReplaceAllStringFunc(line, shown))
		}
		from, err := resolve(location, name)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", nameOf(location), at, err)
		}
		member := Member{Power: power, From: shown(from), location: from, line: at, advice: adviceOn(name)}
		if isURL(location) && !isURL(name) { // it inherits the roster's path
			file, _, _ := strings.Cut(name, "?")
			member.From = nameOf(location) + "/…/" + file
		}
		r = append(r, member)
	}
	return r, nil
}

var quoted = regexp.MustCompile(`^["'“‘](.+)["'”’]$`)

func unquoted(name string) string { return quoted.ReplaceAllString(name, "$1") }

// adviceOn is for a name with a space, which is allowed, and is more often a mistake.
func adviceOn(name string) string {
	switch words := strings.Fields(name); {
	case len(words) < 2:
		return ""
	case strings.Trim(words[0], "0123456789") == "":
		return ": write the power with no spaces, as in `1500 alder.json`"
	default:
		return ": a line has only a power and a listing, so put a # before anything else, such as a name"
	}
}

func (m *Member) fetch(ctx context.Context, chain string) error {
	file, err := open(ctx, m.location)
	if err != nil && m.line > 0 {
		return fmt.Errorf("%w, on line %d of the roster%s", err, m.line, m.advice)
	} else if err != nil {
		return err
	}
	defer file.Close()
	m.Listing, err = listing.Read(file, chain)
	return err
}

// Seen is what a reader notices of a name: neither case, nor the width of a space, nor characters that have no shape of their own.
func Seen(name string) string {
	return overview.Plain(strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return unicode.ToLower(r)
	}, name))
}

// checkDistinct refuses a key that is there twice, which would halt CometBFT, and a name, which would mislead voters.
func (r Roster) checkDistinct() (twice error) {
	first := map[string]string{}
	for _, m := range r {
		for _, own := range [][2]string{{"key", m.Key.String()}, {"name", Seen(m.Name)}} {
			what, value := own[0], own[0]+own[1]
			if other, taken := first[value]; taken {
				twice = errors.Join(twice, fmt.Errorf("%s: it has the same %s as %s", overview.Plain(m.From), what, overview.Plain(other)))
				break
			}
			first[value] = m.From
		}
	}
	return twice
}

// Validators is the roster as a plan spells it.
func (r Roster) Validators() (validators []types.ListedValidator) {
	for _, m := range r {
		validators = append(validators, types.ListedValidator{Name: m.Name, PubKey: m.Key, Power: m.Power, Payee: m.Payee})
	}
	return validators
}

// IsFolder is true of a roster that says of its powers only that they are equal.
func (r Roster) IsFolder() bool { return len(r) > 0 && r[0].inFolder }

// Peers are the addresses that the validators have given.
func (r Roster) Peers() (peers []string) {
	for _, m := range r {
		if m.Peer != "" {
			peers = append(peers, m.Peer)
		}
	}
	return peers
}

// PeersFor are the addresses that one validator should list. Each of those lists it too, if it goes by the same roster.
func (r Roster) PeersFor(name string) (peers []string, _ error) {
	self := slices.IndexFunc(r, func(m Member) bool { return Seen(m.Name) == Seen(name) })
	if self < 0 {
		return nil, fmt.Errorf("no listing has the name %q", name)
	}
	reachable := slices.DeleteFunc(slices.Clone(r), func(m Member) bool { return m.Peer == "" })
	if r[self].Peer == "" { // nobody can list it, so it takes no place in the others' topology
		reachable = append(reachable, r[self])
	}
	validators := make([]topology.Validator, len(reachable))
	for i, m := range reachable {
		validators[i] = topology.Validator{Name: m.Name + m.Key.String(), Power: m.Power}
	}
	for _, peer := range topology.Peers(validators)[slices.Index(reachable, r[self])] {
		peers = append(peers, reachable[peer].Peer)
	}
	return peers, nil
}

// Print shows where each listing came from, which is all that says whose it is.
func (r Roster) Print(out io.Writer) {
	if len(r) == 0 {
		return
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "Name\tPower\tPayee\tContact\tPublished at")
	for _, m := range r {
		power := strconv.FormatInt(m.Power, 10)
		if m.inFolder {
			power = "equal"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", m.Name, power, m.Payee, m.Contact, overview.Plain(m.From))
	}
	fmt.Fprintln(w)
	_ = w.Flush() // as for any other line on a terminal
}
