package record

import "time"

// Overload is what a crowd offered beyond the chain's capacity. Each offer that a node may have kept is on record as a Tx.
type Overload struct {
	From, To time.Time
	// Capacity is the best rate that the chain sustained beforehand, and Rate what the crowd meant to offer.
	Capacity, Rate float64
	// Unsent are those of the Offered for which the client had no wallet or no connection.
	Offered, Unsent int
	// Refusals counts the offers that were refused, by the whole milliseconds from when they fell due.
	Refusals []int
}

// AddRefusals counts so many that came after a wait.
func (o *Overload) AddRefusals(count int, waited time.Duration) {
	if count == 0 {
		return
	}
	at := int(max(0, waited.Milliseconds()))
	o.Refusals = append(o.Refusals, make([]int, max(0, at+1-len(o.Refusals)))...)
	o.Refusals[at] += count
}
