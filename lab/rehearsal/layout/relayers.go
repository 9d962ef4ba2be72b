package layout

import "example.org/changeover/lab/rehearsal/scenario"

func (l *Layout) addRelayers(s scenario.Scenario) {
	index := 0
	for g, hands := range dealLinks(s.Links.Chains, s.Relayers) {
		for _, links := range hands {
			l.add(&Process{Name: name("relayer", index), Role: Relayer, Index: index, Links: links, Group: s.Relayers[g]})
			index++
		}
	}
}

func (l *Layout) addCouriers(s scenario.Scenario) {
	for i := range s.Couriers.Count {
		courier := l.add(&Process{Name: name("courier", i), Role: Courier, Index: i})
		if s.Couriers.Links {
			courier.Links = upTo(s.Links.Chains)
		}
	}
}

// Served lists the chains that a relayer or a courier talks to, the one that
// changes hands first.
func (l *Layout) Served(p *Process) []Chain {
	chains := []Chain{l.Chain}
	if p.Role == Courier && l.linksTheHub {
		chains = append(chains, l.Hub)
	}
	for _, link := range p.Links {
		chains = append(chains, l.Links[link])
	}
	return chains
}

// dealLinks gives the links of each relayer of each group. Groups that fall
// behind are dealt to first, and nobody else gets what they got: an awake
// relayer would keep their clients fresh.
func dealLinks(chains int, groups []scenario.RelayerGroup) [][][]int {
	hands := make([][][]int, len(groups))
	deck := upTo(chains)
	for g, group := range groups {
		if group.Behind > 0 {
			var dealt int
			hands[g], dealt = deal(deck, 0, group)
			deck = deck[min(dealt, len(deck)):]
		}
	}
	dealt := 0
	for g, group := range groups {
		if group.Behind == 0 {
			hands[g], dealt = deal(deck, dealt, group)
		}
	}
	return hands
}

// deal goes round the deck from a position, and returns where it stopped.
func deal(deck []int, position int, group scenario.RelayerGroup) ([][]int, int) {
	each := len(deck)
	if group.Links > 0 {
		each = min(each, group.Links)
	}
	hands := make([][]int, group.Count)
	for i := range hands {
		for range each {
			hands[i] = append(hands[i], deck[position%len(deck)])
			position++
		}
	}
	return hands, position
}

func upTo(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}
