// Package relay carries packets, acknowledgements and timeouts between the two chains of a link.
//
// Each direction repeats one pass. It reads from both chains' state what is owed (a backlog), finds
// the packets' contents in events, decides what to send (a plan), and proves and submits that.
// In a backlog, the next pass is planned while the last one's [delivery] is still under way.
// Only a [protocol] knows how a version of IBC writes its keys, events and messages.
//
// A relayer of last resort, such as a courier, sends only what others have left waiting: a [vigil] stands
// between the plan and its submission. It may also have a [Budget].
//
// Nothing here keeps state that matters, so a relayer may be killed at any moment, start late, or
// race any number of others.
package relay
