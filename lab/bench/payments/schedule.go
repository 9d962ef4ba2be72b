package main

import "time"

const peakBegins, peakLasts = 10 * time.Second, time.Minute

// A schedule is a steady rate, with one peak unless that is 0. Both are in payments a second.
type schedule struct{ rate, peak int }

// due is how long after the first a payment is offered.
func (s schedule) due(payment int) time.Duration {
	inPeak := min(max(0, payment-s.rate*int(peakBegins.Seconds())), s.peak*int(peakLasts.Seconds()))
	return time.Duration(payment-inPeak)*time.Second/time.Duration(s.rate) + time.Duration(inPeak)*time.Second/time.Duration(max(1, s.peak))
}
