package admit

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"net/url"
	"regexp"
	"slices"
	"strings"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

const (
	// shortestKey spares parts such as "rpc" and "v2", which are also words of errors that callers must recognise.
	shortestKey      = 8
	shortestPassword = 4
	hidden           = "*"
)

// isWordOrNumber tells what may be part of an error that callers must recognise, as "sequence" and "1234" are.
var isWordOrNumber = regexp.MustCompile(`^([a-z]{0,15}|[0-9]{0,7})$`).MatchString

// shownHost keeps the last two labels, and those that are too short to be a key.
func shownHost(host string) string {
	labels := strings.Split(host, ".")
	for i := range len(labels) - 2 {
		if len(labels[i]) >= shortestKey && !strings.Contains(labels[i], ":") { // a colon there is an IPv6 address's
			labels[i] = hidden
		}
	}
	return strings.Join(labels, ".")
}

// A censor takes what [Name] leaves out of an address out of errors too. A server may quote any part, and a resolver quotes the host.
type censor struct{ *strings.Replacer }

func censorOf(server *url.URL) censor {
	if server.Scheme == unixScheme {
		return censor{strings.NewReplacer()}
	}
	query, _ := url.QueryUnescape(server.RawQuery)
	wholes := []string{server.Path, server.EscapedPath(), server.RawQuery, query}
	password, _ := server.User.Password()
	if server.User != nil {
		login := server.User.Username() + ":" + password
		wholes = append(wholes, login, password, base64.StdEncoding.EncodeToString([]byte(login)))
	}
	secrets := slices.Clone(wholes)
	for _, whole := range wholes {
		secrets = append(secrets, strings.FieldsFunc(whole, func(r rune) bool { return strings.ContainsRune("/&=:", r) })...)
	}
	shown := strings.Split(shownHost(server.Hostname()), ".")
	for i, label := range strings.Split(server.Hostname(), ".") {
		if label != shown[i] && !isWordOrNumber(label) {
			secrets = append(secrets, label)
		}
	}
	slices.SortFunc(secrets, func(a, b string) int { return len(b) - len(a) })
	pairs := []string{server.Hostname(), shownHost(server.Hostname())}
	for _, secret := range secrets {
		if len(secret) >= shortestKey || secret == password && len(secret) >= shortestPassword && !isWordOrNumber(secret) {
			pairs = append(pairs, secret, hidden)
		}
	}
	return censor{strings.NewReplacer(pairs...)}
}

// answer changes only an answer that is an error.
func (c censor) answer(text []byte) ([]byte, error) {
	var response rpctypes.RPCResponse
	if refuses := bytes.Contains(text, []byte(`"error"`)) && json.Unmarshal(text, &response) == nil && response.Error != nil; !refuses {
		return text, nil
	}
	response.Error.Message, response.Error.Data = c.Replace(response.Error.Message), c.Replace(response.Error.Data)
	return json.Marshal(response)
}

type censoredError struct {
	text  string
	cause error
}

func (e censoredError) Error() string { return e.text }
func (e censoredError) Unwrap() error { return e.cause }

// Timeout is asked by the url.Error around it, which does not unwrap.
func (e censoredError) Timeout() bool { return (&url.Error{Err: e.cause}).Timeout() }
