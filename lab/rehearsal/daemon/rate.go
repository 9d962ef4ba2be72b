package daemon

import (
	"math"

	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/scenario"
)

// fitRate keeps the load within half of what the chain's limit on gas lets its blocks hold. The rest is for heartbeats,
// relayers, bursts and the queue after a fault. At more, the run would fail for a backlog that no changeover had caused.
func fitRate(s *scenario.Scenario) {
	blockGas := s.Daemon.Consensus.Block.MaxGas
	if blockGas <= 0 {
		return
	}
	most := float64(blockGas) / 2 / meanGas(s) / s.Chain.BlockTime.Seconds()
	if s.Load.Rate <= most {
		return
	}
	if most >= 1 {
		most = math.Floor(most)
	}
	note(s, "load.rate is %.4g and not %.4g, which fills half of each block: the chain allows %d gas in one.", most, s.Load.Rate, blockGas)
	s.Load.Rate = most
}

// meanGas is what a transaction of the load asks for.
func meanGas(s *scenario.Scenario) float64 {
	payment := float64(s.Daemon.PaymentGas)
	gas := payment
	for _, message := range s.Daemon.Messages {
		gas += message.Share * (float64(message.Gas) - payment)
	}
	if s.Links.Chains > 0 {
		gas += s.Load.CrossChain * (load.GasLimit - gas)
	}
	return gas
}
