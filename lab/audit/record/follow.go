package record

import "time"

// Following is the terms of a plan to follow the hub, and the listings that its validators made.
type Following struct {
	MinOptedIn    float64       `json:"min_opted_in"`
	PowerCap      float64       `json:"power_cap"`
	DailyTurnover float64       `json:"daily_turnover"`
	MinValidators int           `json:"min_validators"`
	Delay         time.Duration `json:"delay"`
	Step          time.Duration `json:"step"`
	Listings      []Listing     `json:"listings"`
}

// A Listing offers a key for the chain. It is an opt-in only while the hub's blocks show its tag in its operator's details.
type Listing struct {
	Operator string `json:"operator"`
	HubKey   []byte `json:"hub_key"` // the operator's consensus key on the hub
	PubKey   []byte `json:"pub_key"`
	Tag      string `json:"tag"`
}
