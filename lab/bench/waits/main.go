// Command waits prints the life of each payment that fell due in a part of a rehearsal, from a load client's record.
//
//	waits OUT/record/load0.001.rec FROM TO
//
// FROM and TO, like all that it prints, are seconds since the first payment. A line has the chain, the sender, the
// sequence, when it was due, its wait, its block and the client's own share of the wait, and then each attempt.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/lab/audit/record"
)

type payment struct {
	signed, saved record.Entry
	attempts      []string
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: waits FILE FROM TO")
	}
	from, errFrom := strconv.ParseFloat(os.Args[2], 64)
	to, errTo := strconv.ParseFloat(os.Args[3], 64)
	if err := errors.Join(errFrom, errTo); err != nil {
		log.Fatal(err)
	}
	if err := list(os.Args[1], from, to); err != nil {
		log.Fatal(err)
	}
}

func list(file string, from, to float64) error {
	var start time.Time
	var inOrder []*payment
	byHash := map[record.Hash]*payment{}
	since := func(t time.Time) float64 { return t.Sub(start).Seconds() }
	for e, err := range record.FileEntries(file) {
		switch {
		case err != nil:
			return err
		case e.Tx != nil:
			if start.IsZero() {
				start = e.Tx.Due
			}
			if due := since(e.Tx.Due); from <= due && due < to {
				p := &payment{signed: e}
				byHash[record.HashOf(e.Tx.Bytes)], inOrder = p, append(inOrder, p)
			}
		case e.Attempt != nil && byHash[e.Attempt.Tx] != nil:
			p := byHash[e.Attempt.Tx]
			p.attempts = append(p.attempts, fmt.Sprintf("%s,%.2f,%.2f,%v", e.Node, since(e.Attempt.Sent), since(e.At), e.Attempt.Reply))
		case e.Saved != nil && byHash[e.Saved.Tx] != nil:
			byHash[e.Saved.Tx].saved = e
		}
	}
	out := bufio.NewWriter(os.Stdout)
	for _, p := range inOrder {
		if tx, saved := p.signed.Tx, p.saved.Saved; saved != nil {
			_, _ = fmt.Fprintf(out, "%s %s %.2f %.2f %d %.2f %s\n", p.signed.Chain, signer(tx.Bytes), since(tx.Due),
				p.saved.At.Sub(tx.Due).Seconds(), saved.Height, saved.Late.Seconds(), strings.Join(p.attempts, " "))
		}
	}
	return out.Flush()
}

// signer gives the end of the first signer's key, and its sequence.
func signer(encoded []byte) string {
	var tx txtypes.Tx
	if err := tx.Unmarshal(encoded); err != nil || len(tx.GetAuthInfo().GetSignerInfos()) == 0 {
		return "? ?"
	}
	first := tx.AuthInfo.SignerInfos[0]
	key := first.GetPublicKey().GetValue()
	return fmt.Sprintf("%x %d", key[max(0, len(key)-4):], first.Sequence)
}
