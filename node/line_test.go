package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"changeover/node/fair"
)

func TestACrowdOfStrangersHasOnePlaceInTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const check, crowd = time.Millisecond, 50
		l := newLine()
		for i := range crowd {
			go func() {
				defer l.stranger(fair.ClientAt(fmt.Sprintf("10.0.0.%d:1", i)))()
				time.Sleep(check)
			}()
		}
		synctest.Wait()
		for _, enter := range []func() func(){l.peer, l.client} {
			came := time.Now()
			enter()()
			require.LessOrEqual(t, time.Since(came), check)
		}
		time.Sleep(crowd * check)
	})
}
