package signed

import (
	"crypto/sha256"
	"reflect"

	"example.org/changeover/internal/recent"
)

func Forget() { good = recent.New[[sha256.Size]byte](kept) }

func RemembersAny() bool { return !reflect.DeepEqual(good, recent.New[[sha256.Size]byte](kept)) }
