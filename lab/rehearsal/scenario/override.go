package scenario

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// override returns a scenario's text with some keys changed. Each setting is
// key=value, such as chain.block_time=5s or faults[2].who=new:all. Parse judges the result.
func override(text string, settings []string) (string, error) {
	if len(settings) == 0 {
		return text, nil
	}
	values, err := decode(text)
	if err != nil {
		return "", err
	}
	var header strings.Builder
	for _, setting := range settings {
		key, value, found := strings.Cut(setting, "=")
		if !found {
			return "", fmt.Errorf("--set %s: want key=value, such as hub.epoch=600", setting)
		}
		if err := assign(values, strings.TrimSpace(key), literal(strings.TrimSpace(value))); err != nil {
			return "", fmt.Errorf("--set %s: %w", setting, err)
		}
		fmt.Fprintf(&header, "# Changed by --set %q\n", setting)
	}
	body, err := toml.Marshal(values)
	return header.String() + string(body), err
}

// literal reads a number, a boolean, a list or a table as TOML does. Anything else is a
// string, so that 5s needs no quotes, which a shell would take away.
func literal(value string) any {
	if parsed, err := decode("value = " + value); err == nil && len(parsed) == 1 {
		return parsed["value"]
	}
	return value
}

func assign(values map[string]any, key string, value any) error {
	step, rest, deeper := strings.Cut(key, ".")
	if step == "" {
		return errors.New("a part of the key is missing")
	}
	if !deeper {
		values[step] = value
		return nil
	}
	inner, err := descend(values, step)
	if err != nil {
		return err
	}
	return assign(inner, rest, value)
}

// descend finds the table that "chain" or "faults[2]" names, and makes it if it is absent.
// A list is counted from 1, as in Parse's errors, and may grow by one at a time.
func descend(values map[string]any, step string) (map[string]any, error) {
	name, index, indexed := strings.Cut(strings.TrimSuffix(step, "]"), "[")
	list, isList := values[name].([]any)
	switch {
	case !indexed && isList:
		return nil, fmt.Errorf("%[1]s is a list: say which, as in %[1]s[1]", name)
	case !indexed:
		if values[name] == nil {
			values[name] = map[string]any{}
		}
		return asTable(values[name])
	case !isList && values[name] != nil:
		return nil, fmt.Errorf("%s is not a list", name)
	}
	n, err := strconv.Atoi(index)
	if err != nil || n < 1 || n > len(list)+1 {
		return nil, fmt.Errorf("%s has %d, so want an index from 1 to %d", name, len(list), len(list)+1)
	}
	if n > len(list) {
		list = append(list, map[string]any{})
		values[name] = list
	}
	return asTable(list[n-1])
}
