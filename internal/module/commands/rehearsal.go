package commands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	storetypes "cosmossdk.io/store/types"
	abciserver "github.com/cometbft/cometbft/abci/server"
	abcitypes "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client/flags"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/internal/module/wired"
)

// OwnNode is what a daemon that has our node adds to a rehearsal.
type OwnNode interface {
	Describe(servertypes.Application, *rehearsable.Description)
	// CheckFiles looks for those that the state names.
	CheckFiles(app servertypes.Application, height int64) error
}

// Rehearsal returns the command by which the laboratory learns of a daemon. own is nil if that runs on the SDK's own start.
func Rehearsal(newApp servertypes.AppCreator, addFlags func(*cobra.Command), own OwnNode) *cobra.Command {
	root := &cobra.Command{Use: rehearsable.Command, Short: "Used by changeover rehearse --daemon", Hidden: true}
	verb := func(name string, run func(scratch) error) {
		cmd := &cobra.Command{Use: name, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
			s := scratch{server.GetServerContextFromCmd(cmd), newApp, own}
			if _, err := os.Stat(s.path(rehearsable.ScratchFile)); err != nil {
				return fmt.Errorf("%s is not a rehearsal's scratch folder: run changeover rehearse --daemon, which makes one", s.path())
			}
			return run(s)
		}}
		// An application reads the defaults of start's flags among its options.
		cmd.Flags().AddFlagSet(server.StartCmdWithOptions(newApp, "", server.StartCmdOptions{AddFlags: addFlags}).Flags())
		if cmd.Flags().Lookup(flags.FlagChainID) == nil {
			cmd.Flags().String(flags.FlagChainID, "", "the chain's id")
		}
		root.AddCommand(cmd)
	}
	verb(rehearsable.Describe, scratch.describe)
	verb(rehearsable.Encode, scratch.encode)
	verb(rehearsable.Serve, scratch.serve)
	return root
}

// scratch is a home that the laboratory has made for one use.
type scratch struct {
	*server.Context
	newApp servertypes.AppCreator
	own    OwnNode
}

func (s scratch) path(name ...string) string {
	return filepath.Join(s.Config.RootDir, filepath.Join(name...))
}

func (s scratch) answer(value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(s.path(rehearsable.AnswerFile), text, 0o600)
}

// wiredApp is what an application has from baseapp.
type wiredApp interface {
	servertypes.Application
	AnteHandler() sdk.AnteHandler
	MsgServiceRouter() *baseapp.MsgServiceRouter
}

func (s scratch) emptyApp() (wiredApp, *wired.Parts, error) {
	if app, ok := family.Create(s.newApp, s.Logger, dbm.NewMemDB(), s.Viper).(wiredApp); ok {
		if parts, found := wired.Of(app); found {
			return app, &parts, nil
		}
	}
	return nil, nil, errors.New("the application lacks x/changeover: call wiring.Install where it is built")
}

func (s scratch) describe() error {
	app, parts, err := s.emptyApp()
	if err != nil {
		return err
	}
	defer app.Close()
	d := rehearsable.Description{StockStart: s.own == nil}
	config, registry := sdk.GetConfig(), parts.Codec.InterfaceRegistry()
	d.Protocol, d.HDPath, d.PowerReduction = rehearsable.Protocol, config.GetFullBIP44Path(), sdk.DefaultPowerReduction.String()
	d.Prefixes = rehearsable.Prefixes{
		Account:   prefixOf(registry.SigningContext().AddressCodec().BytesToString),
		Validator: prefixOf(registry.SigningContext().ValidatorAddressCodec().BytesToString),
		Consensus: config.GetBech32ConsensusAddrPrefix(),
	}
	if s.own != nil {
		s.own.Describe(app, &d)
	}
	d.Modules, d.Stores = parts.Modules.GetVersionMap(), committedStores(app.CommitMultiStore())
	d.Messages = slices.DeleteFunc(registry.ListImplementations(sdk.MsgInterfaceProtoName), func(url string) bool {
		return app.MsgServiceRouter().HandlerByTypeURL(url) == nil
	})
	d.Genesis = module.NewBasicManagerFromManager(parts.Modules, parts.Basics).DefaultGenesis(parts.Codec)
	return s.answer(d)
}

func prefixOf(spell func([]byte) (string, error)) string {
	address, _ := spell(make([]byte, 20))
	prefix, _, _ := bech32.DecodeAndConvert(address) // empty if it is not bech32, which the laboratory refuses
	return prefix
}

func committedStores(stores storetypes.CommitMultiStore) (names []string) {
	mounted, _ := stores.(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	})
	if mounted == nil {
		return nil
	}
	for name, key := range mounted.StoreKeysByName() {
		if _, committed := key.(*storetypes.KVStoreKey); committed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (s scratch) encode() error {
	var question []json.RawMessage
	text, err := os.ReadFile(s.path(rehearsable.QuestionFile))
	if err := errors.Join(err, json.Unmarshal(text, &question)); err != nil {
		return err
	}
	app, parts, err := s.emptyApp()
	if err != nil {
		return err
	}
	defer app.Close()
	var answer []rehearsable.Message
	for i, text := range question {
		var msg sdk.Msg
		if err := parts.Codec.UnmarshalInterfaceJSON(text, &msg); err != nil {
			return fmt.Errorf("message %d: %w", i+1, err)
		}
		packed, err := codectypes.NewAnyWithValue(msg)
		if err != nil {
			return fmt.Errorf("message %d: %w", i+1, err)
		}
		answer = append(answer, rehearsable.Message{TypeURL: packed.TypeUrl, Value: packed.Value})
	}
	return s.answer(answer)
}

func (s scratch) serve() error {
	db, err := dbm.NewDB("application", server.GetAppDBBackend(s.Viper), s.path("data"))
	if err != nil {
		return err
	}
	app := family.Create(s.newApp, s.Logger, db, s.Viper)
	defer app.Close()
	if height := app.CommitMultiStore().LastCommitID().Version; height > 0 && s.own != nil {
		if err := s.own.CheckFiles(app, height); err != nil {
			return fmt.Errorf("the data lacks files that its state names, which must be in a folder of the home: %w", err)
		}
	}
	// The path is relative to the home, since that of a socket must be short.
	if err := os.Chdir(s.path()); err != nil {
		return err
	}
	abci := abciserver.NewSocketServer("unix://"+rehearsable.SocketFile, ownParams{server.NewCometABCIWrapper(app)})
	if err := abci.Start(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return errors.Join(err, abci.Stop())
}

// ownParams starts a chain on the consensus parameters that this daemon's CometBFT would send. The laboratory's may know fewer.
type ownParams struct{ abcitypes.Application }

func (a ownParams) InitChain(ctx context.Context, req *abcitypes.RequestInitChain) (*abcitypes.ResponseInitChain, error) {
	if req.ConsensusParams != nil {
		params := cmttypes.ConsensusParams{}.Update(req.ConsensusParams)
		req.ConsensusParams = new(params.ToProto())
	}
	return a.Application.InitChain(ctx, req)
}
