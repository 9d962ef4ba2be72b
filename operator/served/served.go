// Package served runs a daemon's application in a scratch home, with no node around it, by the command of package rehearsable.
package served

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/internal/wait"
)

const logFile = "serve.log"

// Inherited is as much of this process's environment as any program may need in order to run. A daemon takes
// settings from the rest, and on a validator's machine those may name its real home or its real peers.
func Inherited() (env []string) {
	for _, name := range []string{"PATH", "LD_LIBRARY_PATH", "DYLD_LIBRARY_PATH"} {
		if value, set := os.LookupEnv(name); set {
			env = append(env, name+"="+value)
		}
	}
	return env
}

// Command keeps a daemon from its default home, which may be a real node's: many write there whatever --home says. Both paths are absolute.
func Command(ctx context.Context, daemon, home string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, daemon, append(args, "--home", home)...)
	cmd.Dir, cmd.Env, cmd.WaitDelay = home, append(Inherited(), "HOME="+home, "TMPDIR="+home), time.Second
	return cmd
}

// An App is a daemon's application, in a process of its own.
type App struct {
	*client
	home     string
	lifeline io.Closer // the process ends when this is closed, however we end
	ended    chan struct{}
	kill     context.CancelFunc
}

// Start runs the application on whatever state the home has. That must have a [rehearsable.ScratchFile]. env is added to its environment.
func Start(ctx context.Context, daemon, home, chainID string, env ...string) (*App, error) {
	log, err := os.Create(filepath.Join(home, logFile))
	if err != nil {
		return nil, err
	}
	defer log.Close()

	a := &App{home: home, ended: make(chan struct{})}
	ctx, a.kill = context.WithCancel(ctx)
	cmd := Command(ctx, daemon, home, rehearsable.Command, rehearsable.Serve, "--chain-id", chainID, "--log_no_color", "--log_level=error")
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, env...), log, log
	if a.lifeline, err = cmd.StdinPipe(); err == nil {
		err = cmd.Start()
	}
	if err != nil {
		a.kill()
		return nil, err
	}
	go func() { _ = cmd.Wait(); a.kill(); close(a.ended) }()
	if err := a.connect(ctx); err != nil {
		a.Close()
		return nil, a.Explain(err)
	}
	return a, nil
}

// connect waits for as long as the application takes to open its state.
func (a *App) connect(alive context.Context) error {
	// A socket's path must be short, and the home's may not be.
	short, err := os.MkdirTemp("", "abci")
	if err != nil {
		return err
	}
	defer os.RemoveAll(short)
	link := filepath.Join(short, "socket")
	if err := os.Symlink(filepath.Join(a.home, rehearsable.SocketFile), link); err != nil {
		return err
	}
	for wait.Sleep(alive, 10*time.Millisecond) {
		if conn, err := new(net.Dialer).DialContext(alive, "unix", link); err == nil {
			a.client = newClient(conn)
			return nil
		}
	}
	return errors.New("it stopped")
}

// Close ends the process.
func (a *App) Close() {
	if a.client != nil {
		_ = a.conn.Close()
	}
	a.kill()
	<-a.ended
}

// Explain adds what the application logged.
func (a *App) Explain(err error) error {
	output, _ := os.ReadFile(filepath.Join(a.home, logFile))
	if reason := Gist(output); reason != "" {
		return fmt.Errorf("%w\n%s", err, reason)
	}
	return err
}

// Ask makes a gRPC query of the last committed state.
func (a *App) Ask(ctx context.Context, path string, request, response proto.Message) error {
	data, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	value, err := a.AskBytes(ctx, path, data)
	if err != nil {
		return err
	}
	return proto.Unmarshal(value, response)
}

// AskBytes makes any query.
func (a *App) AskBytes(ctx context.Context, path string, data []byte) ([]byte, error) {
	answer, err := a.Query(ctx, &abci.RequestQuery{Path: path, Data: data})
	if err == nil && !answer.IsOK() {
		err = errors.New(answer.Log)
	}
	return answer.GetValue(), err
}

// Gist leaves out a command's usage and a panic's stack, which would bury the reason.
func Gist(output []byte) string {
	const most = 8
	text, _, _ := strings.Cut(string(output), "\ngoroutine ")
	var lines []string
	for line := range strings.Lines(text) {
		isUsage := strings.HasPrefix(line, " ") || strings.HasPrefix(line, "\t") || strings.HasSuffix(line, "Flags:\n") || line == "Usage:\n"
		if line = strings.TrimSpace(line); line != "" && !isUsage {
			lines = append(lines, fmt.Sprintf("    %.400s", line))
		}
	}
	return strings.Join(lines[max(0, len(lines)-most):], "\n")
}
