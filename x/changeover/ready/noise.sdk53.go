package ready

import "net"

// hasNoise is false before CometBFT 0.40.
const hasNoise = false

func listenByNoise(string, string) (net.Listener, error) { return nil, errNoNoise }
