package admit

import (
	"regexp"
	"strings"
)

// Addresses is a flag that may be repeated, or list several servers with commas or white space.
// It takes any text, since Cobra would quote what it refused.
type Addresses []string

var hostAndPort = regexp.MustCompile(`^([\w.-]+|\[[[:xdigit:]:.]+\]):\d+(/[^@]*)?$`)

// Set adds to the list.
func (l *Addresses) Set(text string) error {
	for word := range strings.FieldsSeq(text) {
		last := ""
		for item := range strings.SplitSeq(word, ",") {
			switch {
			case item == "":
			case continues(last, item):
				last += "," + item
				(*l)[len(*l)-1] = last
			default:
				last, *l = item, append(*l, item)
			}
		}
	}
	return nil
}

// continues reports whether the comma between the two is part of a key or a password.
func continues(address, item string) bool {
	_, rest, _ := strings.Cut(address, "://")
	if rest == "" || strings.Contains(item, "://") || hostAndPort.MatchString(item) {
		return false
	}
	return strings.ContainsAny(strings.TrimSuffix(rest, "/"), "/?") || strings.Contains(item, "@")
}

func (l *Addresses) String() string { return strings.Join(Names(*l), ",") }

// Type is for the help.
func (*Addresses) Type() string { return "strings" }
