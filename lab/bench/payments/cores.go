package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// shareCores gives each validator cores of its own from this process's, as lists for taskset, and keeps this process to the rest.
// With too few, all share all of them.
func shareCores(validators, each int) ([]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if len(cores) <= validators*each {
		fmt.Printf("the validators and the load share %d cores, so the rate is not that of %d each\n", len(cores), each)
		return slices.Repeat([]string{strings.Join(cores, ",")}, validators), nil
	}
	var lists []string
	for own := range slices.Chunk(cores[:validators*each], each) {
		lists = append(lists, strings.Join(own, ","))
	}
	rest := strings.Join(cores[validators*each:], ",")
	if output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", rest, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("taskset: %w: %s", err, output)
	}
	return lists, nil
}
