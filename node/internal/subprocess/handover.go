package subprocess

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/viper"
)

// A process that the node starts, beside itself or in its place, is the same node: it has the same program, variables and
// keys, whatever the operator has done with their files meanwhile.

// handoverVariable holds the descriptor of a pipe, with what the node has handed over.
const handoverVariable = "CHANGEOVER_HANDOVER"

var (
	startedAs = ProgramName()
	toHand    sync.Map

	// VariableSpelling turns the name of a setting into that of its variable, as the SDK does.
	VariableSpelling = strings.NewReplacer(".", "_", "-", "_")
)

// ProgramName is the name that the running program's file has now. The SDK reads the variables that begin with it.
func ProgramName() string {
	path, _ := os.Executable() // without which the SDK refuses to start
	return filepath.Base(path)
}

// Variables reads the program's variables as the SDK does, each by the name of its setting or flag.
func Variables() *viper.Viper {
	variables := viper.NewWithOptions(viper.EnvKeyReplacer(VariableSpelling))
	variables.SetEnvPrefix(ProgramName())
	variables.AutomaticEnv()
	return variables
}

// ProgramHash tells the running program from any other. It is empty if its file cannot be read.
func ProgramHash() string {
	path, _ := program()
	code, err := os.ReadFile(path)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(code))
}

// program returns a path of the very program that is running. The next version may have been installed in its place, ahead of an upgrade.
func program() (string, error) {
	const running = "/proc/self/exe"
	path, err := os.Executable()
	self, noProc := os.Stat(running)
	if installed, _ := os.Stat(path); noProc != nil || os.SameFile(self, installed) {
		return path, err // which keeps the name of the process
	}
	return running, nil
}

// environment also has each of the program's variables under its new name, if its file has been renamed.
func environment(descriptor int) []string {
	was, now := VariableSpelling.Replace(startedAs)+"_", VariableSpelling.Replace(ProgramName())+"_"
	var renamed []string
	for _, variable := range os.Environ() {
		for from, to := range map[string]string{was: now, strings.ToUpper(was): strings.ToUpper(now)} {
			if rest, found := strings.CutPrefix(variable, from); found && from != to {
				renamed = append(renamed, to+rest)
			}
		}
	}
	return append(append(renamed, os.Environ()...), fmt.Sprint(handoverVariable, "=", descriptor))
}

// HandOver gives something small to every later process of the node. It touches no disk.
func HandOver(name string, content []byte) { toHand.Store(name, content) }

// HandedOver returns what an earlier process gave under a name, or nil.
func HandedOver(name string) []byte { return received()[name] }

// StartedByNode reports whether the node started this process, and not its operator.
func StartedByNode() bool { return received() != nil }

var received = sync.OnceValue(func() (contents map[string][]byte) {
	descriptor, err := strconv.ParseUint(os.Getenv(handoverVariable), 10, 31)
	if err != nil {
		return nil
	}
	_ = os.Unsetenv(handoverVariable) // it cannot fail for this name
	pipe := os.NewFile(uintptr(descriptor), "handover")
	defer pipe.Close()
	_ = json.NewDecoder(pipe).Decode(&contents) // or else this is a start like any other
	return contents
})

// handover returns a pipe that holds all of it.
func handover() (*os.File, error) {
	contents := map[string][]byte{}
	maps.Copy(contents, received())
	for name, content := range toHand.Range {
		contents[name.(string)] = content.([]byte)
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	return theirs, errors.Join(json.NewEncoder(ours).Encode(contents), ours.Close())
}

// Replace runs the same command line again under the same process id. It returns only on failure.
func Replace() error {
	path, err := program()
	if err != nil {
		return err
	}
	pipe, err := handover()
	if err != nil {
		return err
	}
	defer pipe.Close()
	descriptor, err := syscall.Dup(int(pipe.Fd())) // which, unlike Go's own, stays open in the next program
	if err != nil {
		return err
	}
	runtime.SetCPUProfileRate(0) // a profile's timer would outlast this program, and its signal kill the next
	return syscall.Exec(path, os.Args, environment(descriptor))
}
