// Package threshold names the shares of voting power on which the node acts.
//
// CometBFT is safe while liars have less than a third of the power. Each function says what its share proves beside such liars,
// and each caller says how many liars its own conclusion bears. No sum overflows, since CometBFT caps a set's power at an eighth of an int64.
package threshold

// Quorum reports whether power is over two-thirds of the total. It bears liars with under a third:
// its honest members alone have over a third, so every other quorum includes one of them.
func Quorum(power, total int64) bool { return 3*power > 2*total }

// OneHonest reports whether power is at least a third of the total, and so includes an honest validator. It bears liars with under a third,
// but only for a claim that one honest witness proves, such as "I have this block".
func OneHonest(power, total int64) bool { return 3*power >= total }

// Veto reports whether power is at least a third of the total, so that the rest are no quorum. It bears no liar: if one member
// says that it abstains and then votes, the rest may be a quorum after all. Never conclude from it that the chain has stood still.
func Veto(power, total int64) bool { return !Quorum(total-power, total) }
