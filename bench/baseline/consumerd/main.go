// Command consumerd is stock Larkspur from the upgrade on.
package main

import "changeover/bench/baseline/stock"

func main() { stock.Main(stock.Consumer) }
