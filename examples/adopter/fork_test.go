//go:build slow

package adopter_test

import (
	"go/ast"
	"go/format"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The forks are copies of the SDK and CometBFT, in which every private field that internal/compat names has another name.
func TestAChainOnForksChangesHands(t *testing.T) {
	checkout, err := filepath.Abs("../..")
	require.NoError(t, err)
	c := &chain{t, checkout, t.TempDir(), append(os.Environ(), "CHANGEOVER="+checkout, "GOWORK=off")}
	c.run(`from=$CHANGEOVER/examples/adopter
		cp -R "$from/go.mod" "$from/go.sum" "$from/app" "$from/moduleonly" .
		go mod edit -replace ` + library + `="$CHANGEOVER"`)

	read, renamed := stringsIn(t, filepath.Join(checkout, "internal/compat")), map[string]bool{}
	for _, module := range []string{"github.com/cosmos/cosmos-sdk", "github.com/cometbft/cometbft"} {
		copied := "./forks/" + path.Base(module)
		maps.Copy(renamed, fork(t, c.run("go list -m -f '{{.Dir}}' "+module), filepath.Join(c.dir, copied), read))
		c.run("go mod edit -replace " + module + "=" + copied)
	}
	require.Subset(t, slices.Collect(maps.Keys(renamed)), []string{
		"txDecoder", "postHandler", "checkTxHandler", "prepareProposal", "processProposal", "extendVote", "initChainer",
		"beginBlocker", "endBlocker", "storeLoader", "routes", "serviceData", "serviceDesc", "checkState", "wal", "txNotifier",
	})

	// Without paths, what was compiled serves the next run's folders too.
	require.Contains(t, c.run("go test -trimpath -vet=off -count=1 -v ./moduleonly"), "--- PASS: TestChangeover")
}

// stringsIn has the string literals of a folder's code, among which are the names of the fields that it reads.
func stringsIn(t *testing.T, folder string) map[string]bool {
	found := map[string]bool{"storeLoader": true} // which 0.3.0 read too
	require.NoError(t, filepath.WalkDir(folder, func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !isCode(name) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if literal, ok := node.(*ast.BasicLit); ok && literal.Kind == token.STRING {
				found[strings.Trim(literal.Value, `"`)] = true
			}
		}
		return nil
	}))
	return found
}

func isCode(name string) bool { return path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") }

// fork copies a module without its tests and documents, and returns the fields that it has renamed.
func fork(t *testing.T, from, to string, names map[string]bool) map[string]bool {
	renamed := map[string]bool{}
	require.NoError(t, fs.WalkDir(os.DirFS(from), ".", func(folder string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !entry.IsDir():
			return err
		case folder == "docs" || folder == "spec" || entry.Name() == "testdata" && folder != "testutil/testdata":
			return fs.SkipDir
		}
		maps.Copy(renamed, forkPackage(t, filepath.Join(from, folder), filepath.Join(to, folder), names))
		return nil
	}))
	return renamed
}

func forkPackage(t *testing.T, from, to string, names map[string]bool) map[string]bool {
	require.NoError(t, os.MkdirAll(to, 0o700))
	entries, err := os.ReadDir(from)
	require.NoError(t, err)
	positions, files, fields := token.NewFileSet(), map[string]*ast.File{}, map[string]bool{}
	for _, entry := range entries {
		if entry.IsDir() || strings.HasSuffix(entry.Name(), "_test.go") {
			continue
		}
		text, err := os.ReadFile(filepath.Join(from, entry.Name()))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(to, entry.Name()), text, 0o600))
		if isCode(entry.Name()) {
			files[entry.Name()], err = parser.ParseFile(positions, entry.Name(), text, parser.ParseComments)
			require.NoError(t, err)
			maps.Copy(fields, privateFields(files[entry.Name()], names))
		}
	}
	if len(fields) == 0 {
		return nil
	}
	for name, file := range files {
		rename(file, fields)
		var text strings.Builder
		require.NoError(t, format.Node(&text, positions, file))
		require.NoError(t, os.WriteFile(filepath.Join(to, name), []byte(text.String()), 0o600))
	}
	return fields
}

func privateFields(file *ast.File, among map[string]bool) map[string]bool {
	found := map[string]bool{}
	for node := range ast.Preorder(file) {
		if fields, ok := node.(*ast.StructType); ok {
			for _, field := range fields.Fields.List {
				for _, name := range field.Names {
					if among[name.Name] && !name.IsExported() && name.Name != "_" && types.Universe.Lookup(name.Name) == nil {
						found[name.Name] = true
					}
				}
			}
		}
	}
	return found
}

// rename changes every identifier with such a name, which keeps a package's meaning, but for those that name a package.
func rename(file *ast.File, names map[string]bool) {
	imported, kept := map[string]bool{}, map[*ast.Ident]bool{file.Name: true}
	for _, spec := range file.Imports {
		folder, _ := strconv.Unquote(spec.Path.Value)
		if kept[spec.Name] = true; spec.Name != nil {
			folder = spec.Name.Name
		}
		imported[path.Base(folder)] = true
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.SelectorExpr:
			if owner, ok := node.X.(*ast.Ident); ok && imported[owner.Name] && owner.Obj == nil {
				kept[owner] = true
			}
		case *ast.Ident:
			if names[node.Name] && !kept[node] {
				node.Name += "OfAFork"
			}
		}
	}
}
