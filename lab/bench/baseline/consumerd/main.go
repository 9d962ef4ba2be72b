// Command consumerd is stock Larkspur from the upgrade on.
package main

import "example.org/changeover/lab/bench/baseline/stock"

func main() { stock.Main(stock.Consumer) }
