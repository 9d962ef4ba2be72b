package comet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestAStateThatIsDecodedOnceIsAlwaysTheSavedOneAndTheCallersOwn(t *testing.T) {
	c := build(t)
	plain := comet.NewStateStore(c.databases["state"], comet.StateStoreOptions{})
	once := comet.DecodeOnce(nil, c.databases["state"]) // so it must find the record by itself
	compare := func() {
		want, err := plain.Load()
		require.NoError(t, err)
		for range 2 {
			got, err := once.Load()
			require.NoError(t, err)
			require.Equal(t, want.Bytes(), got.Bytes())
			got.Validators.Validators[0].ProposerPriority++
		}
	}
	compare()
	c.runTo(t, 2)
	compare()
}
