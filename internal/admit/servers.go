package admit

import "slices"

// ServerOfAVariable stands in a node's rpc_servers for one that a variable gives, whose address may be a secret. No host can have that name.
const ServerOfAVariable = "http://given-by-a-variable.invalid"

// NamedServers is rpc_servers without those.
func NamedServers(servers []string) []string {
	return slices.DeleteFunc(slices.Clone(servers), func(server string) bool { return server == ServerOfAVariable })
}
