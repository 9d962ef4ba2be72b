package appstore

import (
	"slices"

	"cosmossdk.io/log"
)

// packetLines are what ibc-go logs of a packet that goes well, each time that it is simulated, checked or executed. Its events say the same.
var packetLines = []string{
	"IBC fungible token transfer", "packet sent",
	"packet received", "successfully handled ICS-20 packet", "successfully handled packet", "acknowledgement written", "receive packet callback succeeded",
	"packet acknowledged", "acknowledgement succeeded",
}

// packetsAtDebug is the application's logger. To write those lines costs over a third as much as to execute the packets.
type packetsAtDebug struct{ log.Logger }

func (l packetsAtDebug) With(keyVals ...any) log.Logger {
	return packetsAtDebug{l.Logger.With(keyVals...)}
}

func (l packetsAtDebug) Info(message string, keyVals ...any) {
	if slices.Contains(packetLines, message) {
		l.Debug(message, keyVals...)
	} else {
		l.Logger.Info(message, keyVals...)
	}
}

// SetVerboseMode is what x/upgrade looks for, from SDK 0.54 on.
func (l packetsAtDebug) SetVerboseMode(on bool) {
	if verbose, can := l.Logger.(interface{ SetVerboseMode(bool) }); can {
		verbose.SetVerboseMode(on)
	}
}
