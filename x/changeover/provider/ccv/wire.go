// Package ccv is cross-chain validation as an Interchain Security provider speaks it, and as a consumer stores it.
// Tests hold each format to that of ICS v7.
package ccv

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
)

// The two ends of the provider channel, and its version.
const (
	ConsumerPort = "consumer"
	ProviderPort = "provider"
	Version      = "1"
)

// An acknowledgement that is no error is one of these bytes.
const (
	Accepted = 1 // of an update, and of a report by a provider that never puts one off
	Handled  = 2
	PutOff   = 3 // the provider has jailed as much power as it may for now
)

// Packet is a report of downtime as it travels, in which the infraction has an older name than in the store.
func (r Report) Packet() []byte {
	return fmt.Appendf(nil,
		`{"type":%q,"slashPacketData":{"validator":{"address":%q,"power":"%d"},"valset_update_id":"%d","infraction":"INFRACTION_TYPE_DOWNTIME"}}`,
		SlashPacket, base64.StdEncoding.EncodeToString(r.Validator.Address), r.Validator.Power, r.ValsetUpdateId)
}

// RewardsMemo tells the provider which consumer a transfer is from.
func RewardsMemo(consumerID, chainID string) (string, error) {
	from, err := json.Marshal(struct {
		ConsumerID string `json:"consumerId"`
		ChainID    string `json:"chainId"`
		Memo       string `json:"memo"`
	}{consumerID, chainID, "ICS rewards"})
	return "{\n\t\t\t\"provider\": " + string(from) + "\n\t\t}", err
}
