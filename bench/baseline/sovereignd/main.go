// Command sovereignd is stock Larkspur until the upgrade.
package main

import "changeover/bench/baseline/stock"

func main() { stock.Main(stock.Sovereign) }
