// Package types holds the messages and state by which a chain follows the validators of another, unmodified chain.
// None of that chain's stake is at risk for what they sign here.
package types

import "example.org/changeover/x/changeover/follow/terms"

const (
	// ModuleName is the module's name in genesis files and on the command line. Its state is in x/changeover's store.
	ModuleName = "followsource"

	// ProviderStore names the store, on the provider, that holds each [RecordKey].
	ProviderStore = "staking"
	recordPrefix  = 0x21
	stakePrefix   = 0x11
	// StakedPowerKey is where that store has the total power of the bonded validators.
	StakedPowerKey = "\x12"
)

// OperatorBytes reads an operator's address, whatever the provider's prefix.
func OperatorBytes(operator string) ([]byte, error) { return terms.OperatorBytes(operator) }

// RecordKey is where the provider's staking module keeps an operator's validator.
func RecordKey(operator string) ([]byte, error) { return operatorKey(recordPrefix, operator) }

// StakeKey is where it keeps the power of an operator that is bonded.
func StakeKey(operator string) ([]byte, error) { return operatorKey(stakePrefix, operator) }

func operatorKey(prefix byte, operator string) ([]byte, error) {
	raw, err := OperatorBytes(operator)
	return append([]byte{prefix, byte(len(raw))}, raw...), err
}
