package admit

import (
	"errors"
	"net/url"
	"strings"
)

const unixScheme = "unix"

// errAddress does not quote the address, which may hold a credential.
var errAddress = errors.New("the address is neither a host:port, nor a URL that begins with http://, https://, tcp:// or unix://")

// errFragment is for the one part of a URL that no server is sent.
var errFragment = errors.New("the address has a #, which would end it: if that is part of a key or password, write it as %23")

// errAt is for a password with a slash, whose start would be taken for a port, and its user for the host.
var errAt = errors.New("the address has an @ after a / or a ?: in a user or password write those as %2F and %3F, and elsewhere write @ as %40")

// parse reads a server's address. The scheme tcp is CometBFT's word for http.
func parse(address string) (*url.URL, error) {
	if address = strings.TrimSpace(address); !strings.Contains(address, "://") {
		address = "http://" + address
	}
	if _, lost, _ := strings.Cut(address, "#"); lost != "" {
		return nil, errFragment
	}
	if scheme, rest, _ := strings.Cut(address, "://"); scheme != unixScheme && strings.ContainsAny(rest[:strings.LastIndex(rest, "@")+1], "/?") {
		return nil, errAt
	}
	server, err := url.Parse(address)
	if err != nil {
		return nil, errAddress
	}
	switch server.Scheme {
	case unixScheme:
		return server, nil
	case "tcp", "ws":
		server.Scheme = "http"
	case "wss":
		server.Scheme = "https"
	}
	if server.Scheme != "http" && server.Scheme != "https" || server.Host == "" {
		return nil, errAddress
	}
	return server, nil
}

// Name is all of an address that may be shown: its scheme, port and host, without any long subdomain. Hosted servers take a key in any of the rest.
func Name(address string) string {
	server, err := parse(address)
	switch {
	case err != nil:
		return "a malformed address"
	case server.Scheme == unixScheme:
		return server.String()
	case !strings.Contains(address, "://"):
		return shownHost(server.Host)
	}
	scheme, _, _ := strings.Cut(strings.TrimSpace(address), "://")
	return scheme + "://" + shownHost(server.Host)
}

// Hostname is for reaching a server's machine, and not for showing. It is empty if the address has none.
func Hostname(address string) string {
	server, err := parse(address)
	if err != nil {
		return ""
	}
	return server.Hostname()
}

// URL is an address with its credentials, for a caller that passes requests on as they are.
func URL(address string) (*url.URL, error) {
	server, err := parse(address)
	if err == nil && server.Scheme == unixScheme {
		return nil, errors.New("the address is of a unix socket: give one on TCP")
	}
	return server, err
}
