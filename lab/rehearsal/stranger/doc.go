// Package stranger plays an anonymous peer of a rehearsal's chain, with no stake. It connects to every
// node that takes peers, and behaves until its behaviour file says to attack.
//
// Each attack has a file, attack_NAME.go, and a line in attacks.go. An attack stays when its weakness
// is mended, and so spells its own messages: it must go on sending a form that nodes no longer know.
//
// The attacks show that a node withstands malice, and not that a machine withstands volume. Their rates
// are such that a few dozen strangers fit beside the nodes on one machine.
package stranger
