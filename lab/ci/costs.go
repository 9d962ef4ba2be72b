package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

const (
	// slack is how many cores a test is given for each that it uses on average. Its peaks are higher.
	slack = 1.5
	// fewestCores keeps tests that mostly wait from all starting their nodes at once.
	fewestCores = 0.5
	// A package whose tests take less than quickPackage seconds between them runs in one process, until that takes slowPackage.
	quickPackage, slowPackage = 20, 40
	// A test that takes less than quickTest seconds is not worth a row.
	quickTest = 3
)

// cost is what a job took, in seconds.
type cost struct{ wall, cpu float64 }

func (c cost) cores() float64 { return max(fewestCores, slack*c.cpu/max(c.wall, 1)) }

// costs decide the order of jobs, how many run at once, and which packages run in one process: those with a row that names
// no test. They never decide what runs, so a stale table costs only time.
type costs map[key]cost

const costsHeader = "# suite\tfolder\ttest\twall seconds\tCPU seconds. \"make costs\" renews this from the last run.\n"

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	table := costs{}
	for i, line := range strings.Split(string(text), "\n") {
		if line == "" || line[0] == '#' {
			continue
		}
		fields := strings.Split(line, "\t")
		if len(fields) != 5 {
			return nil, fmt.Errorf("%s:%d: a row has five fields, with tabs between them", path, i+1)
		}
		wall, badWall := strconv.ParseFloat(fields[3], 64)
		cpu, badCPU := strconv.ParseFloat(fields[4], 64)
		if err := cmp.Or(badWall, badCPU); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+1, err)
		}
		table[key{fields[0], fields[1], fields[2]}] = cost{wall, cpu}
	}
	return table, nil
}

func (t costs) format() []byte {
	text := []byte(costsHeader)
	for _, k := range slices.SortedFunc(maps.Keys(t), func(a, b key) int { return cmp.Compare(a.String(), b.String()) }) {
		text = fmt.Appendf(text, "%s\t%s\t%s\t%.0f\t%.0f\n", k.suite, k.folder, k.test, t[k].wall, t[k].cpu)
	}
	return text
}

// of finds a job's row, even if its test has moved to another package.
func (t costs) of(k key) (cost, bool) {
	if c, ok := t[k]; ok || k.test == "" {
		return c, ok
	}
	for other, c := range t {
		if other.suite == k.suite && other.test == k.test {
			return c, true
		}
	}
	return cost{}, false
}

// longest is the longest job in a folder.
func (t costs) longest(folder key) (seconds float64, known bool) {
	for k, c := range t {
		if k.suite == folder.suite && k.folder == folder.folder {
			seconds, known = max(seconds, c.wall), true
		}
	}
	return seconds, known
}

// renewed is the table as a run found things. A job that failed or did not run keeps its row, unless its folder is gone.
func (t costs) renewed(jobs []*job, root string) costs {
	next := maps.Clone(t)
	maps.DeleteFunc(next, func(k key, _ cost) bool {
		_, err := os.Stat(filepath.Join(root, k.folder))
		return err != nil
	})
	folders := map[key][]*job{}
	for _, j := range jobs {
		if !j.step {
			folder := key{j.suite, j.folder, ""}
			folders[folder] = append(folders[folder], j)
		}
	}
	for folder, jobs := range folders {
		var sum cost
		complete := true
		for _, j := range jobs {
			sum = cost{sum.wall + j.wall, sum.cpu + j.cpu}
			complete = complete && j.state == passed && !j.partial
		}
		goTests := jobs[0].tests != nil
		if complete && goTests {
			maps.DeleteFunc(next, func(k key, _ cost) bool { return k.suite == folder.suite && k.folder == folder.folder })
			if together := jobs[0].test == ""; sum.wall < quickPackage || together && sum.wall < slowPackage {
				next[folder] = sum
				continue
			}
		}
		for _, j := range jobs {
			if j.state == passed && (!goTests || j.test != "" && j.wall >= quickTest) {
				next[j.key] = j.cost
			}
		}
	}
	return next
}
