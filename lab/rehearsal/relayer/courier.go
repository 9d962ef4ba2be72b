package relayer

import (
	"context"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/operator/courier"
)

// CourierConfig describes a courier that faults can reach.
type CourierConfig struct {
	ConfigFile    string // what `changeover courier --config` would read
	BehaviourFile string
}

// RunCourier runs the real courier until ctx ends, with misbehaviour between it and its accounts.
func RunCourier(ctx context.Context, cfg CourierConfig) error {
	config, err := courier.LoadConfig(cfg.ConfigFile)
	if err != nil {
		return err
	}
	file := behaviour.Watch(cfg.BehaviourFile)
	c, err := courier.New(config, courier.Options{
		Wrap: func(account *ibcclient.Account) ibcclient.Submitter { return Misbehave(account, file) },
	})
	if err != nil {
		return err
	}
	c.Run(ctx)
	return nil
}
