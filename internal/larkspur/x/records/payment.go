package records

import (
	"encoding/binary"

	storetypes "cosmossdk.io/store/types"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/node/fast/fastexec"
)

// Payment tells package fastexec what [Keeper.Pay] does once it has moved the coin. That package's tests hold the two together.
func Payment(store storetypes.StoreKey) fastexec.Payment {
	return fastexec.Payment{
		Message: &types.MsgPay{}, Response: &types.MsgPayResponse{}, MaxAttached: types.MaxDetailsBytes,
		Then: func(stores fastexec.Stores, paid fastexec.Paid) ([]byte, bool) {
			var id uint64
			if count := stores.Get(store, countKey); count != nil {
				id = binary.BigEndian.Uint64(count)
			}
			stores.Set(store, countKey, binary.BigEndian.AppendUint64(nil, id+1))
			stores.Set(store, Key(id), encodeRecord(id, paid))
			response, err := (&types.MsgPayResponse{Id: id}).Marshal()
			return response, err == nil
		},
	}
}

// encodeRecord writes a [types.Record] from fields that are encoded already.
func encodeRecord(id uint64, paid fastexec.Paid) []byte {
	const tagsAndNumbers = 24
	record := make([]byte, 0, tagsAndNumbers+len(paid.Sender)+len(paid.Recipient)+len(paid.Coin)+len(paid.Attached))
	number := func(field protowire.Number, value uint64) {
		if value > 0 {
			record = protowire.AppendVarint(protowire.AppendTag(record, field, protowire.VarintType), value)
		}
	}
	bytes := func(field protowire.Number, value []byte) {
		if len(value) > 0 {
			record = protowire.AppendBytes(protowire.AppendTag(record, field, protowire.BytesType), value)
		}
	}
	number(1, id)
	bytes(2, paid.Sender)
	bytes(3, paid.Recipient)
	bytes(4, paid.Coin)
	number(5, uint64(paid.Height))
	bytes(6, paid.Attached)
	return record
}
