// Blocktime says where the time of a node's blocks went, from CometBFT's consensus log. It needs nothing
// of the node, so it measures every version and kind alike.
//
//	blocktime [-every 20] HOME/data/cs.wal/wal.* HOME/data/cs.wal/wal
//
// Name the files oldest first. A fast node deletes them after a minute, so keep hard links to them.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"time"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// The stages of a height. Each ends where the next begins.
const (
	pause      = iota // after the last block, until the first round
	lostRounds        // those that decided nothing
	proposal          // until the whole block is here and is prevoted
	prevotes
	precommits
	commit // what is left of execution, and the writes to disk
	stages
)

// beginnings has the stage that each of CometBFT's steps begins.
var beginnings = map[string]int{
	"RoundStepNewHeight": pause, "RoundStepPropose": proposal, "RoundStepPrevote": prevotes,
	"RoundStepPrecommit": precommits, "RoundStepCommit": commit,
}

type height struct {
	number int64
	rounds int32
	began  [stages + 1]time.Time // zero for a stage that was skipped; the last is the end
}

func (h *height) took(stage int) time.Duration {
	if h.began[stage].IsZero() {
		return 0
	}
	next := slices.IndexFunc(h.began[stage+1:], func(t time.Time) bool { return !t.IsZero() })
	return h.began[stage+1+next].Sub(h.began[stage])
}

func main() {
	every := flag.Int("every", 20, "blocks to average in each line")
	flag.Parse()
	var files []io.Reader
	for _, path := range flag.Args() {
		file, err := os.Open(path)
		if err != nil {
			log.Fatal(err)
		}
		files = append(files, file)
	}
	fmt.Println("time     height  block  pause   lost  proposal prevotes precommits commit (ms)  rounds")
	for heights := range slices.Chunk(read(bufio.NewReader(io.MultiReader(files...))), *every) {
		printMean(heights)
	}
}

// read returns the heights that ended, as far as the log is whole.
func read(wal io.Reader) (ended []*height) {
	current := &height{}
	for {
		var header [8]byte // a checksum and a length
		if _, err := io.ReadFull(wal, header[:]); err != nil {
			return ended
		}
		var message consensusproto.TimedWALMessage
		record, _ := io.ReadAll(io.LimitReader(wal, int64(binary.BigEndian.Uint32(header[4:]))))
		if message.Unmarshal(record) != nil {
			return ended
		}
		step := message.Msg.GetEventDataRoundState()
		stage, begins := beginnings[step.GetStep()]
		if !begins {
			continue
		}
		if step.Height != current.number {
			if current.began[stages] = message.Time; step.Height == current.number+1 {
				ended = append(ended, current)
			}
			current = &height{number: step.Height}
		}
		current.enter(step.Round, stage, message.Time)
	}
}

func (h *height) enter(round int32, stage int, at time.Time) {
	if round >= h.rounds {
		if h.rounds > 0 && h.began[lostRounds].IsZero() {
			h.began[lostRounds] = h.began[proposal]
		}
		h.rounds = round + 1
		clear(h.began[proposal:])
	}
	if h.began[stage].IsZero() {
		h.began[stage] = at
	}
}

func printMean(heights []*height) {
	var took [stages]int64
	var whole, rounds int64
	count := int64(len(heights))
	for _, h := range heights {
		for stage := range took {
			took[stage] += h.took(stage).Milliseconds()
			whole += h.took(stage).Milliseconds()
		}
		rounds += int64(h.rounds)
	}
	fmt.Printf("%s %6d %6d %6d %6d %9d %8d %10d %6d %12.2f\n", heights[0].began[stages].Local().Format(time.TimeOnly), heights[0].number, whole/count,
		took[pause]/count, took[lostRounds]/count, took[proposal]/count, took[prevotes]/count, took[precommits]/count, took[commit]/count,
		float64(rounds)/float64(count))
}
