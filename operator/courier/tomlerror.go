package courier

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

var (
	wrongType = regexp.MustCompile(`cannot (?:decode|store) TOML (\w+) .* of type \*?(\S+)`)
	// unseen are the spaces and marks that come along when a line is copied from a web page.
	unseen  = regexp.MustCompile(`[^\P{Zs} ]|\p{Cf}`)
	written = map[string]string{
		"uint64": "a whole number with no quotes", "bool": "true or false, with no quotes",
		"string": "text in quotes", "[]string": `a list, as in ["one", "two"]`,
	}
)

// explainTOML names the line and the mistake in the file's own terms. It quotes no value, since that might be a key.
func explainTOML(text []byte, err error) error {
	var unknown *toml.StrictMissingError
	if errors.As(err, &unknown) && len(unknown.Errors) > 0 {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	var malformed *toml.DecodeError
	if !errors.As(err, &malformed) {
		return err
	}
	number, _ := malformed.Position()
	var line string
	if lines := strings.Split(string(text), "\n"); number <= len(lines) {
		line = lines[max(number, 1)-1]
	}
	if mismatch := wrongType.FindStringSubmatch(err.Error()); mismatch != nil && written[mismatch[2]] != "" {
		key, _, _ := strings.Cut(line, "=")
		if !strings.Contains(line, "=") { // an item of a list, on a line of its own
			key = ""
		}
		return fmt.Errorf("line %d: %s must be %s", number, cmp.Or(strings.TrimSpace(key), "the value"), written[mismatch[2]])
	}
	if at := unseen.FindStringIndex(line); at != nil {
		return fmt.Errorf("line %d: column %d has a no-break space or another invisible character (%U): type a plain space in its place",
			number, len([]rune(line[:at[0]]))+1, []rune(line[at[0]:])[0])
	}
	return fmt.Errorf("line %d: %w", number, err)
}
