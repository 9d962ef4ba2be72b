package admit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"

	"example.org/changeover/internal/pace"
)

// longestCall holds even if the caller has set no deadline.
const longestCall = time.Minute

var network = &http.Transport{
	Proxy:                  http.ProxyFromEnvironment,
	MaxIdleConnsPerHost:    256, // a relayer has so many calls under way to a distant server, and a new connection takes a round trip
	MaxResponseHeaderBytes: 64 << 10,
	IdleConnTimeout:        5 * time.Second, // CometBFT hangs up after ten
}

// Dial returns a client of the server at a URL or a host:port, whose every answer has passed [Answer]. It does no I/O.
// Its calls are paced, if the server limits them.
func Dial(address string) (*rpchttp.HTTP, error) {
	address, client, err := httpClient(address)
	if err != nil {
		return nil, err
	}
	return rpchttp.NewWithClient(address, "/websocket", client)
}

// TimeHeader is where a node of ours tells the time by its validators' clocks. Any other server has only its Date, in whole seconds.
const TimeHeader = "Validators-Time"

// DialDated is [Dial] for a caller that is also to hear the time at which the server says that it gave each answer.
func DialDated(address string, hear func(asked, answered, told time.Time)) (*rpchttp.HTTP, error) {
	address, client, err := httpClient(address)
	if err != nil {
		return nil, err
	}
	client.Transport = dated{client.Transport, hear}
	return rpchttp.NewWithClient(address, "/websocket", client)
}

type dated struct {
	inner http.RoundTripper
	hear  func(asked, answered, told time.Time)
}

func (d dated) RoundTrip(request *http.Request) (*http.Response, error) {
	asked := time.Now()
	response, err := d.inner.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if told, err := time.Parse(time.RFC3339Nano, response.Header.Get(TimeHeader)); err == nil {
		d.hear(asked, time.Now(), told)
	} else if told, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		d.hear(asked, time.Now(), told)
	}
	return response, nil
}

// DialPlain is [Dial] for a caller that names methods and decodes answers itself.
func DialPlain(address string) (*jsonrpc.Client, error) {
	address, client, err := httpClient(address)
	if err != nil {
		return nil, err
	}
	return jsonrpc.NewWithHTTPClient(address, client)
}

// httpClient returns a name for CometBFT's client, which quotes it in errors, and a client that goes to the whole address.
func httpClient(address string) (name string, _ *http.Client, err error) {
	server, err := parse(address)
	if err != nil {
		return "", nil, err
	}
	name, inner := server.Scheme+"://"+shownHost(server.Host), &http.Client{Transport: network}
	if server.Scheme == unixScheme {
		name = server.String()
		if inner, err = jsonrpc.DefaultHTTPClient(name); err != nil {
			return "", nil, err
		}
		inner.Transport.(*http.Transport).IdleConnTimeout = network.IdleConnTimeout
	}
	if transport, isLocal := local.Load(server.String()); isLocal {
		inner.Transport = transport.(*http.Transport)
	}
	inner.Timeout = longestCall
	return name, &http.Client{Transport: door{inner, server, censorOf(server)}}, nil
}

// door lets in only well-formed answers. Redirections are followed within it, so that the last answer is held to the call's method.
type door struct {
	inner  *http.Client
	server *url.URL
	censor censor
}

func (d door) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.ask(request)
	if err != nil {
		return nil, censoredError{d.censor.Replace(err.Error()), err}
	}
	return response, nil
}

func (d door) ask(request *http.Request) (*http.Response, error) {
	method, err := methodOf(request)
	if err != nil {
		return nil, err
	}
	response, err := pace.Do(request.Context(), d.server.String(), func() (*http.Response, error) { return d.send(request) })
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, int64(maxBytes(method))+1))
	if err == nil {
		err = Answer(method, text)
	}
	if err != nil {
		return nil, fmt.Errorf("the answer to %s (%s): %w", method, response.Status, err)
	}
	if text, err = d.censor.answer(text); err != nil {
		return nil, err
	}
	admitted := *response
	admitted.Status = d.censor.Replace(response.Status)
	admitted.Body = io.NopCloser(bytes.NewReader(text))
	return &admitted, nil
}

// send leaves the request fit to be sent again.
func (d door) send(request *http.Request) (response *http.Response, err error) {
	request = request.Clone(request.Context())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if d.server.Scheme != unixScheme {
		request.URL = d.server
	}
	response, err = d.inner.Do(request) //nolint:gosec // the operator has named the server
	return response, errors.Unwrap(err) // a url.Error, which quotes the whole address
}

func methodOf(request *http.Request) (string, error) {
	if request.GetBody == nil {
		return "", errors.New("the request names no method")
	}
	body, err := request.GetBody()
	if err != nil {
		return "", err
	}
	defer body.Close()
	var call struct{ Method string }
	err = json.NewDecoder(body).Decode(&call)
	return call.Method, err
}
