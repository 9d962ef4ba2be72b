package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var (
	grpcSetting = regexp.MustCompile(`(?ms)^\[grpc\].*?^address = .[^"']*:(\d+)`)
	// loopbackListener matches a row of /proc/net/tcp, for its port and inode.
	loopbackListener = regexp.MustCompile(`(?:0100007F|00000000):([0-9A-F]{4}) \S+ 0A(?: +\S+){5} +(\d+)`)
)

// ports finds where a node serves gRPC and REST, which endpoints.json does not say. REST moves at each start.
// Only sockets that the node's own process holds are ever tried, so this needs Linux and the node's machine.
type ports struct {
	home string

	mu     sync.Mutex
	known  map[string]socket
	sought time.Time
}

type socket struct {
	port     int64
	fd, name string
}

func (s socket) url() string { return fmt.Sprintf("http://127.0.0.1:%d", s.port) }

func (s socket) isOpen() bool {
	name, err := os.Readlink(s.fd)
	return err == nil && name == s.name
}

// address is empty if the node does not listen for that way.
func (p *ports) address(ctx context.Context, way string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.known[way].isOpen() && time.Since(p.sought) > 2*time.Second {
		p.seek(ctx)
	}
	if s := p.known[way]; s.isOpen() {
		return s.url()
	}
	return ""
}

func (p *ports) seek(ctx context.Context) {
	p.known, p.sought = map[string]socket{}, time.Now()
	settings := textOf(p.home, "config", "app.toml") + textOf(p.home, "config", "config.toml")
	grpc := grpcSetting.FindStringSubmatch(settings)
	for _, s := range listeners(p.home) {
		if port := strconv.FormatInt(s.port, 10); grpc != nil && port == grpc[1] {
			p.known[byGRPC] = s
		} else if !strings.Contains(settings, port) && servesREST(ctx, s) {
			p.known[byREST] = s
		}
	}
}

func textOf(path ...string) string {
	text, _ := os.ReadFile(filepath.Join(path...))
	return string(text)
}

// listeners returns the sockets on which the processes listen that were given this home.
func listeners(home string) (sockets []socket) {
	fds := map[string]string{}
	for _, process := range must(filepath.Glob("/proc/[0-9]*")) {
		if slices.Contains(strings.Split(textOf(process, "cmdline"), "\x00"), home) {
			for _, fd := range must(filepath.Glob(process + "/fd/*")) {
				name, _ := os.Readlink(fd)
				fds[name] = fd
			}
		}
	}
	if len(fds) == 0 {
		return nil
	}
	for _, row := range loopbackListener.FindAllStringSubmatch(textOf("/proc/net/tcp"), -1) {
		if name := "socket:[" + row[2] + "]"; fds[name] != "" {
			sockets = append(sockets, socket{must(strconv.ParseInt(row[1], 16, 64)), fds[name], name})
		}
	}
	return sockets
}

// servesREST goes by the gateway's way of saying that a broadcast is empty.
func servesREST(ctx context.Context, s socket) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	_, body, err := fetch(ctx, client, s.url()+"/cosmos/tx/v1beta1/txs", "application/json", []byte("{}"))
	return err == nil && strings.Contains(string(body), `"details"`)
}
