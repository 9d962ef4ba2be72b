// Package releases builds the programs of released versions, for tests of upgrades and of the data that those wrote.
package releases

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// A Release is the commit of a released version. The first two call themselves 0.1.0, the third 0.2.0, the fourth 0.3.0, and the fifth 0.4.0.
type Release string

// The releases, oldest first.
const (
	First  Release = "cd809662dc88607f2d19a0bf11b24f5cd32bc06e"
	Second Release = "f0600936dccc2cf10840f7d0109eccad08b9549b"
	Third  Release = "d4857e1eb3675bebcf2207b36c0e400eaff47fb6"
	Fourth Release = "7b375c02bd027f4ea577fe5ffbbb3f1ff8647a5d"
	Fifth  Release = "cf1b450572405ce958723b2b5a38b3583ebfa821"
)

// All lists the releases, oldest first.
var All = []Release{First, Second, Third, Fourth, Fifth}

// String returns the short hash, which suits a subtest's name.
func (r Release) String() string { return string(r[:7]) }

// Daemon returns the path of the release's larkspurd.
func (r Release) Daemon(t testing.TB) string {
	t.Helper()
	return r.Program(t, "lab/cmd/larkspurd")
}

// Program returns the path of a program of the release, given the folder of its main package, such as
// operator/cmd/changeover. It is built from the repository's history the first time, and kept in the user's cache.
func (r Release) Program(t testing.TB, folder string) string {
	t.Helper()
	cache, err := os.UserCacheDir()
	if err != nil {
		t.Fatal(err)
	}
	built := filepath.Join(cache, "changeover", "releases", string(r)+"-"+runtime.Version(), folder, path.Base(folder))
	if err := once(built, func(partial string) error { return r.build(folder, partial) }); err != nil {
		t.Fatalf("building %s of release %s: %v", folder, r, err)
	}
	return built
}

// once has write make a file, unless it exists. Processes that want it meanwhile wait, and none sees it half written.
func once(file string, write func(partial string) error) error {
	if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
		return err
	}
	lock, err := os.OpenFile(file+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(file); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	partial := file + ".partial"
	if err := os.RemoveAll(partial); err != nil {
		return err
	}
	if err := write(partial); err != nil {
		return err
	}
	return os.Rename(partial, file)
}

func (r Release) build(folder, output string) error {
	// The source's path is the same every time, so that Go's own cache knows it.
	source := filepath.Join(filepath.Dir(output), "source")
	if err := errors.Join(os.RemoveAll(source), os.MkdirAll(source, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(source)
	top, err := run("", "git", "rev-parse", "--show-toplevel")
	if err != nil {
		return err
	}
	archive := filepath.Join(source, "release.tar")
	if _, err := run(top, "git", "archive", "--output", archive, string(r)); err != nil {
		return fmt.Errorf("%w; in a shallow clone, run git fetch --unshallow", err)
	}
	if _, err := run(source, "tar", "-xf", archive); err != nil {
		return err
	}
	_, err = run(filepath.Join(source, folder), "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", output)
	return err
}

func run(dir, program string, args ...string) (string, error) {
	command := exec.Command(program, args...)
	command.Dir = dir
	command.Env = append(command.Environ(), "GOWORK=off", "GOFLAGS=")
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w: %s", program, args[0], err, strings.TrimSpace(string(output)))
	}
	return strings.TrimSpace(string(output)), nil
}
