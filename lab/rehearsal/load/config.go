// Package load offers signed transactions to a rehearsal's chains over the standard RPC, on a
// schedule that does not wait for replies, and records every attempt and reply.
//
// Every shard draws the same schedule from the seed and sends the part whose senders it owns,
// so shards need no word with each other.
package load

import (
	"errors"
	"time"
)

// Config describes one shard of the load. Shards differ only in Name, Shard and ProgressFile.
type Config struct {
	Name      string `json:"name"`
	RecordDir string `json:"record_dir"`
	// StartFile, if set, begins the load by coming to exist. The client is ready for that once there is a ProgressFile.
	StartFile string `json:"start_file"`
	// Expected is how much of the load is signed before it begins. It may last longer.
	Expected time.Duration `json:"expected"`
	// WireFile, if set, has the faults that come between the client and the nodes.
	WireFile string `json:"wire_file"`
	// StopFile ends the load by coming to exist: nothing more falls due, and Run returns once
	// everything offered has been saved. Cancelling Run's context does not wait for that.
	StopFile string `json:"stop_file"`
	// ProgressFile, if set, is kept up to date for ReadProgress.
	ProgressFile string `json:"progress_file"`

	Seed   uint64 `json:"seed"` // of the population, the wallets and the schedule
	Shard  int    `json:"shard"`
	Shards int    `json:"shards"`

	Chain    Chain  `json:"chain"`    // the chain that changes hands
	Accounts uint64 `json:"accounts"` // in its population
	Records  uint64 `json:"records"`  // payment records in its genesis
	Links    []Link `json:"links"`
	// Uploader, if set, is the account whose contracts are called in place of some payments.
	Uploader string  `json:"uploader"`
	Daemon   *Daemon `json:"daemon"` // nil unless the chain is a team's own

	Rate       float64  `json:"rate"` // of all shards together
	Skew       float64  `json:"skew"`
	CrossChain float64  `json:"cross_chain"`
	Cold       float64  `json:"cold"`
	Varied     bool     `json:"varied"` // the population sends what package varied draws
	Burst      Burst    `json:"burst"`
	Fixed      Fixed    `json:"fixed"`
	Overload   Overload `json:"overload"`
	// Each packet's timeout is drawn uniformly between these two.
	MinPacketTimeout time.Duration `json:"min_packet_timeout"`
	MaxPacketTimeout time.Duration `json:"max_packet_timeout"`
}

// Fixed describes the wallets that each use one node, and never resend. Its zero value is none.
type Fixed struct {
	Share   float64 `json:"share"`   // of the load. They send no packets, so it can be no more than what is left.
	Wallets uint64  `json:"wallets"` // they follow Config.Accounts in the population
	Nodes   []Node  `json:"nodes"`
	GoneDir string  `json:"gone_dir"` // has a file by the name of each node that has left for good
}

// Node is a node that takes clients.
type Node struct {
	Name  string `json:"name"`
	RPC   string `json:"rpc"`   // host:port
	Joins bool   `json:"joins"` // it is not there at the start
}

// Chain is how a wallet reaches and pays a chain.
type Chain struct {
	ID       string  `json:"id"`
	RPC      string  `json:"rpc"`    // host:port of its gateway
	Prefix   string  `json:"prefix"` // of account addresses
	Denom    string  `json:"denom"`
	FeeDenom string  `json:"fee_denom"`
	GasPrice float64 `json:"gas_price"` // in FeeDenom
	// Nodes has the host:port of each node that the gateway knows, by name.
	Nodes map[string]string `json:"nodes"`
	// Connections is this shard's share of those that each node takes.
	Connections int `json:"connections"`
	// Drains is whether its gateway does: see [gateway.Config]. Wallets then send again only what has failed.
	Drains bool `json:"drains"`
	// RefusesInBlocks is for a chain that is known to put transactions in blocks only to turn them away
	// uncharged, as a stock consumer does. Anywhere else, such a transaction is saved, and has failed.
	RefusesInBlocks bool `json:"refuses_in_blocks"`
	// AnyOrder names the nodes that take an account's payments in any order, so that one need not wait for the answer
	// to the last. CometBFT's own mempool refuses a payment that has overtaken the one before. Other nodes may say so themselves.
	AnyOrder []string `json:"any_order"`
}

// Link is a linked chain and the open channels to it.
type Link struct {
	Chain Chain `json:"chain"`
	// Channel is the transfer channel's id on the chain that changes hands, and RemoteChannel
	// its id on the linked chain.
	Channel       string    `json:"channel"`
	RemoteChannel string    `json:"remote_channel"`
	Ordered       []Ordered `json:"ordered"`
	// Client and RemoteClient are the same for the pair of clients that carries IBC v2, or empty.
	Client       string `json:"client"`
	RemoteClient string `json:"remote_client"`
}

func (l Link) hasV2() bool { return l.Client != "" }

// Ordered is an open, ordered interchain-accounts channel. It carries packets one way, from
// the chain that controls the account. Its owner there is Owner(seed, link).
type Ordered struct {
	Inbound    bool   `json:"inbound"`    // the linked chain is the controller
	Connection string `json:"connection"` // its id on the controller
}

// Burst multiplies the rate by Times for the last For of each Every. Its zero value is no burst.
type Burst struct {
	Times float64       `json:"times"`
	For   time.Duration `json:"for"`
	Every time.Duration `json:"every"`
}

func (cfg Config) validate() error {
	switch {
	case cfg.Shard < 0 || cfg.Shard >= cfg.Shards:
		return errors.New("shard must be at least 0 and less than shards")
	case cfg.Accounts == 0:
		return errors.New("there must be accounts")
	case cfg.Rate < 0 || cfg.Skew < 0:
		return errors.New("rate and skew must not be negative")
	case cfg.Fixed.Share > 0 && (len(cfg.Fixed.Nodes) == 0 || cfg.Fixed.Wallets < uint64(cfg.Shards)):
		return errors.New("fixed wallets need a node, and each shard needs one of them")
	case len(cfg.Links) > 0 && (cfg.MinPacketTimeout <= 0 || cfg.MaxPacketTimeout < cfg.MinPacketTimeout):
		return errors.New("packet timeouts must be positive, the least first")
	}
	return nil
}
