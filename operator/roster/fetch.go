package roster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/textfile"
)

const (
	atOnce         = 16
	maxRosterBytes = 1 << 20
)

var web = &http.Client{Timeout: 30 * time.Second, Transport: authenticated{}}

// authenticated refuses plain HTTP to another machine, after a redirection too. Whoever is on the way could
// put a listing of their own in its place, and its signature would be as good.
type authenticated struct{}

func (authenticated) RoundTrip(request *http.Request) (*http.Response, error) {
	if host := request.URL.Hostname(); request.URL.Scheme != "https" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, errors.New("only https shows who published it")
	}
	return pace.Do(request.Context(), request.URL.Host, func() (*http.Response, error) { return http.DefaultTransport.RoundTrip(request) })
}

func isURL(location string) bool { return strings.Contains(location, "://") }

// shown leaves out a URL's user, password and query. The path stays, since it tells voters who published a listing.
func shown(location string) string {
	if !isURL(location) {
		return location
	}
	whole, err := url.Parse(location)
	if err != nil {
		return "a malformed address"
	}
	return (&url.URL{Scheme: whole.Scheme, Host: whole.Host, Path: whole.Path}).String()
}

// resolve finds a listing from the place of the roster that names it. A roster on the web names nothing on this machine's disk.
func resolve(roster, name string) (string, error) {
	switch {
	case isURL(roster):
		base, err := url.Parse(roster)
		if err == nil {
			base, err = base.Parse(name)
		}
		if err != nil || !isURL(base.String()) {
			return "", errors.New("the listing's address is not a URL")
		}
		return base.String(), nil
	case isURL(name) || filepath.IsAbs(name):
		return name, nil
	default:
		return filepath.Join(filepath.Dir(roster), name), nil
	}
}

func isJSON(name string) bool { return strings.EqualFold(filepath.Ext(name), ".json") }

func listingsIn(folder string) (files []string, isFolder bool) {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if isJSON(entry.Name()) && !strings.HasPrefix(entry.Name(), "._") { // macOS leaves such a file beside each that it copies
			files = append(files, filepath.Join(folder, entry.Name()))
		}
	}
	return files, err == nil
}

func open(ctx context.Context, location string) (io.ReadCloser, error) {
	if !isURL(location) {
		return os.Open(location)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, errors.New("it is not a URL")
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // a url.Error, which quotes the whole address
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("its server answers with status %d", response.StatusCode), response.Body.Close())
	}
	return response.Body, nil
}

func readAll(ctx context.Context, location string) ([]byte, error) {
	file, err := open(ctx, location)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(textfile.Decode(http.MaxBytesReader(nil, file, maxRosterBytes)))
}
