package history

import (
	"encoding/binary"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	bank "github.com/cosmos/cosmos-sdk/x/bank/types"
	transfer "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"

	"example.org/changeover/lab/audit/record"
)

// A Ledger is what a block must have done to the manifest's sample of the state.
//
// For a payment that follows from the signed bytes alone, so it does not depend on any node's execution.
// For any other transaction, for one that failed and for the block itself, it follows from the events.
type Ledger struct {
	Postings   []Posting
	NewRecords uint64
	Amended    []uint64
}

// A Posting is one change to an account.
type Posting struct {
	Account       string
	Got, Spent    sdk.Coins
	TakesSequence bool
}

// AccountKey is where x/auth keeps an account.
func AccountKey(account []byte) Key { return Key{"acc", "\x01" + string(account)} }

// RecordKey is where Larkspur keeps a record.
func RecordKey(id uint64) Key {
	return Key{"records", string(binary.BigEndian.AppendUint64([]byte{1}, id))}
}

// RecordCountKey is where it keeps their number.
func RecordCountKey() Key { return Key{"records", "\x00"} }

// SampleKeys lists the places of the manifest's sample.
func SampleKeys(m *record.Manifest) (keys []Key) {
	if m.Sample == nil {
		return nil
	}
	for _, account := range m.Sample.Accounts {
		keys = append(keys, AccountKey(account.Address))
		for _, denom := range SampledDenoms(m) {
			keys = append(keys, BalanceKey(account.Address, denom))
		}
	}
	for _, r := range m.Sample.Records {
		keys = append(keys, RecordKey(r.ID))
	}
	return append(keys, RecordCountKey())
}

// SampledDenoms are those that the load pays in.
func SampledDenoms(m *record.Manifest) []string {
	if m.Chain.SecondDenom == "" {
		return []string{m.Chain.Denom}
	}
	return []string{m.Chain.Denom, m.Chain.SecondDenom}
}

func newLedger(sampled map[string]bool, txs cmttypes.Txs, results *abci.ResponseFinalizeBlock) (ledger Ledger) {
	post := func(postings []Posting) {
		for _, posting := range postings {
			if sampled[posting.Account] {
				ledger.Postings = append(ledger.Postings, posting)
			}
		}
	}
	post(postingsOfEvents(results.Events))
	for i, tx := range txs {
		var raw txtypes.TxRaw
		var body txtypes.TxBody
		result := results.TxResults[i]
		if !result.IsOK() || raw.Unmarshal(tx) != nil || body.Unmarshal(raw.BodyBytes) != nil {
			post(postingsOfEvents(result.Events))
			continue
		}
		ledger.noteRecords(body.Messages)
		if postings, isPayment := postingsOfPayment(body.Messages, raw.AuthInfoBytes); isPayment {
			post(postings)
		} else {
			post(postingsOfEvents(result.Events))
		}
	}
	return ledger
}

const (
	payType   = "/larkspur.records.v1.MsgPay"
	amendType = "/larkspur.records.v1.MsgAmend"
)

func (l *Ledger) noteRecords(messages []*codectypes.Any) {
	const id = 2
	for _, message := range messages {
		switch message.GetTypeUrl() {
		case payType:
			l.NewRecords++
		case amendType:
			l.Amended = append(l.Amended, uint64(intField(message.Value, id)))
		}
	}
}

// postingsOfPayment reads a transaction whose one signer pays its fee, and sends only what postingsOfMessage knows.
func postingsOfPayment(messages []*codectypes.Any, authInfo []byte) (postings []Posting, isPayment bool) {
	var auth txtypes.AuthInfo
	if len(messages) == 0 || auth.Unmarshal(authInfo) != nil || len(auth.SignerInfos) != 1 || auth.GetFee().GetGranter() != "" {
		return nil, false
	}
	for _, message := range messages {
		more := postingsOfMessage(message)
		if len(more) == 0 {
			return nil, false
		}
		postings = append(postings, more...)
	}
	return append(postings, Posting{Account: postings[0].Account, Spent: auth.GetFee().GetAmount(), TakesSequence: true}), true
}

// postingsOfMessage has the sender's first. It has none for a message that it does not know.
func postingsOfMessage(message *codectypes.Any) (postings []Posting) {
	const sender, recipient, amount = 1, 2, 3
	switch value := message.GetValue(); message.GetTypeUrl() {
	case "/cosmos.bank.v1beta1.MsgSend":
		if send := (bank.MsgSend{}); send.Unmarshal(value) == nil {
			return []Posting{{Account: send.FromAddress, Spent: send.Amount}, {Account: send.ToAddress, Got: send.Amount}}
		}
	case "/cosmos.bank.v1beta1.MsgMultiSend":
		if send := (bank.MsgMultiSend{}); send.Unmarshal(value) == nil && len(send.Inputs) == 1 {
			postings = []Posting{{Account: send.Inputs[0].Address, Spent: send.Inputs[0].Coins}}
			for _, output := range send.Outputs {
				postings = append(postings, Posting{Account: output.Address, Got: output.Coins})
			}
		}
	case "/ibc.applications.transfer.v1.MsgTransfer":
		if send := (transfer.MsgTransfer{}); send.Unmarshal(value) == nil {
			return []Posting{{Account: send.Sender, Spent: sdk.Coins{send.Token}}}
		}
	case payType:
		if coin := (sdk.Coin{}); coin.Unmarshal(bytesField(value, amount)) == nil {
			return []Posting{{Account: string(bytesField(value, sender)), Spent: sdk.Coins{coin}}, {Account: string(bytesField(value, recipient)), Got: sdk.Coins{coin}}}
		}
	case amendType:
		return []Posting{{Account: string(bytesField(value, sender))}}
	}
	return postings
}

func postingsOfEvents(events []abci.Event) (postings []Posting) {
	for _, event := range events {
		amount := func() sdk.Coins {
			coins, _ := sdk.ParseCoinsNormalized(Attribute(event, "amount")) // if malformed, the balance will not add up
			return coins
		}
		switch event.Type {
		case "coin_spent":
			postings = append(postings, Posting{Account: Attribute(event, "spender"), Spent: amount()})
		case "coin_received":
			postings = append(postings, Posting{Account: Attribute(event, "receiver"), Got: amount()})
		case "tx":
			if account, _, signed := strings.Cut(Attribute(event, "acc_seq"), "/"); signed {
				postings = append(postings, Posting{Account: account, TakesSequence: true})
			}
		}
	}
	return postings
}
