package audit

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// A specimen is the record of a real rehearsal, of a scenario in testdata, in memory and open to doctoring.
type specimen struct {
	*testing.T
	manifest *record.Manifest
	entries  []record.Entry
	genesis  []byte
	truth    *history.Run // what the record showed before any doctoring
	misplay  func(height int64, results *abci.ResponseFinalizeBlock)
}

var (
	original      = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/record.zip") })
	originalRoute = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/route.zip") })
	troubled      = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/troubled.zip") })
	broken        = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/broken.zip") })
	refusing      = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/refusing.zip") })
	withContracts = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/contracts.zip") })
	withV2        = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/v2.zip") })
	rescued       = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/rescued.zip") })
	forked        = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/fork.zip") })
	timed         = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/timed.zip") })
	following     = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/following.zip") })
	varied        = sync.OnceValues(func() (*specimen, error) { return readSpecimen("testdata/varied.zip") })

	specimens = []func() (*specimen, error){original, originalRoute, troubled, broken, refusing, withV2, withContracts, rescued, forked, timed, following, varied}
)

func readSpecimen(path string) (*specimen, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	s := &specimen{}
	manifest, _ := fs.ReadFile(archive, "manifest.json")
	if err := json.Unmarshal(manifest, &s.manifest); err != nil {
		return nil, err
	}
	if s.genesis, err = fs.ReadFile(archive, "genesis/"+s.manifest.Chain.ID+".json"); err != nil {
		return nil, err
	}
	for _, file := range archive.File {
		if strings.HasSuffix(file.Name, ".rec") {
			if err := s.read(file); err != nil {
				return nil, err
			}
		}
	}
	s.truth, err = s.build()
	return s, err
}

func (s *specimen) read(file *zip.File) error {
	content, err := file.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	for reader := record.NewReader(content); ; {
		entry, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s.entries = append(s.entries, entry)
	}
}

// newSpecimen returns a copy. What its entries point to is shared, so replace that and never change it.
func newSpecimen(t *testing.T) *specimen { return copyOf(t, original) }

func copyOf(t *testing.T, read func() (*specimen, error)) *specimen {
	shared, err := read()
	require.NoError(t, err)
	manifest := *shared.manifest
	manifest.Route, manifest.Nodes, manifest.Relayers = slices.Clone(manifest.Route), slices.Clone(manifest.Nodes), slices.Clone(manifest.Relayers)
	return &specimen{T: t, manifest: &manifest, entries: slices.Clone(shared.entries), genesis: shared.genesis, truth: shared.truth}
}

func (s *specimen) build() (*history.Run, error) {
	return history.Build(s.manifest, func(yield func(record.Entry, error) bool) {
		for _, entry := range s.entries {
			if !yield(entry, nil) {
				return
			}
		}
	})
}

func (s *specimen) audit() *Verdict {
	run, err := s.build()
	require.NoError(s, err)
	return Audit(run, &Replay{Genesis: s.genesis, NewApp: func(string) (abci.Application, error) {
		return &playback{specimen: s, run: run}, nil
	}})
}

// playback answers as the recorded chain did, unless told to misplay. A specimen outlives the version
// of the application that made it, so the real one is replayed by every rehearsal, and not here.
type playback struct {
	abci.BaseApplication
	*specimen
	run *history.Run
}

func (p *playback) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockAppHash: p.truth.Main.Blocks[0].AppHash}, nil
}

func (p *playback) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	_, results := p.block(p.run.Main, request.Height)
	if results.AppHash = p.run.Main.RootAfter(request.Height); p.misplay != nil {
		p.misplay(request.Height, results)
	}
	return results, nil
}

func (p *playback) Query(_ context.Context, request *abci.RequestQuery) (*abci.ResponseQuery, error) {
	for _, answer := range p.truth.Main.Answers {
		if answer.Response.Height == request.Height && answer.Path == request.Path && slices.Equal(answer.Data, request.Data) {
			return &answer.Response, nil
		}
	}
	return nil, errors.New("nobody asked that")
}
