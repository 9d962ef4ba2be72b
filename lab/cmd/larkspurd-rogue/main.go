// Command larkspurd-rogue is larkspurd with the power to lie, equivocate and
// skew its clock, for rehearsals. It is honest until its behaviour file says otherwise.
package main

import (
	"os"

	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/node"
)

func main() {
	daemon.Main(node.Options{}, rogue.Hooks(behaviour.Watch(os.Getenv(rogue.BehaviourVariable))))
}
