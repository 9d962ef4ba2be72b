package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASecondCopyIsWastedWhenTheFirstSenderGoes(t *testing.T) {
	a := answers{}
	a.add(10, "liar", 9)
	a.add(11, "liar", 10)
	a.add(11, "honest", 10)
	a.add(12, "honest", 10)
	a.add(12, "liar", 10)
	a.add(9999, "liar", 10)

	require.Equal(t, answers{11: {"honest"}}, a.drop("liar"))
	require.Equal(t, answers{12: {"honest"}}, a)
}
