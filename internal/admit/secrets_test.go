package admit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/knownbug"
)

func TestNoPartOfAPasswordWithASlashIsShown(t *testing.T) {
	if knownbug.Open(t, "K4-17", "the password is shown") {
		return
	}
	require.NotContains(t, admit.Name("http://user:7351/Xy@rpc.example"), "7351", "the password is shown")
}
