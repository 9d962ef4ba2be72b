package admit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"
)

// longestCall holds even if the caller has set no deadline.
const longestCall = time.Minute

var network = &http.Transport{
	Proxy:                  http.ProxyFromEnvironment,
	MaxIdleConnsPerHost:    32,
	MaxResponseHeaderBytes: 64 << 10,
	IdleConnTimeout:        5 * time.Second, // CometBFT hangs up after ten
}

// Dial returns a client of the server at a URL or a host:port, whose every answer has passed [Answer]. It does no I/O.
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

func httpClient(address string) (url string, _ *http.Client, err error) {
	inner := &http.Client{Transport: network}
	if strings.HasPrefix(address, "unix://") {
		if inner, err = jsonrpc.DefaultHTTPClient(address); err != nil {
			return "", nil, err
		}
		inner.Transport.(*http.Transport).IdleConnTimeout = network.IdleConnTimeout
	} else if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	inner.Timeout = longestCall
	return address, &http.Client{Transport: door{inner}}, nil
}

// door has a whole client behind it, so that an answer which comes by a redirection is still held to the method that was called.
type door struct{ inner *http.Client }

func (d door) RoundTrip(request *http.Request) (*http.Response, error) {
	method, err := methodOf(request)
	if err != nil {
		return nil, err
	}
	response, err := d.inner.Do(request) //nolint:gosec // the operator has named the server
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
	admitted := *response
	admitted.Body = io.NopCloser(bytes.NewReader(text))
	return &admitted, nil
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
