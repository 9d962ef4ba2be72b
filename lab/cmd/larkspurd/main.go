// Command larkspurd runs a node of Larkspur, and is its wallet and query tool.
package main

import (
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node"
)

func main() { daemon.Main(node.Options{}, nodehooks.Hooks{}) }
