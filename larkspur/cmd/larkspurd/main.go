// Command larkspurd runs a node of Larkspur, and is its wallet and query tool.
package main

import (
	"changeover/larkspur/daemon"
	"changeover/node"
)

func main() { daemon.Main(node.Options{}) }
