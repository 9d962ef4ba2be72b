// Command sovereignd is stock Larkspur until the upgrade.
package main

import "example.org/changeover/lab/bench/baseline/stock"

func main() { stock.Main(stock.Sovereign) }
