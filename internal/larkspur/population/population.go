// Package population derives Larkspur's synthetic users and their past payments
// from a seed, so that a genesis file of a few lines stands for gigabytes of
// state, and a load client can sign for any user without being told a key.
//
// Anyone who reads the seed holds every key. It is for rehearsals only.
package population

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/larkspur/x/records/types"
)

const (
	// GenesisKey names the section of app_state that holds a Population.
	GenesisKey = "population"
	// DefaultBalance is what New gives each account.
	DefaultBalance = 1_000_000_000_000

	// Lower numbers are left to the accounts that the genesis file lists.
	firstAccountNumber = 1_000_000

	// AccountBytes is what an account adds to the state, in keys and values, rounded down. So is recordBytes of a record.
	AccountBytes = 190
	recordBytes  = 491

	// A record must not compress to less than half, and 30 GB of them must fit a small disk. So half of each is
	// random, and is spelled in 368 letters. Runs of records share their parties, or the size of the population
	// would decide how well addresses compress.
	invoiceBytes = 230
	instalments  = 32
)

// Population is a number of funded accounts, and of records of payments between them.
type Population struct {
	Seed     uint64 `json:"seed,string"`
	Accounts uint64 `json:"accounts,string"`
	// Balance is what each account starts with, in the staking denomination.
	Balance int64 `json:"balance,string"`
	// Records have the ids 0 to Records-1, if the genesis file lists no others.
	Records uint64 `json:"records,string"`
}

// New returns a population with enough records to bring its state to stateBytes.
func New(seed, accounts, stateBytes uint64) Population {
	p := Population{Seed: seed, Accounts: accounts, Balance: DefaultBalance}
	if used := accounts * AccountBytes; accounts > 0 && stateBytes > used {
		p.Records = (stateBytes - used + recordBytes - 1) / recordBytes
	}
	return p
}

// Validate checks that the population can be built.
func (p Population) Validate() error {
	switch {
	case p.Accounts > 0 && p.Balance <= 0:
		return errors.New("population: the balance must be positive")
	case p.Records > 0 && p.Accounts == 0:
		return errors.New("population: records need accounts")
	}
	return nil
}

// AccountNumber returns the number that account i signs with.
func AccountNumber(i uint64) uint64 { return firstAccountNumber + i }

// Leaves counts what the population adds to the state. An account is itself and its balance, and an index of each.
func (p Population) Leaves() uint64 { return 4*p.Accounts + p.Records }

// Record returns record id, given how to spell an account's address.
func (p Population) Record(id uint64, address func(account uint64) string, denom string) types.Record {
	parties := rand.NewPCG(p.Seed, id/instalments)
	source := rand.NewChaCha8(p.derive("record", id))
	var invoice [invoiceBytes]byte
	_, _ = source.Read(invoice[:]) // never fails
	return types.Record{
		Id:        id,
		Sender:    address(parties.Uint64() % p.Accounts),
		Recipient: address(parties.Uint64() % p.Accounts),
		Amount:    sdk.Coin{Denom: denom, Amount: math.NewIntFromUint64(1 + source.Uint64()%1_000_000)},
		Details:   base32.StdEncoding.AppendEncode(nil, invoice[:]),
	}
}

func (p Population) derive(purpose string, i uint64) [32]byte {
	input := binary.BigEndian.AppendUint64([]byte("larkspur/"+purpose), p.Seed)
	return sha256.Sum256(binary.BigEndian.AppendUint64(input, i))
}
