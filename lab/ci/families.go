package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// families are the later SDKs. A run generates each one's tree as a module, such as out/_trees/sdk55.
var families = []string{"sdk54", "sdk55"}

// wholeFamily is all the library's tests on a later SDK, an upgrade to it, and a rehearsal.
func (p *plan) wholeFamily(family string) []*job {
	named := strings.ToUpper(family)
	return slices.Concat(
		p.goTests(goSuite{name: "unit", module: treeOf(family), packages: "./..."}),
		p.goTests(goSuite{name: family, module: ".", packages: "./node", flags: []string{"-tags=slow"}, named: named, needs: p.make(family)}),
		p.familyNetworks(family, named))
}

// shortFamily is what differs most between SDKs: the contracts, execution, the wiring, keys, and a rehearsal.
func (p *plan) shortFamily(family string) []*job {
	const packages = "./internal/compat/... ./internal/fast/multistore ./node/fast/fastexec ./x/changeover/changeovertest ./x/changeover/daemon ./x/changeover/ready ./x/changeover/wiring"
	tree := treeOf(family)
	return slices.Concat(
		p.goTests(goSuite{name: "unit", module: tree, packages: packages}),
		p.goTests(goSuite{name: "keys", module: tree, packages: "./x/changeover", named: "Key|AppMempool"}),
		p.compiles(tree),
		p.familyNetworks(family, "ChainOn"+strings.ToUpper(family)))
}

func (p *plan) familyNetworks(family, named string) []*job {
	return p.goTests(goSuite{name: family, module: "lab", packages: "./e2e", flags: []string{"-tags=e2e,slow"}, named: named,
		networks: true, needs: p.make("build", family)})
}

// treeOf has an underscore, so that the library's ./... never meets a tree that is half written.
func treeOf(family string) string { return filepath.Join("out", "_trees", family) }

var inTree = regexp.MustCompile(`^out/_trees/(sdk\d+)/?(.*)$`)

// familyOf says in which tree a folder is, if any, and what it was generated from.
func familyOf(folder string) (family, source string) {
	if match := inTree.FindStringSubmatch(folder); match != nil {
		return match[1], match[2]
	}
	return "", folder
}

// generated writes the tree that a folder is in, or what its module lacks.
func (p *plan) generated(folder string) []*job {
	if strings.HasPrefix(folder, incumbents) {
		return p.make(incumbents + "/ics")
	}
	family, _ := familyOf(folder)
	if family == "" {
		return nil
	}
	return []*job{p.step(key{"generate", treeOf(family), ""}, ".", nil,
		"env", "KEEP_TESTS=1", "families/generate", strings.TrimPrefix(family, "sdk"), treeOf(family))}
}

// toolchainFor is the environment that gives a job in a tree the Go that its SDK needs.
func toolchainFor(root string, j *job) []string {
	folder, _ := filepath.Rel(root, j.dir) // both are absolute
	family, _ := familyOf(folder)
	name, err := os.ReadFile(filepath.Join(root, "families", family, "toolchain"))
	if err != nil { // any will do
		return nil
	}
	return []string{"GOTOOLCHAIN=" + strings.TrimSpace(string(name))}
}
