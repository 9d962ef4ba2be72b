package layout

// addSeeds has the chain's public nodes find each other through seed nodes.
func (l *Layout) addSeeds(count int) {
	for i := range count {
		seed := l.add(&Process{Name: name("seed", i), Role: Seed, Index: i})
		for _, node := range l.Chain.Public() {
			node.Seeds = append(node.Seeds, seed)
		}
	}
}
