package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"time"

	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/rehearsable"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/fork"
)

const logFile = "serve.log"

// An app is a daemon's application, in a process of its own, with no node around it.
type app struct {
	abciclient.Client
	home     scratchHome
	lifeline io.Closer // the process ends when this is closed, however we end
	ended    chan struct{}
	kill     context.CancelFunc
}

// serve starts the application on whatever state the home has. It keeps every height, and asks for no fee of its own accord.
func (h scratchHome) serve(ctx context.Context, chainID string, defaults map[string]any) (_ *app, err error) {
	config := map[string]any{}
	maps.Copy(config, defaults)
	maps.Copy(config, map[string]any{"pruning": "nothing", "minimum-gas-prices": "", "iavl-disable-fastnode": true, "state-sync": map[string]any{}})
	maps.Copy(config, fork.Settings(h.dir))
	config["changeover"].(map[string]any)["fast"] = map[string]any{"execution": false} // since nodes are checked against it
	text, err := toml.Marshal(config)
	if err := errors.Join(err, h.write("config/app.toml", text)); err != nil {
		return nil, err
	}
	log, err := os.Create(h.file(logFile))
	if err != nil {
		return nil, err
	}
	defer log.Close()

	a := &app{home: h, ended: make(chan struct{})}
	ctx, a.kill = context.WithCancel(ctx)
	cmd := h.command(ctx, rehearsable.Command, rehearsable.Serve, "--chain-id", chainID, "--log_no_color", "--log_level=error")
	cmd.Stdout, cmd.Stderr = log, log
	if a.lifeline, err = cmd.StdinPipe(); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		a.kill()
		return nil, err
	}
	go func() { _ = cmd.Wait(); a.kill(); close(a.ended) }()
	if err := a.connect(ctx); err != nil {
		a.close()
		return nil, a.explain(err)
	}
	return a, nil
}

// connect waits for as long as the application takes to open its state.
func (a *app) connect(alive context.Context) error {
	// A socket's path must be short, and the run's folder may not be.
	short, err := os.MkdirTemp("", "abci")
	if err != nil {
		return err
	}
	defer os.RemoveAll(short)
	link := filepath.Join(short, "socket")
	if err := os.Symlink(a.home.file(rehearsable.SocketFile), link); err != nil {
		return err
	}
	for wait.Sleep(alive, 20*time.Millisecond) {
		if client := abciclient.NewSocketClient("unix://"+link, true); client.Start() == nil {
			a.Client = client
			return nil
		}
	}
	return errors.New("it stopped")
}

func (a *app) close() {
	if a.Client != nil {
		_ = a.Stop()
	}
	a.kill()
	<-a.ended
}

// explain adds what the application logged.
func (a *app) explain(err error) error {
	output, _ := os.ReadFile(a.home.file(logFile))
	if reason := gist(output); reason != "" {
		return fmt.Errorf("%w\n%s", err, reason)
	}
	return err
}

func (a *app) query(ctx context.Context, path string, request, response proto.Message) error {
	data, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	value, err := a.queryBytes(ctx, path, data)
	if err != nil {
		return err
	}
	return proto.Unmarshal(value, response)
}

func (a *app) queryBytes(ctx context.Context, path string, data []byte) ([]byte, error) {
	answer, err := a.Query(ctx, &abci.RequestQuery{Path: path, Data: data})
	if err == nil && !answer.IsOK() {
		err = errors.New(answer.Log)
	}
	return answer.GetValue(), err
}
