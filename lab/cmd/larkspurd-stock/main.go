// Command larkspurd-stock runs Larkspur's application on stock CometBFT, with none of our reactors.
package main

import (
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/stock"
)

func main() { stock.Main(larkspur.Plain) }
