// Command larkspurd-stock runs Larkspur's application on stock CometBFT, with none of our reactors.
package main

import "changeover/rehearsal/stock"

func main() { stock.Main() }
