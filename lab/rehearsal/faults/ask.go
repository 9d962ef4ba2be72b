package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"example.org/changeover/lab/rehearsal/layout"
)

// direct has no proxy, whatever the environment says.
var direct = &http.Client{Transport: &http.Transport{}, Timeout: 2 * time.Second}

// ask makes an RPC call of a node or gateway.
func ask(ctx context.Context, p *layout.Process, call string, result any) error {
	const maxAnswerBytes = 4 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.RPC+"/"+call, nil)
	if err != nil {
		return err
	}
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return err
	}
	answer := struct {
		Error  json.RawMessage
		Result any
	}{Result: result}
	if err := json.Unmarshal(body, &answer); err != nil || answer.Error == nil {
		return err
	}
	return fmt.Errorf("%s of %s: %s", call, p.Name, answer.Error)
}
