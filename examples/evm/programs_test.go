//go:build slow

package main

import (
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
)

// tool is the changeover command, which make builds.
const tool = "../../bin/changeover"

// A program runs beside the nodes, until the test ends.
type program struct {
	t      *testing.T
	input  io.Closer
	log    string
	exited chan struct{}
	err    error // once it has
}

func startProgram(t *testing.T, name string, args ...string) *program {
	p, cmd := &program{t: t, log: filepath.Join(t.TempDir(), "log"), exited: make(chan struct{})}, exec.CommandContext(t.Context(), name, args...)
	log, err := os.Create(p.log)
	require.NoError(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	p.input, err = cmd.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	go func() {
		p.err = cmd.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() {
		if <-p.exited; t.Failed() {
			said := p.output()
			t.Logf("what %s last said:\n%s", name, said[max(0, len(said)-2500):])
		}
	})
	return p
}

func (p *program) output() string {
	said, err := os.ReadFile(p.log)
	require.NoError(p.t, err)
	return string(said)
}

func (p *program) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// failure waits for the program to fail, and returns what it said.
func (p *program) failure() string {
	await(p.t, "a program to fail", p.hasExited)
	require.Error(p.t, p.err)
	return p.output()
}

// ethers is client/client.js.
type ethers struct{ *program }

const senderCount = 9

func senderKey(i int) *ecdsa.PrivateKey {
	return crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, "sender ", i)))
}

// senders are its accounts.
func senders() (addresses []string) {
	for i := range senderCount {
		addresses = append(addresses, sdk.AccAddress(crypto.PubkeyToAddress(senderKey(i).PublicKey).Bytes()).String())
	}
	return addresses
}

// startEthers has it use one node throughout, and compare the others with that in the end.
func startEthers(node *process, others ...*process) ethers {
	args := []string{"client/client.js", "http://" + node.jsonRPC, "ws://" + node.webSocket}
	for _, other := range others {
		args = append(args, "http://"+other.jsonRPC)
	}
	return ethers{startProgram(node.t, "node", args...)}
}

// awaitCall returns once a contract has been told that COINBASE is a validator's payee, in a block after some height.
func (e ethers) awaitCall(proposer *process, after int64) {
	e.t.Helper()
	await(e.t, "a call in a block of "+proposer.url(), func() bool {
		require.False(e.t, e.hasExited(), "the client has failed")
		for line := range strings.Lines(e.output()) {
			var height int64
			if _, err := fmt.Sscanf(line, "block %d "+common.Address(proposer.payee).Hex(), &height); err == nil && height > after {
				return true
			}
		}
		return false
	})
}

type traffic struct {
	Transfers, Calls, SlowestMs, FirstBlock, LastBlock int64
	Coinbases                                          map[int64]common.Address
}

func (e ethers) finish() (seen traffic) {
	_ = e.input.Close() // which an early exit has done
	await(e.t, "the client to finish", e.hasExited)
	require.NoError(e.t, e.err)
	lines := strings.Split(strings.TrimSpace(e.output()), "\n")
	require.NoError(e.t, json.Unmarshal([]byte(lines[len(lines)-1]), &seen))
	return seen
}
