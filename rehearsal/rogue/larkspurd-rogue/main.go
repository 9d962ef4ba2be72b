// Command larkspurd-rogue is larkspurd with the power to lie, equivocate and
// skew its clock, for rehearsals. It is honest until its behaviour file says otherwise.
package main

import (
	"os"

	"changeover/larkspur/daemon"
	"changeover/rehearsal/behaviour"
	"changeover/rehearsal/rogue"
)

func main() {
	daemon.Main(rogue.Options(behaviour.Watch(os.Getenv(rogue.BehaviourVariable))))
}
