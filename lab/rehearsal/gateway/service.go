package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
)

// servicePath streams a [Service], as a line of JSON, whenever that changes.
const servicePath = "/gateway/service"

// Service says which nodes the gateway would use. With it, a client can dial them itself: to pass
// a request on costs twice what it costs to make it.
type Service struct {
	Primary string `json:"primary"` // empty if no node is in service
	// Terms numbers the present stretch of service of each node that is in one. Requests to a node end with it.
	Terms      map[string]int `json:"terms"`
	Fit        []string       `json:"fit"`        // the nodes that are more than a last resort
	Validators []string       `json:"validators"` // of those
	AnyOrder   []string       `json:"any_order"`  // the nodes that say that they take an account's transactions in any order
}

// Another returns what [AvoidHeader] gets, for turns that count up.
func (s Service) Another(avoid string, turn int) string {
	return another(s.Validators, s.Fit, s.Primary, avoid, turn)
}

// another returns each fit node but one in turn, validators only if there are any.
// With nobody else, it returns the primary.
func another[Node comparable](validators, fit []Node, primary, avoid Node, turn int) Node {
	for _, nodes := range [][]Node{validators, fit} {
		if others := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n == avoid }); len(others) > 0 {
			return others[turn%len(others)]
		}
	}
	return primary
}

func (p *pool) streamService(w http.ResponseWriter, r *http.Request) {
	for lines := json.NewEncoder(w); ; {
		p.mu.Lock()
		service, superseded := p.service, p.superseded
		p.mu.Unlock()
		if lines.Encode(service) != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		select {
		case <-superseded:
		case <-r.Context().Done():
			return
		}
	}
}

// FollowService hands hear the service of the gateway at a host:port, and each change of it. It returns once ctx ends or the gateway has gone.
func FollowService(ctx context.Context, address string, hear func(Service)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+servicePath, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; {
		var service Service
		if err := lines.Decode(&service); err != nil {
			return err
		}
		hear(service)
	}
}
