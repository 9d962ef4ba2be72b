package listing

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/secp256k1"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/textfile/textfiletest"
)

const (
	chain        = "larkspur-1"
	payee, thief = "cosmos17xpfvakm2amg962yls6f84z3kell8c5lserqta", "cosmos10d07y265gmmuvt4z0w9aw880jnsr700j6zn9kn"
)

var id = strings.Repeat("ab", 20)

func alder() Listing {
	return Listing{Chain: chain, Name: "Alder & Co", Payee: payee, Peer: id + "@alder.example:26656", Contact: "ops@alder.example"}
}

func published(t *testing.T, l Listing) *bytes.Buffer {
	text, err := json.Marshal(l)
	require.NoError(t, err)
	return bytes.NewBuffer(text)
}

func TestOnlyWhatTheKeySignedIsRead(t *testing.T) {
	for _, key := range []crypto.PrivKey{ed25519.GenPrivKey(), secp256k1.GenPrivKey()} {
		signed := alder()
		require.NoError(t, signed.Sign(LocalKey{key}, 1, time.Now()))
		read, err := Read(published(t, signed), chain)
		require.NoError(t, err)
		require.Equal(t, signed, *read)

		for name, edit := range map[string]func(*Listing){
			"chain":    func(l *Listing) { l.Chain = "sorrel-1" },
			"name":     func(l *Listing) { l.Name = "Birch" },
			"key":      func(l *Listing) { l.Key.Ed25519, l.Key.Secp256K1 = ed25519.GenPrivKey().PubKey().Bytes(), nil },
			"payee":    func(l *Listing) { l.Payee = thief },
			"peer":     func(l *Listing) { l.Peer = id + "@birch.example:26656" },
			"contact":  func(l *Listing) { l.Contact = "" },
			"operator": func(l *Listing) { l.Provider, l.Operator = "meridian-1", thief },
			"proof":    func(l *Listing) { l.Proof.Signature = nil },
			"time":     func(l *Listing) { l.Proof.Time = time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC) },
		} {
			forged := signed
			edit(&forged)
			_, err := Read(published(t, forged), forged.Chain)
			require.ErrorContains(t, err, "did not sign", name)
		}
	}
}

func TestWhatIsNotOneListingForThisChainIsRefused(t *testing.T) {
	signed := alder()
	require.NoError(t, signed.Sign(LocalKey{ed25519.GenPrivKey()}, 1, time.Now()))
	text := published(t, signed).String()
	_, err := Read(strings.NewReader(text), "sorrel-1")
	require.ErrorContains(t, err, `for the chain "larkspur-1"`)
	for said, text := range map[string]string{
		"unknown field":  `{"website": "birch.example", ` + text[1:],
		"more than one":  text + text,
		"not one ed2551": strings.Replace(text, `"pub_key":{`, `"pub_key":{"secp256k1":"AA==",`, 1),
		"not a listing":  strings.Repeat(" ", maxBytes) + text,
		"too long":       text + strings.Repeat(" ", maxBytes) + `{"payee":"` + thief + `"}`,
		"text after it":  text + `}{"payee":"` + thief + `"}`,
		`"payee" twice`:  `{"payee":"` + thief + `",` + text[1:],
		`"round" twice`:  strings.Replace(text, `"proof":{`, `"proof":{"round":1,`, 1),
		`field "PAYEE"`:  strings.Replace(text, `"payee":`, `"payee":"`+thief+`","PAYEE":`, 1),
		`field "ſignatu`: strings.Replace(text, `"signature":`, `"ſignature":`, 1),
	} {
		_, err := Read(strings.NewReader(text), chain)
		require.ErrorContains(t, err, said)
	}
}

func TestNothingThatCouldMisleadATerminalOrAShellIsValid(t *testing.T) {
	for _, edit := range []func(*Listing){
		func(l *Listing) { l.Name = "" },
		func(l *Listing) { l.Name = "Alder " },
		func(l *Listing) { l.Name = "Alder\npayee " + thief },
		func(l *Listing) { l.Name = strings.Repeat("a", 71) },
		func(l *Listing) { l.Contact = "\x1b[2J" },
		func(l *Listing) { l.Payee = "me" },
		func(l *Listing) { l.Peer = "alder.example:26656" },
		func(l *Listing) { l.Peer = id + "@alder.example:70000" },
		func(l *Listing) { l.Peer = id + "@a:1 --trust-height=1 b:1" },
	} {
		l := alder()
		edit(&l)
		require.Error(t, l.Validate(), "%+v", l)
	}
}

// CometBFT's key file refuses what a remote signer does: a step back, and two proposals in one round.
func TestASignerCanCorrectItsListingAndThenVote(t *testing.T) {
	signer := privval.NewFilePV(ed25519.GenPrivKey(), "", filepath.Join(t.TempDir(), "state.json"))
	l, now := alder(), time.Now()
	require.NoError(t, l.Sign(signer, 1, now))
	l.Payee = thief
	require.NoError(t, l.Sign(signer, 1, now.Add(time.Second)))
	require.NoError(t, signer.SignVote(chain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 2}))

	require.ErrorContains(t, l.Sign(signer, 1, now.Add(2*time.Second)), "height regression")
	require.NoError(t, l.Sign(signer, 2, now.Add(2*time.Second)))
	require.NoError(t, signer.SignVote(chain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 3}))
}

func TestAListingIsTheSameHoweverItWasSaved(t *testing.T) {
	signed := alder()
	signed.Name = "Érable 🌳"
	require.NoError(t, signed.Sign(LocalKey{ed25519.GenPrivKey()}, 1, time.Now()))
	text, err := json.MarshalIndent(signed, "", "  ")
	require.NoError(t, err)
	for way, saved := range textfiletest.Ways(string(text)) {
		read, err := Read(strings.NewReader(saved), chain)
		require.NoError(t, err, way)
		require.Equal(t, signed, *read, way)
	}
}

// A block's result depends on this, so it must not depend on the version of Unicode that Go has.
func TestANameMayBeInAnyScriptOfAnyAge(t *testing.T) {
	for kind, name := range map[string]string{
		"joined emoji":      "\U0001F468\u200d\U0001F4BB",
		"Scotland's flag":   "\U0001F3F4\U000E0067\U000E0062\U000E0073\U000E0063\U000E0074\U000E007F",
		"right to left":     "\u05d0\u05dc\u05d5\u05df!\u200f",
		"a maker's own":     "\uf8ff",
		"new in Unicode 16": "\U0001FABE",
		"not yet assigned":  "\U0001FAFF",
	} {
		l := alder()
		l.Name = name
		require.NoError(t, l.Validate(), kind)
	}
}

func TestARefusalGivesTheRuleThatWasBroken(t *testing.T) {
	for said, edit := range map[string]func(*Listing){
		"has 72 bytes":      func(l *Listing) { l.Name = strings.Repeat("🌳", 18) },
		"U+202E":            func(l *Listing) { l.Name = "\u202eredlA" },
		"U+2028":            func(l *Listing) { l.Name = "Al\u2028der" },
		"U+009B":            func(l *Listing) { l.Name = "\u009b2J" },
		"U+FFFD":            func(l *Listing) { l.Name = "\xc9rable" },
		"ends with a space": func(l *Listing) { l.Name = "Alder\u00a0" },
		"in lower case":     func(l *Listing) { l.Peer = strings.ToUpper(l.Peer) },
		"above 65535":       func(l *Listing) { l.Peer += "0" },
		"id@host:port":      func(l *Listing) { l.Peer = id + "@https://alder.example:443" },
	} {
		l := alder()
		edit(&l)
		require.ErrorContains(t, l.Validate(), said)
	}
}
