// Package viewcheck makes the queries of two stock tools, ping.pub and tenderduty, and joins their answers as they do.
// [Check] holds what they would show against the blocks. It shares no code with the view that it is pointed at.
package viewcheck

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cosmos/cosmos-sdk/types/bech32"

	"example.org/changeover/internal/wait"
)

// A Row is what ping.pub shows of one validator.
type Row struct {
	Name, Operator string
	// Address is that of its consensus key, in hex.
	Address string
	Shares  string
	Jailed  bool
	// Counted is false if no signing info has its address, which ping.pub shows in red.
	Counted         bool
	Missed, Commits int64
}

// Page is ping.pub's pages of validators and of uptime.
type Page struct {
	Active, Inactive []Row
	Window           int64
}

// PingPub asks at a REST address, of a height or else of the latest.
type PingPub struct {
	REST   string
	Height int64
}

// Load has the limits of ping.pub's own requests, and like it reads no second page.
func (p PingPub) Load(ctx context.Context) (page Page, err error) {
	var (
		infos struct {
			Info []struct {
				Address string
				Missed  int64 `json:"missed_blocks_counter,string"`
				Commits int64 `json:"index_offset,string"`
			}
		}
		slashing struct {
			Params struct {
				Window int64 `json:"signed_blocks_window,string"`
			}
		}
	)
	active, activeErr := p.validators(ctx, "BONDED", 500)
	unbonding, unbondingErr := p.validators(ctx, "UNBONDING", 300)
	unbonded, unbondedErr := p.validators(ctx, "UNBONDED", 300)
	err = errors.Join(activeErr, unbondingErr, unbondedErr,
		p.Get(ctx, "/cosmos/slashing/v1beta1/signing_infos?pagination.limit=300", &infos), p.Get(ctx, "/cosmos/slashing/v1beta1/params", &slashing))
	for _, info := range infos.Info {
		for i, row := range active {
			if row.Address == hexOf(info.Address) {
				active[i].Counted, active[i].Missed, active[i].Commits = true, info.Missed, info.Commits
			}
		}
	}
	return Page{active, append(unbonding, unbonded...), slashing.Params.Window}, err
}

func (p PingPub) validators(ctx context.Context, status string, limit int) (rows []Row, _ error) {
	var answer struct {
		Validators []struct {
			Operator    string               `json:"operator_address"`
			Key         struct{ Key []byte } `json:"consensus_pubkey"`
			Shares      string               `json:"delegator_shares"`
			Description struct{ Moniker string }
			Jailed      bool
		}
	}
	err := p.Get(ctx, fmt.Sprintf("/cosmos/staking/v1beta1/validators?pagination.limit=%d&status=BOND_STATUS_%s", limit, status), &answer)
	for _, v := range answer.Validators {
		hash := sha256.Sum256(v.Key.Key)
		rows = append(rows, Row{Name: v.Description.Moniker, Operator: v.Operator, Address: fmt.Sprintf("%X", hash[:20]), Shares: v.Shares, Jailed: v.Jailed})
	}
	return rows, err
}

// Commission is what a validator's page shows under that word, by token.
func (p PingPub) Commission(ctx context.Context, operator string) (map[string]string, error) {
	var answer struct {
		Commission struct {
			Commission []struct{ Denom, Amount string }
		}
	}
	err := errors.Join(
		p.Get(ctx, "/cosmos/staking/v1beta1/validators/"+operator, &struct{}{}),
		p.Get(ctx, "/cosmos/distribution/v1beta1/validators/"+operator+"/outstanding_rewards", &struct{}{}),
		p.Get(ctx, "/cosmos/distribution/v1beta1/validators/"+operator+"/commission", &answer))
	amounts := map[string]string{}
	for _, coin := range answer.Commission.Commission {
		amounts[coin.Denom], _, _ = strings.Cut(coin.Amount, ".")
	}
	return amounts, err
}

// Get asks again while the node is unavailable, as one of ours is while it is behind.
func (p PingPub) Get(ctx context.Context, path string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.REST+path, nil)
	if err != nil {
		return err
	}
	if p.Height > 0 {
		request.Header.Set("X-Cosmos-Block-Height", fmt.Sprint(p.Height))
	}
	for {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		if response.StatusCode == http.StatusOK {
			return json.Unmarshal(text, answer)
		}
		if response.StatusCode != http.StatusServiceUnavailable || !wait.Sleep(ctx, 200*time.Millisecond) {
			return fmt.Errorf("%s at height %d: %s: %s", path, p.Height, response.Status, text)
		}
	}
}

// Find gives an empty row if none has the name.
func Find(rows []Row, name string) Row {
	for _, row := range rows {
		if row.Name == name {
			return row
		}
	}
	return Row{}
}

// nameOf is empty if no row has the address, or that row has only an address for a name.
func nameOf(rows []Row, address string) string {
	for _, row := range rows {
		if row.Address == address && hexOf(row.Name) != address {
			return row.Name
		}
	}
	return ""
}

func hexOf(address string) string {
	_, raw, _ := bech32.DecodeAndConvert(address)
	return fmt.Sprintf("%X", raw)
}
