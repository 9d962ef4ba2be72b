package signer

import (
	"fmt"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// BenchmarkATickAsASetRestarts is a sentry with 50 peers, while each of 180 validators asks and renews its call.
func BenchmarkATickAsASetRestarts(b *testing.B) {
	const validators, peers = 180, 50
	sentry, v := policyOf(b, ed25519.GenPrivKey(), Position{}), view{Height: 10, Following: true}
	for i := range validators {
		v.Validators = append(v.Validators, types.NewValidator(keyNumber(i).PubKey(), 1))
		sentry.witness.seenSignatures.note(keyNumber(i).PubKey().Address(), signedProof(b, keyNumber(i), simChain, prevote))
	}
	sent, echo := 0, bulletin{Following: true}
	for tick := 0; b.Loop(); tick++ {
		b.StopTimer()
		v.Now = timeAt(tick)
		for i := tick % renewTicks; i < validators; i += renewTicks {
			echo.Calls = append(echo.Calls, callOf(keyNumber(i), asking|present, v.Height, v.Now))
		}
		encoded, heard := echo.encode(), map[string]bulletin{}
		b.StartTimer()
		for peer := range peers {
			decoded, err := decodeBulletin(encoded)
			require.NoError(b, err)
			heard[fmt.Sprint(peer)] = decoded
		}
		told, _ := sentry.tick(v, heard)
		for _, echo = range told {
			sent += len(echo.encode())
		}
	}
	b.ReportMetric(float64(sent)/float64(b.N)/peers/tickInterval.Seconds(), "B/s/peer")
}
