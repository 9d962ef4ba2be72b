package view

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"example.org/changeover/internal/admit"
)

var transport = &http.Transport{
	Proxy:               http.ProxyFromEnvironment,
	MaxIdleConnsPerHost: 64,
	IdleConnTimeout:     5 * time.Second, // CometBFT hangs up after ten
	DisableCompression:  true,            // that is between the client and the node
}

// upstream is an HTTP server of the node's. Its address may hold a credential, so errors have only its name.
type upstream struct {
	name string
	url  *url.URL
}

func newUpstream(address string) (*upstream, error) {
	parsed, err := admit.URL(address)
	return &upstream{admit.Name(address), parsed}, err
}

// pass hands a request on, and the answer back. The function, if there is one, may change that answer.
func (u *upstream) pass(w http.ResponseWriter, r *http.Request, change func(*http.Response) error) {
	r.Body, _ = r.GetBody()
	proxy := httputil.ReverseProxy{
		Transport: transport, ModifyResponse: change,
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.RawQuery = p.In.URL.RawQuery // as it came, even if Go would not parse it
			p.Out.Header.Del("Upgrade")            // or the client would have a tunnel past the screen
			p.Out.Header.Del("Connection")
			p.SetURL(u.url)
			p.SetXForwarded()
			u.logIn(p.Out)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			http.Error(w, u.down().Error(), http.StatusBadGateway)
		},
	}
	proxy.ServeHTTP(w, r)
}

func (u *upstream) down() error { return fmt.Errorf("the node at %s does not answer", u.name) }

func (u *upstream) logIn(r *http.Request) {
	if user := u.url.User; user != nil {
		password, _ := user.Password()
		r.SetBasicAuth(user.Username(), password)
	}
}

func (u *upstream) get(ctx context.Context, path string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, u.url.JoinPath(path).String(), nil)
	if err != nil {
		return errors.Unwrap(err) // a url.Error, which quotes the whole address
	}
	u.logIn(request)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return u.down()
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(answer) != nil {
		return fmt.Errorf("%s has no %s", u.name, path)
	}
	return nil
}
