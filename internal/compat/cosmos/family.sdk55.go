//go:build ignore

package cosmos

// Family is the release of the SDK that this tree is for.
const Family = "sdk55"
