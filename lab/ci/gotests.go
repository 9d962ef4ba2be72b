package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// goSuite is some of the Go tests of one module.
type goSuite struct {
	name, module, packages string
	flags                  []string // for the build
	named                  string   // what a test's name must contain
	notLinking             []string // prefixes of imports that rule a package out
	needs                  []*job

	// networks says that each test or parallel subtest runs a rehearsal, which wants about four cores.
	networks    bool
	fewestCores float64
	background  bool
}

// listing has a line for each package, and one for each test binary.
const listing = "package\t{{.ImportPath}}\t{{.Dir}}\t{{if or .TestGoFiles .XTestGoFiles}}tested{{end}}\t {{join .Deps \" \"}}"

// goTests lists a suite's packages, compiles them together, links each one's tests once, and runs those.
func (p *plan) goTests(s goSuite) []*job {
	list := p.step(key{"list", s.module, s.name}, s.module, nil, append(s.goCommand("list", "-e", "-test", "-f", listing), strings.Fields(s.packages)...)...)
	list.then = func(output string) (jobs []*job) {
		paths, folders := p.choosePackages(s, output)
		if len(paths) == 0 {
			return nil
		}
		// With -e, a package that does not compile fails by itself, when it is linked.
		compile := p.step(key{"compile", s.module, s.name}, s.module, p.compiled(s.module), append(s.goCommand("list", "-e", "-test", "-export"), paths...)...)
		for _, folder := range folders {
			jobs = append(jobs, p.link(s, folder, compile))
		}
		if p.tests == nil { // or else they may not be needed
			jobs = append(jobs, s.needs...)
		}
		return jobs
	}
	return []*job{list}
}

func (s goSuite) goCommand(verb string, args ...string) []string {
	return slices.Concat([]string{"go", verb}, s.flags, args)
}

func (p *plan) choosePackages(s goSuite, listed string) (paths, folders []string) {
	var tested [][]string
	imports := map[string]string{}
	for line := range strings.Lines(listed) {
		if fields := strings.Split(line, "\t"); len(fields) == 5 && fields[0] == "package" {
			imports[fields[1]] = fields[4]
			// A name with a space is a package as it is compiled for a test.
			if fields[3] == "tested" && !strings.Contains(fields[1], " ") {
				tested = append(tested, fields)
			}
		}
	}
	for _, fields := range tested {
		path, folder := fields[1], fields[2]
		if relative, err := filepath.Rel(p.root, folder); err == nil {
			folder = relative
		}
		links := func(prefix string) bool { return strings.Contains(imports[path+".test"], " "+prefix) }
		if p.wantsFolder(folder) && !slices.ContainsFunc(s.notLinking, links) {
			paths, folders = append(paths, path), append(folders, folder)
		}
	}
	return paths, folders
}

var testName = regexp.MustCompile(`(?m)^(Test|Example|Fuzz)\S*$`)

func (p *plan) link(s goSuite, folder string, compile *job) *job {
	binary := filepath.Join(p.out, "bin", s.name, folder, "tests.test")
	// The linter does the vetting.
	link := p.step(key{"link", folder, s.name}, folder, []*job{compile},
		append([]string{"sh", "-c", `"$@" && "$0" -test.list .`, binary}, s.goCommand("test", "-c", "-vet=off", "-o", binary)...)...)
	if longest, known := p.table.longest(key{s.name, folder, ""}); known {
		link.rank = longest - 1 // so that its tests go before the next link, and few binaries lie about
	}
	link.then = func(output string) []*job {
		jobs := p.runs(s, folder, binary, testName.FindAllString(output, -1))
		// A hundred binaries would fill a small disk.
		left := len(jobs)
		for _, j := range jobs {
			j.then = func(string) []*job {
				if left--; left == 0 {
					_ = os.Remove(binary)
				}
				return nil
			}
		}
		return jobs
	}
	return link
}

// runs gives each test a process of its own, unless the table knows the whole package to be quick.
func (p *plan) runs(s goSuite, folder, binary string, tests []string) (jobs []*job) {
	tests = slices.DeleteFunc(tests, func(name string) bool { return !strings.Contains(name, s.named) })
	chosen := slices.DeleteFunc(slices.Clone(tests), func(name string) bool { return !p.wantsTest(name) })
	add := func(k key, names ...string) {
		c, known := p.table.of(k)
		if !known {
			if c = unknownTest; s.networks {
				c = unknownNetwork
			}
		}
		command := []string{binary, "-test.v=test2json", "-test.paniconexit0", fmt.Sprint("-test.timeout=", p.timeout), "-test.run=^(" + strings.Join(names, "|") + ")$"}
		if s.networks {
			command = append(command, fmt.Sprint("-test.parallel=", min(max(1, p.cores/4), 4)))
		}
		jobs = append(jobs, &job{
			key: k, dir: filepath.Join(p.root, folder), command: command, needs: s.needs, tests: names, partial: len(chosen) < len(tests),
			cores: max(c.cores(), s.fewestCores), rank: c.wall, background: s.background,
		})
	}
	whole := key{s.name, folder, ""}
	_, source := familyOf(folder)
	if _, quick := p.table[key{s.name, source, ""}]; quick && len(chosen) > 0 {
		add(whole, chosen...)
		return jobs
	}
	for _, name := range chosen {
		add(key{s.name, folder, name}, name)
	}
	return jobs
}

// marker begins each line that package testing itself writes, with -test.v=test2json.
const marker = "\x16"

var verdictLine = regexp.MustCompile(marker + `--- (PASS|FAIL|SKIP): ([^\s/]+) \(`)

// verdicts are those of the top-level tests in a process's output.
func verdicts(output string) map[string]string {
	found := map[string]string{}
	for _, match := range verdictLine.FindAllStringSubmatch(output, -1) {
		found[match[2]] = match[1]
	}
	return found
}
