package admit

import "fmt"

// Names is [Name] of each address. Those that would look alike, as when only their keys differ, also get their place in the list.
func Names(addresses []string) []string {
	names, uses := make([]string, len(addresses)), map[string]int{}
	for i, address := range addresses {
		names[i] = Name(address)
		uses[names[i]]++
	}
	for i, name := range names {
		if uses[name] > 1 {
			names[i] = fmt.Sprintf("%s (#%d)", name, i+1)
		}
	}
	return names
}
