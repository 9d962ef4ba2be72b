package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strconv"

	cmttypes "github.com/cometbft/cometbft/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/scenario"
)

// describe also returns the app.toml that the daemon gives a new home.
func (b program) describe(ctx context.Context) (d rehearsable.Description, config map[string]any, _ error) {
	home, err := b.newHome()
	if err != nil {
		return d, nil, err
	}
	if err := home.ask(ctx, rehearsable.Describe, &d); err != nil {
		return d, nil, err
	}
	switch {
	case d.Protocol != rehearsable.Protocol:
		return d, nil, fmt.Errorf("%s was built with another version of changeover than this laboratory: build both from one", b.name())
	case d.Prefixes.Account == "" || d.Prefixes.Validator == "":
		return d, nil, fmt.Errorf("the addresses of %s are not bech32, and a rehearsal can write no others", b.name())
	}
	text, err := os.ReadFile(home.file("config/app.toml"))
	if err := errors.Join(err, toml.Unmarshal(text, &config)); err != nil {
		return d, nil, fmt.Errorf("the app.toml that %s writes: %w", b.name(), err)
	}
	// Nodes share a machine, so each listens only where the rehearsal says.
	for section, on := range map[string]bool{"grpc": true, "api": false, "grpc-web": false} {
		if settings, found := config[section].(map[string]any); found {
			settings["enable"] = on
		}
	}
	delete(config, "changeover")
	return d, config, nil
}

// defaultGenesis is what the daemon's init writes, since many put their own denominations and
// parameters there. The modules' own defaults stand in for what that lacks, or for all if there is no init.
func (b program) defaultGenesis(ctx context.Context, d rehearsable.Description) (appState []byte, _ cmttypes.ConsensusParams, _ error) {
	sections, params := maps.Clone(d.Genesis), *cmttypes.DefaultConsensusParams()
	home, err := b.newHome()
	if err != nil {
		return nil, params, err
	}
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	if home.command(ctx, "init", "rehearsal", "--chain-id", freshChainID).Run() == nil {
		file, err := genutiltypes.AppGenesisFromFile(home.file("config/genesis.json"))
		if err == nil {
			err = json.Unmarshal(file.AppState, &sections)
		}
		if err != nil {
			return nil, params, fmt.Errorf("the genesis file that %s init writes: %w", b.name(), err)
		}
		if file.Consensus != nil && file.Consensus.Params != nil {
			params = *file.Consensus.Params
		}
	}
	maps.DeleteFunc(sections, func(_ string, section json.RawMessage) bool { return string(section) == "null" })
	appState, err = json.Marshal(sections)
	return appState, params, err
}

// readDefaults finds the chain's bond denomination, and the first account number that its default genesis leaves free.
func readDefaults(appState []byte) (bondDenom string, firstFree uint64, _ error) {
	var state struct {
		Auth    struct{ Accounts []json.RawMessage }
		Staking struct {
			Params struct {
				BondDenom string `json:"bond_denom"`
			}
		}
	}
	if err := json.Unmarshal(appState, &state); err != nil || state.Staking.Params.BondDenom == "" {
		return "", 0, errors.Join(errors.New("the daemon's default genesis has no staking.params.bond_denom"), err)
	}
	// The SDK gives accounts that share a number the lowest that are free.
	firstFree = uint64(len(state.Auth.Accounts))
	for _, account := range state.Auth.Accounts {
		if match := accountNumber.FindSubmatch(account); match != nil {
			number, _ := strconv.ParseUint(string(match[1]), 10, 64)
			firstFree = max(firstFree, number+1)
		}
	}
	return state.Staking.Params.BondDenom, firstFree, nil
}

// accountNumber is found at whatever depth a kind of account has it.
var accountNumber = regexp.MustCompile(`"account_number":\s*"(\d+)"`)

// encode has the daemon turn the scenario's templates into what a transaction carries.
func (b program) encode(ctx context.Context, templates []scenario.Message, prefix, denom string) (encoded []scenario.EncodedMessage, _ error) {
	if len(templates) == 0 {
		return nil, nil
	}
	var question []json.RawMessage
	for i, template := range templates {
		text := []byte(load.WithStandIns(template.JSON, prefix, denom))
		if err := json.Unmarshal(text, new(any)); err != nil {
			return nil, fmt.Errorf("load.messages[%d].json: %w", i+1, err)
		}
		question = append(question, text)
	}
	home, err := b.newHome()
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(question)
	if err := errors.Join(err, home.write(rehearsable.QuestionFile, text)); err != nil {
		return nil, err
	}
	var answer []rehearsable.Message
	if err := home.ask(ctx, rehearsable.Encode, &answer); err != nil {
		return nil, fmt.Errorf("load.messages: %w", err)
	}
	for i, message := range answer {
		encoded = append(encoded, scenario.EncodedMessage{Message: message, Share: templates[i].Share})
	}
	return encoded, nil
}
