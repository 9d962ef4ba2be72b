package fleet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
)

const profileSeconds = 20

// Conductor names this process itself, which has the wire's proxies, among those to be profiled.
const Conductor = "conductor"

// TakeProfiles keeps one CPU profile after another of the chosen processes, each named by when in the load it began.
// After each it keeps one of the heap.
func (f *Fleet) TakeProfiles(ctx context.Context, profiled []string) error {
	began := time.Now()
	var group errgroup.Group
	for _, node := range append(f.Own(f.Layout.Processes), &layout.Process{Name: Conductor}) {
		if !slices.Contains(profiled, node.Name) {
			continue
		}
		group.Go(func() error {
			for ctx.Err() == nil {
				name := fmt.Sprintf("%s-%04.0fs.pprof", node.Name, time.Since(began).Seconds())
				if profile, err := fetchProfile(ctx, node); err != nil {
					wait.Sleep(ctx, time.Second) // it has not started, or a fault holds it
				} else if err := os.WriteFile(f.Path(site.ProfilesFolder, name), profile, 0o600); err != nil {
					return err
				} else if err := keepHeap(ctx, node, f.Path(site.ProfilesFolder, strings.TrimSuffix(name, "pprof")+"heap")); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func fetchProfile(ctx context.Context, node *layout.Process) ([]byte, error) {
	if node.Name == Conductor {
		var profile bytes.Buffer
		if err := pprof.StartCPUProfile(&profile); err != nil {
			return nil, err
		}
		err := wait.For(ctx, profileSeconds*time.Second)
		pprof.StopCPUProfile()
		return profile.Bytes(), err
	}
	return fetch(ctx, node, fmt.Sprint("profile?seconds=", profileSeconds))
}

// keepHeap fails only if it cannot write.
func keepHeap(ctx context.Context, node *layout.Process, path string) error {
	if node.Name == Conductor {
		return nil
	}
	if heap, err := fetch(ctx, node, "heap"); err == nil {
		return os.WriteFile(path, heap, 0o600)
	}
	return nil
}

func fetch(ctx context.Context, node *layout.Process, query string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.Profiler+"/debug/pprof/"+query, nil)
	if err != nil {
		return nil, err
	}
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("profiling %s: %s", node.Name, response.Status)
	}
	return io.ReadAll(response.Body)
}
