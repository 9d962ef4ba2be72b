package ccv

// ModuleName names the consumer's store, and its section of a genesis file.
const ModuleName = "ccvconsumer"

// The first bytes of that store's keys.
const (
	PortKey          = 0
	LastPaymentKey   = 1
	ClientKey        = 3
	ChannelKey       = 4
	ReportedPrefix   = 14
	ReportsPrefix    = 15
	ValidatorsPrefix = 16
	GenesisHeightKey = 17
	NextReportKey    = 20
	LastSendKey      = 21
	ParamsKey        = 22
)
