package main

import (
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
)

// modules are those that the Makefile names.
var modules = []string{".", "operator", "lab", "lab/wasmchain", "examples/adopter", "examples/evm", incumbents}

// incumbents is the module that needs ICS's applications copied into it.
const incumbents = "examples/incumbents"

// What a job is taken to cost while the table does not know it.
var (
	unknownTest    = cost{wall: 10, cpu: 7}
	unknownNetwork = cost{wall: 180, cpu: 480}
)

// suites give each suite's first jobs. The Makefile builds and installs what they need.
var suites = map[string]func(p *plan) []*job{
	"unit": func(p *plan) (jobs []*job) {
		for _, module := range modules {
			jobs = append(jobs, p.goTests(goSuite{name: "unit", module: module, packages: "./..."})...)
			jobs = append(jobs, p.compiles(module)...)
		}
		return jobs
	},
	// The packages that are cheap to build again: those that link nothing of the SDK.
	"race": func(p *plan) (jobs []*job) {
		for _, module := range modules {
			jobs = append(jobs, p.goTests(goSuite{name: "race", module: module, packages: "./...", flags: []string{"-race"},
				notLinking: []string{"github.com/cosmos/cosmos-sdk/", "cosmossdk.io/"}})...)
		}
		return jobs
	},
	"e2e": func(p *plan) []*job {
		return p.goTests(goSuite{name: "e2e", module: "lab", packages: "./e2e", flags: []string{"-tags=e2e"},
			networks: true, needs: p.make("build", "adopter")})
	},
	"browser": func(p *plan) []*job {
		return p.goTests(goSuite{name: "browser", module: "lab", packages: "./e2e", flags: []string{"-tags=e2e,slow"}, named: "Browser",
			networks: true, needs: p.make("build", "chromium")})
	},
	"guides": func(p *plan) []*job {
		return p.goTests(goSuite{name: "guides", module: "lab", packages: "./e2e", flags: []string{"-tags=e2e,slow"}, named: "Guides",
			networks: true, fewestCores: 6, needs: p.make("build", "hermes", "pricefeed", "curl", "jq")})
	},
	// The short form of "make incumbents-test".
	"incumbents": func(p *plan) []*job {
		return p.goTests(goSuite{name: "incumbents", module: "lab", packages: "./e2e", flags: []string{"-tags=e2e,slow"}, named: "IncumbentDemocracy",
			networks: true, fewestCores: 2, needs: p.make("build", "incumbents", "hermes", "curl", "jq")})
	},
	"adoption": func(p *plan) []*job {
		return p.goTests(goSuite{name: "adoption", module: "examples/adopter", packages: ".", flags: []string{"-tags=slow"}, background: true})
	},
	"evm": func(p *plan) []*job {
		return p.goTests(goSuite{name: "evm", module: "examples/evm", packages: ".", flags: []string{"-tags=slow"}, named: "Handoff",
			networks: true, needs: p.make("build", "examples/evm/client/node_modules")})
	},
	"interop": func(p *plan) []*job {
		jobs := p.goTests(goSuite{name: "interop", module: "lab", packages: "./rehearsal/relayer", flags: []string{"-tags=slow"}, named: "Hermes",
			needs: p.make("hermes")})
		files, _ := filepath.Glob(filepath.Join(p.root, "lab", "interop", "*.test.js"))
		for _, file := range files {
			needs := p.make("build", "hermes", "verifiers", "lab/interop/node_modules")
			if filepath.Base(file) == "stock.test.js" {
				needs = p.make("build", "hermes", "wasmd54", "wasmd60", "lab/interop/node_modules")
			}
			jobs = append(jobs, p.command(key{"interop", "lab/interop", filepath.Base(file)}, needs, "node", "--test", file)...)
		}
		return jobs
	},
	"families": func(p *plan) (jobs []*job) {
		for _, family := range families {
			if !slices.Contains(p.suites, family) {
				jobs = append(jobs, p.shortFamily(family)...)
			}
		}
		return jobs
	},
	"sdk50": func(p *plan) []*job {
		return p.goTests(goSuite{name: "sdk50", module: "lab", packages: "./e2e/wasmd", flags: []string{"-tags=slow"}, named: "SDK50",
			networks: true, needs: p.make("build", "hermes", "wasmd54", "wasmd60")})
	},
	"sdk54":  func(p *plan) []*job { return p.wholeFamily("sdk54") },
	"sdk55":  func(p *plan) []*job { return p.wholeFamily("sdk55") },
	"alerts": func(p *plan) []*job { return p.check(key{"alerts", "operator/monitoring", ""}, 1, nil, "alerts") },
	"spec":   func(p *plan) []*job { return p.check(key{"spec", "handoff/spec", ""}, 1, nil, "spec") },
	"types": func(p *plan) []*job {
		return p.check(key{"types", "lab/interop", ""}, 1, p.make("lab/interop/node_modules", "examples/evm/client/node_modules"), "types")
	},
	"lint": func(p *plan) (jobs []*job) {
		for _, module := range modules {
			needs := append(p.make(".tools/golangci-lint"), p.compiled(module)...)
			jobs = append(jobs, p.check(key{"lint", module, ""}, 2, needs, "lint", "MODULES="+module)...)
		}
		return jobs
	},
}

func suiteNames() []string { return slices.Sorted(maps.Keys(suites)) }

func chooseSuites(names []string) ([]string, error) {
	if slices.Equal(names, []string{"all"}) {
		// Each of those takes as long as unit. The suite "families" is their short form.
		return slices.DeleteFunc(suiteNames(), func(name string) bool { return slices.Contains(families, name) }), nil
	}
	known := strings.Join(suiteNames(), ", ")
	if len(names) == 0 {
		return nil, fmt.Errorf("name some of the suites %s, or all", known)
	}
	for _, name := range names {
		if suites[name] == nil {
			return nil, fmt.Errorf("there is no suite %q: name some of %s, or all", name, known)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

// plan turns suites into jobs.
type plan struct {
	options
	table costs
	steps map[key]*job
}

func newPlan(o options, table costs) *plan { return &plan{o, table, map[key]*job{}} }

func (p *plan) jobs() (jobs []*job) {
	for _, name := range p.suites {
		jobs = append(jobs, suites[name](p)...)
	}
	return jobs
}

func (p *plan) wantsFolder(folder string) bool {
	return p.packages == nil || p.packages.MatchString(folder)
}

func (p *plan) wantsTest(name string) bool { return p.tests == nil || p.tests.MatchString(name) }

// step is a job that others wait for, so it goes first. All who ask for the same key get the same job.
func (p *plan) step(k key, dir string, needs []*job, command ...string) *job {
	if p.steps[k] == nil {
		p.steps[k] = &job{
			key: k, dir: filepath.Join(p.root, dir), command: command, needs: append(p.generated(dir), needs...),
			cores: 1, rank: math.Inf(1), background: true, step: true,
		}
	}
	return p.steps[k]
}

// compiled compiles the packages of modules, after the library's. Go commands that run side by side would each do so for themselves.
func (p *plan) compiled(modules ...string) (steps []*job) {
	if p.packages != nil {
		return nil // which may need little of it
	}
	for _, module := range modules {
		var library []*job
		if family, _ := familyOf(module); module != "." && family == "" {
			library = p.compiled(".")
		}
		steps = append(steps, p.step(key{"compile", module, ""}, module, library, "go", "list", "-e", "-export", "./..."))
	}
	return steps
}

// compiles fails if any package of a module does not, even one that has no tests.
func (p *plan) compiles(module string) []*job {
	if p.packages != nil || p.tests != nil {
		return nil
	}
	return []*job{p.step(key{"check", module, ""}, module, p.compiled(module), "go", "list", "-export", "./...")}
}

// builtFrom has the modules of those targets of the Makefile that are our own programs.
var builtFrom = map[string][]string{"build": {"operator", "lab", "lab/wasmchain"}, "adopter": {"examples/adopter"}, "incumbents": {incumbents}, "pricefeed": {"."}}

func (p *plan) make(targets ...string) (steps []*job) {
	for _, target := range targets {
		command, needs := []string{"make", target}, []*job(nil)
		if from := builtFrom[target]; from != nil {
			command, needs = append(command, fmt.Sprint("-j", (p.cores+3)/4)), p.compiled(from...)
		}
		if slices.Contains(families, target) { // from the tree that its tests are compiled in
			steps = append(steps, p.step(key{suite: "make", test: target}, treeOf(target), p.compiled(treeOf(target)),
				"go", "build", "-o", filepath.Join(p.root, "bin", target)+"/", "./lab/cmd/larkspurd"))
			continue
		}
		steps = append(steps, p.step(key{suite: "make", test: target}, ".", needs, command...))
	}
	return steps
}

// command is a test on a network that is not written in Go.
func (p *plan) command(k key, needs []*job, command ...string) []*job {
	if !p.wantsFolder(k.folder) || !p.wantsTest(k.test) {
		return nil
	}
	c, known := p.table.of(k)
	if !known {
		c = unknownNetwork
	}
	return []*job{{key: k, dir: filepath.Join(p.root, k.folder), command: command, needs: needs, cores: c.cores(), rank: c.wall}}
}

// check is a target of the Makefile that no load can upset. Its time depends on the caches, so it starts early.
func (p *plan) check(k key, cores float64, needs []*job, target ...string) []*job {
	jobs := p.command(k, needs, append([]string{"make"}, target...)...)
	for _, j := range jobs {
		j.dir, j.cores, j.rank, j.background = p.root, cores, 2*j.rank, true
	}
	return jobs
}
