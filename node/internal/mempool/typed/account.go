package typed

// BaseAccountURL names the one type of account that is read here.
const BaseAccountURL = "/cosmos.auth.v1beta1.BaseAccount"

// Account is a BaseAccount. It points into its encoding.
type Account struct {
	// Name is the address, as text. PackedKey is nil until the account has signed something.
	Name, PackedKey  []byte
	Number, Sequence uint64
}

// ParseAccount reads one as x/auth stores it. It reports false for any other kind.
func ParseAccount(encoded []byte) (Account, bool) {
	base := Unpack(encoded, BaseAccountURL)
	if a := (Account{base.Bytes(1), base.Bytes(2), base.Uint(3), base.Uint(4)}); a.Name != nil && len(base) == 0 {
		return a, true
	}
	return Account{}, false
}
