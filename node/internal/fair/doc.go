// Package fair shares what a server has little of among its clients, so that none can take it from the rest.
//
// A client is a network address. Nothing here has a fixed allowance for one, since all of a node's users may come
// through a single proxy. A client may have everything while nobody else wants it, and is the first to give way.
package fair

import "net/netip"

// A Client is an IPv4 address or an IPv6 /64, which is what one subscriber is given. All that is neither is one client.
type Client netip.Prefix

// ClientAt reads a "host:port".
func ClientAt(address string) Client {
	parsed, _ := netip.ParseAddrPort(address)
	ip := parsed.Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	return Client(prefix)
}

var ownLoopback = netip.MustParsePrefix("127.0.0.0/24")

// Public is false of the machine itself and of private networks, where the operator's own proxies and relayers are.
// Loopback addresses beyond 127.0.0.x are nobody's by default, and so can stand for the public in a test.
func (c Client) Public() bool {
	ip := netip.Prefix(c).Addr()
	return ip.IsValid() && !ip.IsPrivate() && !ip.IsUnspecified() && !ownLoopback.Contains(ip) // the block of ::1 is unspecified
}
