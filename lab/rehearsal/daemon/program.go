package daemon

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"example.org/changeover/internal/module/rehearsable"
	"example.org/changeover/operator/served"
)

// answerLimit is ample for a command that opens no state.
const answerLimit = 2 * time.Minute

// A program is a team's daemon. It is only ever run in homes that are made for the purpose.
type program struct {
	path, sha256 string
	scratch      string // holds those homes
}

// findProgram makes a scratch folder under dir, which close removes.
func findProgram(path, dir string) (b program, err error) {
	if b.path, err = exec.LookPath(path); err != nil {
		// A bare name may be that of a file here.
		if b.path, _ = exec.LookPath("./" + path); b.path == "" {
			return b, fmt.Errorf("--daemon: %w", err)
		}
	}
	if b.path, err = filepath.Abs(b.path); err != nil {
		return b, err
	}
	file, err := os.Open(b.path)
	if err != nil {
		return b, fmt.Errorf("--daemon: %w", err)
	}
	defer file.Close()
	sum := sha256.New()
	if _, err := io.Copy(sum, file); err != nil {
		return b, err
	}
	b.sha256 = fmt.Sprintf("%x", sum.Sum(nil))
	if dir, err = filepath.Abs(dir); err == nil {
		b.scratch, err = os.MkdirTemp(dir, "scratch")
	}
	return b, err
}

func (b program) close() { _ = os.RemoveAll(b.scratch) }

func (b program) name() string { return filepath.Base(b.path) }

// A scratchHome is good for one use of the daemon.
type scratchHome struct {
	program
	dir string
}

func (b program) newHome() (scratchHome, error) {
	dir, err := os.MkdirTemp(b.scratch, "home")
	if err != nil {
		return scratchHome{}, err
	}
	h := scratchHome{b, dir}
	return h, h.write(rehearsable.ScratchFile, nil)
}

func (h scratchHome) file(name string) string { return filepath.Join(h.dir, name) }

func (h scratchHome) write(name string, content []byte) error {
	return errors.Join(os.MkdirAll(filepath.Dir(h.file(name)), 0o700), os.WriteFile(h.file(name), content, 0o600))
}

func (h scratchHome) command(ctx context.Context, args ...string) *exec.Cmd {
	return served.Command(ctx, h.path, h.dir, args...)
}

// ask has the daemon do one of package rehearsable's verbs, and reads its answer.
func (h scratchHome) ask(ctx context.Context, verb string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	output, err := h.command(ctx, rehearsable.Command, verb, "--chain-id", freshChainID, "--log_no_color", "--log_level=error").CombinedOutput()
	text, absent := os.ReadFile(h.file(rehearsable.AnswerFile))
	switch {
	case err == nil && absent == nil:
		return json.Unmarshal(text, answer)
	case err == nil || bytes.Contains(output, []byte("unknown command")):
		return fmt.Errorf("%s was built without changeover, or with an older version: it has no command %q. "+
			"Call wiring.Install in its application and node.AddCommands in its daemon, as docs/adopting.md says", h.name(), rehearsable.Command)
	default:
		return fmt.Errorf("%s %s %s: %w\n%s", h.name(), rehearsable.Command, verb, err, served.Gist(output))
	}
}
