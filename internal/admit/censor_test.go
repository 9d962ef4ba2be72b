package admit

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestALabelOrAShortPasswordThatIsQuotedAloneIsNotShown(t *testing.T) {
	for _, c := range []struct{ address, said, shown string }{
		{"https://0a1b2c3d4e5f.provider.example", "expired: 0a1b2c3d4e5f", "expired: *"},
		{"https://ops:hunter2@provider.example", "expired: hunter2", "expired: *"},
		{"https://ops:found@provider.example", "tx not found", "tx not found"},
		{"https://ops:1234@provider.example", "expected 1234", "expected 1234"},
	} {
		server, err := parse(c.address)
		require.NoError(t, err)
		assert.Equal(t, c.shown, censorOf(server).Replace(c.said))
	}
}
