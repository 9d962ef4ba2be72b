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
